#include "estimation/islands.h"

#include <numeric>

namespace gridse::estimation {
namespace {

// By variable: whether it is a column, an angle reference, alone in its fragment, and in no deferred row.
std::vector<bool> find_islands(const BorderFactor& factor) {
  std::vector<Index> variable_counts(factor.fragments.size());
  for (const Variable& variable : factor.variables) ++variable_counts[variable.fragment];
  std::vector<bool> is_island(factor.variables.size());
  for (Index index = 0; const Variable& variable : std::span(factor.variables).first(factor.column_count))
    is_island[index++] = variable.is_angle_reference && variable_counts[variable.fragment] == 1;
  for (const Term& term : factor.terms) is_island[term.variable] = false;
  return is_island;
}

// Each row of `matrix` has entries in one fragment. Returns those with an entry in `variables`, on only these variables
// and any right side.
template <typename Scalar>
std::vector<Scalar> select_rows(const std::vector<Scalar>& matrix, std::size_t unknown_count, bool has_right_side,
                                std::span<const Index> variables) {
  std::vector<Scalar> rows;
  const std::size_t length = unknown_count + (has_right_side ? 1 : 0);
  for (std::size_t offset = 0; offset < matrix.size(); offset += length) {
    const std::size_t start = rows.size();
    for (std::size_t column = 0; column < kUnknownsPerVariable * variables.size(); ++column)
      rows.push_back(matrix[offset + get_unknown(variables, column)]);
    if (std::ranges::all_of(std::span(rows).subspan(start), [](Scalar entry) { return entry == Scalar{}; })) {
      rows.resize(start);
    } else if (has_right_side) {
      rows.push_back(matrix[offset + unknown_count]);
    }
  }
  return rows;
}

IslandFactor extract_island(const BorderFactor& factor, Index index) {
  const Variable& variable = factor.variables[index];
  const Fragment& fragment = factor.fragments[variable.fragment];
  IslandFactor island{.bus_id = variable.id,
                      .conductor = variable.conductor,
                      .phase = variable.phase,
                      .has_frame = fragment.has_frame,
                      .has_level = fragment.has_level,
                      .value = factor.values[index]};
  // A triangle has no further rows in these columns, unless another island has spread a NaN.
  const auto copy_rows = [&](const auto& matrix, bool has_right_side, auto& target) {
    const auto rows = select_rows(matrix, factor.get_unknown_count(), has_right_side, {&index, 1});
    std::copy_n(rows.begin(), std::min(rows.size(), target.size()), target.begin());
  };
  copy_rows(factor.matrix, /*has_right_side=*/true, island.matrix);
  copy_rows(factor.generic_matrix, /*has_right_side=*/false, island.generic_matrix);
  return island;
}

}  // namespace

bool DetachedFactor::has_islands(const BorderFactor& whole, std::span<const BorderFactor* const> children) {
  return std::ranges::count(find_islands(whole), true) > 0 ||
         std::ranges::any_of(children, [](const BorderFactor* child) { return !child->islands.empty(); });
}

DetachedFactor::DetachedFactor(const BorderFactor& whole, std::span<const BorderFactor* const> children)
    : factor_(whole), whole_indices_(whole.variables.size()) {
  const std::vector<bool> is_island = find_islands(whole);
  std::iota(whole_indices_.begin(), whole_indices_.end(), 0);
  const auto own_islands = std::ranges::stable_partition(std::span(whole_indices_).first(whole.column_count),
                                                         [&](Index index) { return !is_island[index]; });
  own_island_count_ = own_islands.size();
  factor_.column_count -= own_island_count_;
  for (const BorderFactor* child : children) std::ranges::copy(child->islands, std::back_inserter(factor_.islands));
  for (const Index index : own_islands) factor_.islands.push_back(extract_island(whole, index));

  std::vector<Index> positions(whole.variables.size());
  for (Index position = 0; const Index index : whole_indices_) {
    factor_.variables[position] = whole.variables[index];
    factor_.values[position] = whole.values[index];
    positions[index] = position++;
  }
  for (Row& row : factor_.rows) row.load_factor = row.load_factor == kNoIndex ? kNoIndex : positions[row.load_factor];
  for (Term& term : factor_.terms) term.variable = positions[term.variable];
  const auto columns = std::span<const Index>(whole_indices_).first(factor_.column_count);
  factor_.matrix = select_rows(whole.matrix, whole.get_unknown_count(), /*has_right_side=*/true, columns);
  factor_.generic_matrix =
      select_rows(whole.generic_matrix, whole.get_unknown_count(), /*has_right_side=*/false, columns);
}

Correction DetachedFactor::attach_islands(Correction correction) const {
  const std::vector<VariableSolution> variables = correction.variables;
  for (auto variable = variables.begin(); const Index index : whole_indices_) correction.variables[index] = *variable++;

  const std::size_t size = kUnknownsPerVariable * (factor_.column_count + own_island_count_);
  LinearSolution whole{std::vector<double>(size), std::vector<double>(size * size)};
  std::span<const Index> indices = whole_indices_;
  const auto append_block = [&](std::span<const double> steps, std::span<const double> covariance_root) {
    for (std::size_t row = 0; row < steps.size(); ++row) {
      whole.steps[get_unknown(indices, row)] = steps[row];
      for (std::size_t column = 0; column < steps.size(); ++column) {
        whole.covariance_root[(get_unknown(indices, row) * size) + get_unknown(indices, column)] =
            covariance_root[(row * steps.size()) + column];
      }
    }
    indices = indices.subspan(steps.size() / kUnknownsPerVariable);
  };
  append_block(correction.columns.steps, correction.columns.covariance_root);
  for (const IslandSolution& island : std::span(correction.islands).last(own_island_count_))
    append_block(island.steps, island.covariance_root);
  correction.columns = std::move(whole);
  correction.islands.resize(correction.islands.size() - own_island_count_);
  return correction;
}

std::vector<BorderFactor> create_island_factors(std::span<const BorderFactor* const> factors) {
  std::vector<BorderFactor> result;
  for (const BorderFactor* factor : factors) {
    // The variable without a column has all the evidence and the counts, which the root adds up.
    for (const IslandFactor& island : factor->islands) {
      result.push_back({.settings = factor->settings,
                        .variables = {{.id = island.bus_id, .conductor = island.conductor, .phase = island.phase}},
                        .values = {island.value},
                        .fragments = {{.has_frame = island.has_frame, .has_level = island.has_level}},
                        .column_count = 1,
                        .matrix = {island.matrix.begin(), island.matrix.end()},
                        .generic_matrix = {island.generic_matrix.begin(), island.generic_matrix.end()},
                        .has_many_feeders = true});
    }
  }
  return result;
}

IslandSolution get_island_solution(const Correction& correction) {
  IslandSolution solution;
  std::ranges::copy(correction.columns.steps, solution.steps.begin());
  std::ranges::copy(correction.columns.covariance_root, solution.covariance_root.begin());
  return solution;
}

void distribute_island_solutions(std::span<const IslandSolution> solutions, std::span<const Child> children,
                                 std::span<Correction> corrections) {
  for (auto child = children.begin(); Correction & correction : corrections) {
    const auto own = solutions.first(child++->factor->islands.size());
    correction.islands.assign(own.begin(), own.end());
    solutions = solutions.subspan(own.size());
  }
}

}  // namespace gridse::estimation
