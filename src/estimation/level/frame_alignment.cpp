#include "estimation/level/frame_alignment.h"

namespace gridse::estimation {

boost::container::small_vector<Index, 4> find_anchors(std::span<const Variable> variables,
                                                      std::span<const Fragment> fragments) {
  boost::container::small_vector<Index, 4> anchors(fragments.size(), kNoIndex);
  for (Index position = variables.size(); position-- > 0;) {
    const Variable& variable = variables[position];
    if (variable.is_voltage() && !fragments[variable.fragment].has_frame) anchors[variable.fragment] = position;
  }
  return anchors;
}

FrameAlignment::FrameAlignment(const Child& child, std::span<const Complex> values) : factor_(child.factor) {
  const auto anchors = find_anchors(std::span(factor_->variables).first(factor_->column_count), factor_->fragments);
  for (std::size_t position = 0; position < factor_->column_count; ++position) {
    const Complex value = values[child.variables[position]];
    const Complex origin = factor_->values[position];
    const Index anchor = anchors[factor_->variables[position].fragment];
    if (anchor == kNoIndex || factor_->variables[position].kind == VariableKind::kLoadFactor) {
      columns_.push_back({.offset = to_vector(value - origin)});
      continue;
    }
    const Complex anchor_value = values[child.variables[anchor]];
    const Complex inverse = 1.0 / std::conj(factor_->values[anchor]);
    const Complex scale = std::conj(anchor_value) * inverse;
    if (factor_->fragments[factor_->variables[position].fragment].has_level) {
      // d step = conj(k) (d u - j u Im(d u[a] / u[a])) / |k|.
      const Complex rotor = normalize(scale);
      columns_.push_back(
          {.offset = to_vector((rotor * value) - origin),
           .by_value = Matrix2::create_product(to_vector(rotor)),
           .by_anchor = Matrix2::create_outer_product(to_vector(rotor * value * Complex(0, -1)),
                                                      to_vector(Complex(0, 1) / std::conj(anchor_value))),
           .anchor = anchor});
      continue;
    }
    // d step = conj(k) d u + u conj(d k) - u0 Re(conj(k) d k), with d k = d u[a] / u0[a].
    const double squared_scale = compute_squared_magnitude(scale);
    columns_.push_back(
        {.offset = to_vector((scale * value) - (origin * ((1 + squared_scale) / 2))),
         .by_value = Matrix2::create_product(to_vector(scale)),
         .by_anchor = Matrix2::create_conjugate_product(to_vector(value * inverse)) -
                      Matrix2::create_outer_product(to_vector(origin), to_vector(std::conj(scale) * inverse)),
         .squared_scale = squared_scale,
         .anchor = anchor});
  }
  for (const Row& row : factor_->rows) {
    if (row.kind != RowKind::kBoundary || to_complex(row.fallback) == Complex()) continue;
    const auto terms = std::span(factor_->terms).subspan(row.first_term, row.term_count);
    if (terms.back().variable >= columns_.size() || columns_[terms.back().variable].anchor == kNoIndex) continue;
    Column& column = columns_[terms.back().variable];
    const Complex loss_current =
        std::conj(to_complex(row.fallback) / factor_->values[terms[0].variable]) / terms.back().coefficient;
    const double ratio = column.squared_scale;
    column.offset -= to_vector(loss_current) * (square(ratio - 1) / ratio);
    column.by_anchor +=
        Matrix2::create_outer_product(to_vector(loss_current) * (2 * ((1 / ratio) - ratio)),
                                      to_vector(1.0 / std::conj(values[child.variables[column.anchor]])));
  }
}

void FrameAlignment::transform_directions(MatrixView<double> directions) const {
  const auto transform_column = [&](std::size_t position) {
    const Column& column = columns_[position];
    double* const own = directions[kUnknownsPerVariable * position];
    const double* const anchor = directions[kUnknownsPerVariable * column.anchor];
    for (std::size_t real = 0, imaginary = directions.column_count; real < directions.column_count;
         ++real, ++imaginary) {
      const Vector2 step = (column.by_value * Vector2{own[real], own[imaginary]}) +
                           (column.by_anchor * Vector2{anchor[real], anchor[imaginary]});
      own[real] = step[0];
      own[imaginary] = step[1];
    }
  };
  for (const bool is_anchor : {false, true}) {
    for (std::size_t position = 0; position < columns_.size(); ++position) {
      if (columns_[position].anchor != kNoIndex && (columns_[position].anchor == position) == is_anchor)
        transform_column(position);
    }
  }
}

void FrameAlignment::transform_solution(LinearSolution& solution) const {
  const std::size_t size = solution.steps.size();
  transform_directions({solution.covariance_root.data(), size, size});
  transform_directions({solution.steps.data(), size, 1});
  for (std::size_t column = 0; column < columns_.size(); ++column) {
    solution.steps[kUnknownsPerVariable * column] += columns_[column].offset[0];
    solution.steps[(kUnknownsPerVariable * column) + 1] += columns_[column].offset[1];
  }
}

// The transpose of transform_directions.
void FrameAlignment::linearize_factor(MatrixView<double> rows) const {
  const MatrixView<const double> source = factor_->get_matrix();
  const std::size_t right_side = source.column_count - 1;
  const auto multiply_row = [](const double* entries, const Matrix2& matrix) {
    return (Vector2{matrix(0, 0), matrix(0, 1)} * entries[0]) + (Vector2{matrix(1, 0), matrix(1, 1)} * entries[1]);
  };
  const auto add_entries = [](Vector2 entries, double* target) {
    target[0] += entries[0];
    target[1] += entries[1];
  };
  std::ranges::fill(rows.get_entries(), 0.0);
  for (std::size_t row = 0; row < source.row_count; ++row) {
    const double* const first =
        std::find_if(source[row], source[row] + right_side, [](double entry) { return entry != 0; });
    Vector2 offset_sums{};
    Vector2 anchor_sums{};
    for (std::size_t position = (first - source[row]) / kUnknownsPerVariable; position < columns_.size(); ++position) {
      const Column& column = columns_[position];
      const double* const entries = source[row] + (kUnknownsPerVariable * position);
      offset_sums += Vector2{entries[0], entries[1]} * column.offset;
      add_entries(multiply_row(entries, column.by_value), rows[row] + (kUnknownsPerVariable * position));
      if (column.anchor == kNoIndex) continue;
      anchor_sums += multiply_row(entries, column.by_anchor);
      if (position + 1 == columns_.size() || columns_[position + 1].anchor != column.anchor)
        add_entries(std::exchange(anchor_sums, Vector2{}), rows[row] + (kUnknownsPerVariable * column.anchor));
    }
    rows[row][right_side] = source[row][right_side] - sum_entries(offset_sums);
  }
}

}  // namespace gridse::estimation
