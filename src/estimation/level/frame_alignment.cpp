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
    Column& column = columns_.emplace_back(Column{values[child.variables[position]]});
    column.anchor = anchors[factor_->variables[position].fragment];
    column.origin = factor_->values[position];
    if (column.anchor == kNoIndex) continue;
    const Complex ratio = values[child.variables[column.anchor]] / factor_->values[column.anchor];
    const double scale = compute_magnitude(ratio);
    column.rotor = std::conj(ratio) / scale;
    if (!factor_->variables[position].is_voltage()) column.origin *= 1 + (square(scale - 1) / scale);
  }
}

// d step = exp(-j alpha) (d u - j u d alpha), with d alpha = Im(d u[a] / u[a]).
void FrameAlignment::transform_directions(MatrixView<double> directions) const {
  const auto transform_column = [&](std::size_t position) {
    const Column& column = columns_[position];
    const Complex inverse = 1.0 / columns_[column.anchor].value;
    double* const own = directions[kUnknownsPerVariable * position];
    const double* const anchor = directions[kUnknownsPerVariable * column.anchor];
    for (std::size_t real = 0, imaginary = directions.column_count; real < directions.column_count;
         ++real, ++imaginary) {
      const double rotation = (Complex(anchor[real], anchor[imaginary]) * inverse).imag();
      const Complex step = column.rotor * Complex(own[real] + (column.value.imag() * rotation),
                                                  own[imaginary] - (column.value.real() * rotation));
      own[real] = step.real();
      own[imaginary] = step.imag();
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
    solution.steps[kUnknownsPerVariable * column] += get_offset(column).real();
    solution.steps[(kUnknownsPerVariable * column) + 1] += get_offset(column).imag();
  }
}

// The transpose of transform_directions. A row's entries p + j q for a variable act on its step as Re((p - j q) step).
void FrameAlignment::linearize_factor(MatrixView<double> rows) const {
  const MatrixView<const double> source = factor_->get_matrix();
  const std::size_t right_side = source.column_count - 1;
  std::ranges::fill(rows.get_entries(), 0.0);
  for (std::size_t row = 0; row < source.row_count; ++row) rows[row][right_side] = source[row][right_side];
  const auto add_entries = [&](std::size_t row, std::size_t position, Complex entries) {
    rows[row][kUnknownsPerVariable * position] += entries.real();
    rows[row][(kUnknownsPerVariable * position) + 1] += entries.imag();
  };
  for (std::size_t position = 0; position < columns_.size(); ++position) {
    const Column& column = columns_[position];
    const Complex offset = get_offset(position);
    const Complex angle_gradient =
        column.anchor == kNoIndex ? 0 : Complex(0, 1) / std::conj(columns_[column.anchor].value);
    for (std::size_t row = 0; row < source.row_count; ++row) {
      const Complex original = get_step({source[row], right_side}, position);
      if (original == Complex()) continue;
      const Complex entries = original * std::conj(column.rotor);
      rows[row][right_side] -= (std::conj(original) * offset).real();
      add_entries(row, position, entries);
      if (column.anchor != kNoIndex)
        add_entries(row, column.anchor, angle_gradient * (std::conj(entries) * column.value).imag());
    }
  }
}

}  // namespace gridse::estimation
