#pragma once

// Splits a problem between two solvers. A lateral is a radial subtree without a border variable, which a Kalman
// smoother eliminates. The remaining variables, the trunk, go to the multifrontal QR.

#include <mutex>

#include "estimation/level/problem.h"

namespace gridse::estimation {

// One bus of a lateral, with the branch to its parent. J = current_scale * current flows from the bus into the branch:
//   V - impedance J - ratio * parent's V = 0
struct LateralNode {
  Index voltage = 0;
  Index current = 0;
  Index balance_row = 0;
  Index drop_row = 0;
  Index parent_voltage = 0;
  Index parent = 0;  // a later node, or the node count plus the index of a junction
  // The observations of the voltage, and then those of the current, in Partition::lateral_rows.
  Index first_row = 0;
  Index first_flow_row = 0;
  Index end_row = 0;
  Complex current_scale;
  Complex drop_scale;  // from the sum of the drop row's terms to the equation above
  Complex impedance;
  Complex unit_impedance;  // if the current had the coefficient 1 in the drop row
  Complex ratio;

  // Whether the parent's unknowns enter its equations unchanged.
  [[nodiscard]] bool is_plain() const { return first_flow_row == end_row && ratio == 1.0; }
};

// kLocal has all rows and no border. kFactor leaves out the deferred rows, and has their variables as its border.
enum class Scope : std::uint8_t { kLocal, kFactor };

// The blocks of `tree` are one prior per trunk variable, then trunk_rows, then the children.
struct Partition {
  Partition(const Problem& problem, Scope scope);

  [[nodiscard]] std::span<const Index> get_junction_rows() const { return std::span(trunk_rows).last(junction_count); }
  [[nodiscard]] bool is_in_trunk(const Term& term) const { return trunk_indices[term.variable] != kNoIndex; }
  [[nodiscard]] std::span<const Index> get_columns() const {
    return std::span(border).first(tree->pattern.border.size());
  }

  void prefetch_data() const {
    prefetch_arrays(nodes, lateral_rows, trunk_variables, trunk_indices, trunk_rows, border);
    tree->prefetch_data();
  }

  std::vector<LateralNode> nodes;  // children before parents
  std::vector<Index> lateral_rows;
  std::vector<Index> trunk_variables;
  std::vector<Index> trunk_indices;  // by variable; kNoIndex outside the trunk
  // Ends with the junctions: the balances that laterals add to.
  std::vector<Index> trunk_rows;
  std::size_t junction_count = 0;
  // First the columns: the border variables that an eliminated row depends on.
  std::vector<Index> border;
  // Under kLocal: one trunk voltage for each fragment.
  std::vector<Index> roots;
  std::unique_ptr<const EliminationTree> tree;
};

// The recent partitions of problems that have the same plan. Thread-safe.
class PartitionCache {
 public:
  std::shared_ptr<const Partition> get_partition(const Problem& problem, Scope scope);

 private:
  std::mutex mutex_;
  std::vector<std::pair<std::vector<std::uint64_t>, std::shared_ptr<const Partition>>> entries_;  // newest first
};

}  // namespace gridse::estimation
