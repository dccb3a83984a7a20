#include "estimation/level/group_start.h"

#include <numeric>

#include "estimation/linear/elimination.h"

namespace gridse::estimation {
namespace {

// The fixed voltages violate the exact constraints, so those are scaled down to this norm.
constexpr double kRowNormLimit = 1e5;
constexpr double kStepSigma = 0.1;

// Sets the voltage of each bus that a group knows precisely. Returns which buses those are.
std::vector<bool> fix_precise_voltages(Problem& problem) {
  std::vector<bool> is_fixed(problem.bus_ids.size());
  for (const ChildFactor& child : problem.children) {
    for (const Index position : child.factor->precise_buses) {
      is_fixed[child.buses[position]] = true;
      problem.voltages[child.buses[position]] = child.factor->voltages[position];
    }
  }
  return is_fixed;
}

// Appends `columns` of `rows`, and their right sides.
void append_columns(MatrixView<const double> rows, std::span<const std::size_t> columns, MatrixList<double>& blocks) {
  const MatrixView<double> target = blocks.append_matrix(columns.empty() ? 0 : rows.row_count, columns.size() + 1);
  for (std::size_t index = 0; index < target.row_count; ++index) {
    const std::span row(rows[index], rows.column_count);
    const double norm = std::sqrt(std::inner_product(row.begin(), row.end() - 1, row.begin(), 0.0));
    const double scale = kRowNormLimit / std::max(norm, kRowNormLimit);
    *std::ranges::transform(columns, target[index], [&](std::size_t column) { return scale * row[column]; }).out =
        scale * row.back();
  }
}

}  // namespace

bool has_groups(const Problem& problem) {
  return std::ranges::any_of(problem.children, [](const ChildFactor& child) { return child.factor->is_group(); });
}

void estimate_from_groups(const Partition& partition, const SparsityPattern& pattern, Problem& problem,
                          Blocks& blocks) {
  const std::vector<bool> is_fixed = fix_precise_voltages(problem);
  linearize_problem(problem, partition, Linearization::kWithoutCurrents, 1 / kStepSigma, {}, blocks);

  SparsityPattern free_pattern;
  std::vector<Index> free_indices(is_fixed.size());
  for (std::size_t bus = 0; bus < is_fixed.size(); ++bus) {
    if (!is_fixed[bus]) free_indices[bus] = free_pattern.bus_count++;
  }
  MatrixList<double> free_blocks;
  std::vector<std::size_t> columns;
  for (Index block = 0; block < pattern.block_buses.size(); ++block) {
    columns.clear();
    const auto buses = pattern.block_buses[block];
    for (std::size_t position = 0; position < buses.size(); ++position) {
      if (is_fixed[buses[position]]) continue;
      free_pattern.block_buses.append_index(free_indices[buses[position]]);
      columns.insert(columns.end(), {kUnknownsPerBus * position, (kUnknownsPerBus * position) + 1});
    }
    free_pattern.block_buses.finish_list();
    append_columns(std::as_const(blocks.rows)[block], columns, free_blocks);
  }

  const EliminationTree tree(std::move(free_pattern));
  Elimination elimination;
  elimination.eliminate_interior(tree, free_blocks, blocks.is_active);
  const std::vector<double> steps = elimination.substitute_back({});
  for (std::size_t bus = 0; bus < is_fixed.size(); ++bus) {
    if (!is_fixed[bus]) problem.voltages[bus] *= 1.0 + get_bus_step(steps, free_indices[bus]);
  }
}

}  // namespace gridse::estimation
