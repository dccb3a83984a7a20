#include "estimation/level/frame_alignment.h"

#include <boost/container/flat_map.hpp>
#include <numeric>

#include "estimation/linear/block_matrix.h"

namespace gridse::estimation {
namespace {

// Moves `solution` as if all rows outside the factor R had moved by `shift`: by (1 - L L' R' R) shift. A step that the
// factor itself determines thus stays, and the residuals remain those of an optimum, as the tests of its rows require.
void shift_outer_rows(MatrixView<const double> factor_rows, std::span<const double> shift, LinearSolution& solution) {
  const std::size_t size = shift.size();
  const auto multiply_transposed = [size](MatrixView<const double> rows, const auto& get_weight) {
    std::vector<double> sums(size);
    for (std::size_t row = 0; row < rows.row_count; ++row) {
      const double weight = get_weight(row);
      for (std::size_t column = 0; column < size; ++column) sums[column] += weight * rows[row][column];
    }
    return sums;
  };
  const auto multiply_row = [](const double* row, std::span<const double> vector) {
    return std::inner_product(vector.begin(), vector.end(), row, 0.0);
  };
  const MatrixView<const double> root{solution.covariance_root.data(), size, size};
  const std::vector<double> gradient =
      multiply_transposed(factor_rows, [&](std::size_t row) { return multiply_row(factor_rows[row], shift); });
  const std::vector<double> weights = multiply_transposed(root, [&](std::size_t row) { return gradient[row]; });
  for (std::size_t row = 0; row < size; ++row) solution.steps[row] += shift[row] - multiply_row(root[row], weights);
}

}  // namespace

boost::container::small_vector<Index, 4> find_anchors(std::span<const Variable> variables,
                                                      std::span<const Fragment> fragments) {
  boost::container::small_vector<Index, 4> anchors(fragments.size(), kNoIndex);
  for (Index position = variables.size(); position-- > 0;) {
    const Variable& variable = variables[position];
    if (variable.is_voltage() && !fragments[variable.fragment].has_frame) anchors[variable.fragment] = position;
  }
  return anchors;
}

Index find_phase_anchor(const BorderFactor& factor, const Variable& variable) {
  for (Index position = 0; variable.phase > 0 && position < factor.column_count; ++position) {
    const Variable& other = factor.variables[position];
    if (other.is_voltage() && other.phase == variable.phase && other.fragment == variable.fragment) return position;
  }
  return kNoIndex;
}

namespace {

// Returns the positions of the columns that give k for the fragment of `anchor`.
boost::container::small_vector<Index, 3> list_level_columns(const BorderFactor& factor, Index anchor) {
  boost::container::small_vector<Index, 3> positions{anchor};
  const Variable& first = factor.variables[anchor];
  for (Index position = anchor + 1; first.conductor > 0 && position < factor.column_count; ++position) {
    const Variable& other = factor.variables[position];
    if (other.id == first.id && other.kind == first.kind && other.fragment == first.fragment)
      positions.push_back(position);
  }
  return positions;
}

}  // namespace

double compute_level_step(const BorderFactor& factor, Index anchor, std::span<const double> steps) {
  const auto positions = list_level_columns(factor, anchor);
  double sum = 0;
  for (const Index position : positions) sum += (get_step(steps, position) / factor.values[position]).real();
  return sum / static_cast<double>(positions.size());
}

Complex FrameAlignment::add_level_terms(const Child& child, std::span<const Complex> values, Index anchor) {
  const auto positions = list_level_columns(*factor_, anchor);
  if (positions.size() == 1 || factor_->fragments[factor_->variables[anchor].fragment].has_level)
    return values[child.variables[anchor]];
  Complex mean;
  for (const Index position : positions) {
    const Complex weight = factor_->values[anchor] / factor_->values[position] / static_cast<double>(positions.size());
    mean += weight * values[child.variables[position]];
    level_terms_.push_back(
        {Matrix2::create_product(to_vector(position == anchor ? weight - 1.0 : weight)), anchor, position});
  }
  return mean;
}

FrameAlignment::FrameAlignment(const Child& child, std::span<const Complex> values) : factor_(child.factor) {
  const auto anchors = find_anchors(std::span(factor_->variables).first(factor_->column_count), factor_->fragments);
  boost::container::small_vector<Complex, 4> anchor_values;
  for (const Index anchor : anchors)
    anchor_values.push_back(anchor == kNoIndex ? 0 : add_level_terms(child, values, anchor));
  columns_.reserve(factor_->column_count);
  for (std::size_t position = 0; position < factor_->column_count; ++position) {
    const Complex value = values[child.variables[position]];
    const Complex origin = factor_->values[position];
    const Index anchor = anchors[factor_->variables[position].fragment];
    if (anchor == kNoIndex || factor_->variables[position].kind == VariableKind::kLoadFactor) {
      columns_.push_back({.offset = to_vector(value - origin)});
      continue;
    }
    const Complex anchor_value = anchor_values[factor_->variables[position].fragment];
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
           .value = value,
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
         .value = value,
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
    column.by_anchor += Matrix2::create_outer_product(
        to_vector(loss_current) * (2 * ((1 / ratio) - ratio)),
        to_vector(1.0 / std::conj(anchor_values[factor_->variables[column.anchor].fragment])));
  }
  if (!factor_->variables.empty() && factor_->variables[0].conductor > 0) align_phases();
}

void FrameAlignment::align_phases() {
  const auto get_value = [&](std::size_t position) {
    return factor_->values[position] + to_complex(columns_[position].offset);
  };
  for (std::size_t position = 0; position < columns_.size(); ++position) {
    const Index anchor = find_phase_anchor(*factor_, factor_->variables[position]);
    if (anchor == kNoIndex) {
      phase_columns_.push_back({.offset = columns_[position].offset});
      continue;
    }
    // d step = exp(-j t) d v + j (u0 - exp(-j t) v) Im(d v[a] / v[a]).
    const Complex rotor = std::conj(normalize(get_value(anchor) / factor_->values[anchor]));
    const Complex origin = factor_->values[position];
    const Complex rest = (rotor * get_value(position)) - origin;
    phase_columns_.push_back(
        {.offset = to_vector(rest - (Complex(0, compute_angle(rotor)) * origin)),
         .by_value = Matrix2::create_product(to_vector(rotor)),
         .by_anchor = Matrix2::create_outer_product(to_vector(rest * Complex(0, -1)),
                                                    to_vector(Complex(0, 1) / std::conj(get_value(anchor)))),
         .anchor = anchor});
  }
  for (Column& column : columns_) column.offset = Vector2{};
}

void FrameAlignment::transform_directions(const Columns& columns, std::span<const LevelTerm> level_terms,
                                          MatrixView<double> directions) {
  // The two rows of the anchor of each group of `level_terms`, with those terms.
  boost::container::small_flat_map<Index, std::vector<double>, 2> anchor_rows;
  for (const auto& [by_value, anchor, position] : level_terms) {
    const std::size_t length = directions.column_count;
    const double* const own = directions[kUnknownsPerVariable * anchor];
    std::vector<double>& rows =
        anchor_rows.try_emplace(anchor, own, own + (kUnknownsPerVariable * length)).first->second;
    const double* const source = directions[kUnknownsPerVariable * position];
    for (std::size_t index = 0; index < length; ++index) {
      const Vector2 step = by_value * Vector2{source[index], source[length + index]};
      rows[index] += step[0];
      rows[length + index] += step[1];
    }
  }
  const auto transform_column = [&](std::size_t position) {
    const Column& column = columns[position];
    double* const own = directions[kUnknownsPerVariable * position];
    const auto rows = anchor_rows.find(column.anchor);
    const double* const anchor =
        rows == anchor_rows.end() ? directions[kUnknownsPerVariable * column.anchor] : rows->second.data();
    const Matrix2 by_value = column.by_value;
    const Matrix2 by_anchor = column.by_anchor;
    const std::size_t length = directions.column_count;
    // The two rows are those of the anchor, or do not overlap them.
#pragma GCC ivdep
    for (std::size_t index = 0; index < length; ++index) {
      const auto compute_step = [&](int part) {
        return ((by_value(part, 0) * own[index]) + (by_value(part, 1) * own[length + index])) +
               ((by_anchor(part, 0) * anchor[index]) + (by_anchor(part, 1) * anchor[length + index]));
      };
      const std::array steps{compute_step(0), compute_step(1)};
      own[index] = steps[0];
      own[length + index] = steps[1];
    }
  };
  for (const bool is_anchor : {false, true}) {
    for (std::size_t position = 0; position < columns.size(); ++position) {
      if (columns[position].anchor != kNoIndex && (columns[position].anchor == position) == is_anchor)
        transform_column(position);
    }
  }
}

// The derivatives omit the product of the anchor's rotation and the rest of a step. Returns it as a step of the factor.
std::vector<double> FrameAlignment::compute_rotation_term(std::span<const double> steps) const {
  std::vector<double> term(steps.size());
  for (std::size_t position = 0; position < columns_.size(); ++position) {
    const Column& column = columns_[position];
    if (column.anchor == kNoIndex || column.anchor == position) continue;
    const Complex common_step = get_step(steps, column.anchor) / columns_[column.anchor].value;
    const Complex rest = get_step(steps, position) - (common_step * column.value);
    add_vector(to_vector(Complex(0, -common_step.imag()) * rest), &term[kUnknownsPerVariable * position]);
  }
  transform_directions(columns_, level_terms_, {term.data(), term.size(), 1});
  return term;
}

void FrameAlignment::transform_solution(LinearSolution& solution) const {
  const std::vector<double> rotation_term = compute_rotation_term(solution.steps);
  const std::size_t size = solution.steps.size();
  for (const Columns* const columns : {&columns_, &phase_columns_}) {
    const auto level_terms = columns == &columns_ ? std::span(level_terms_) : std::span<const LevelTerm>();
    run_vectorized<4>([&]<std::size_t>() {
      transform_directions(*columns, level_terms, {solution.covariance_root.data(), size, size});
    });
    transform_directions(*columns, level_terms, {solution.steps.data(), size, 1});
    for (std::size_t column = 0; column < columns->size(); ++column) {
      solution.steps[kUnknownsPerVariable * column] += (*columns)[column].offset[0];
      solution.steps[(kUnknownsPerVariable * column) + 1] += (*columns)[column].offset[1];
    }
  }
  // With phases, the second map omits terms of the same order, and this one alone makes the result worse.
  if (phase_columns_.empty()) shift_outer_rows(factor_->get_matrix(), rotation_term, solution);
}

void FrameAlignment::linearize_factor(MatrixView<double> rows) const {
  if (phase_columns_.empty()) return multiply_rows(columns_, level_terms_, factor_->get_matrix(), rows);
  std::vector<double> entries(rows.get_entries().size());
  multiply_rows(phase_columns_, {}, factor_->get_matrix(), {entries.data(), rows.row_count, rows.column_count});
  multiply_rows(columns_, level_terms_, {entries.data(), rows.row_count, rows.column_count}, rows);
}

// The transpose of transform_directions.
void FrameAlignment::multiply_rows(const Columns& columns, std::span<const LevelTerm> level_terms,
                                   MatrixView<const double> source, MatrixView<double> rows) {
  const std::size_t right_side = source.column_count - 1;
  const auto multiply_row = [](const double* entries, const Matrix2& matrix) {
    return (matrix.get_row(0) * entries[0]) + (matrix.get_row(1) * entries[1]);
  };
  const auto transform_row = [&](std::size_t row) {
    const double* const first =
        std::find_if(source[row], source[row] + right_side, [](double entry) { return entry != 0; });
    Vector2 offset_sums{};
    Vector2 anchor_sums{};
    for (std::size_t position = (first - source[row]) / kUnknownsPerVariable; position < columns.size(); ++position) {
      const Column& column = columns[position];
      const double* const entries = source[row] + (kUnknownsPerVariable * position);
      offset_sums += load_vector(entries) * column.offset;
      add_vector(multiply_row(entries, column.by_value), rows[row] + (kUnknownsPerVariable * position));
      if (column.anchor == kNoIndex) continue;
      anchor_sums += multiply_row(entries, column.by_anchor);
      if (position + 1 < columns.size() && columns[position + 1].anchor == column.anchor) continue;
      for (const LevelTerm& term : level_terms) {
        if (term.anchor == column.anchor)
          add_vector(term.by_value.transpose() * anchor_sums, rows[row] + (kUnknownsPerVariable * term.position));
      }
      add_vector(std::exchange(anchor_sums, Vector2{}), rows[row] + (kUnknownsPerVariable * column.anchor));
    }
    rows[row][right_side] = source[row][right_side] - sum_entries(offset_sums);
  };
  std::ranges::fill(rows.get_entries(), 0.0);
  run_vectorized<4>([&]<std::size_t>() {
    for (std::size_t row = 0; row < source.row_count; ++row) transform_row(row);
  });
}

}  // namespace gridse::estimation
