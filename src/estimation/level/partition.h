#pragma once

// Splits a problem between two solvers. A lateral is a radial subtree without a border variable, which a Kalman
// smoother eliminates. The remaining variables, the trunk, go to the multifrontal QR.

#include <mutex>

#include "estimation/level/problem.h"

namespace gridse::estimation {

// One bus of a lateral, with the branch to its parent.
struct LateralNode {
  // The coefficients of its own voltage, its parent's and its current in the drop row, and of its voltage in its
  // balance. In a balance, the current has minus the conjugate of that bus's coefficient in the drop row.
  Complex own_coefficient;
  Complex parent_coefficient;
  Complex impedance;
  Complex admittance;
  Index voltage = 0;
  Index current = 0;
  Index balance_row = 0;
  Index drop_row = 0;
  Index parent_voltage = 0;
  Index to_voltage = 0;
  // Indexes the smoother's states: those of the nodes, then one for each coupled node, then those of the junctions.
  Index parent = 0;

  // Returns the factor from the current that leaves the bus to the branch's variable.
  [[nodiscard]] Complex get_current_factor() const { return -1.0 / std::conj(own_coefficient); }
};

// A node whose branch is a transformer or has observations.
struct CoupledNode {
  Index node = 0;
  // A range of Partition::flow_rows.
  Index first_flow_row = 0;
  Index end_flow_row = 0;
};

struct LateralVoltageRow {
  Index row = 0;
  Index voltage = 0;
  Index node = 0;
};

// kLocal has all rows and no border. kFactor leaves out the deferred rows, and has their variables as its border.
enum class Scope : std::uint8_t { kLocal, kFactor };

// The blocks of `tree` are one prior per trunk variable, then trunk_rows, then the children.
struct Partition {
  Partition(const Problem& problem, Scope scope);

  [[nodiscard]] std::span<const Index> get_junction_rows() const { return std::span(trunk_rows).last(junction_count); }
  [[nodiscard]] std::size_t get_state_count() const { return nodes.size() + coupled_nodes.size() + junction_count; }
  [[nodiscard]] bool is_in_trunk(const Term& term) const { return trunk_indices[term.variable] != kNoIndex; }
  [[nodiscard]] std::span<const Index> get_columns() const {
    return std::span(border).first(tree->pattern.border.size());
  }

  void prefetch_data() const {
    prefetch_arrays(nodes, ports, wave_starts, coupled_nodes, voltage_rows, flow_rows, trunk_variables, trunk_indices,
                    trunk_rows, border);
    tree->prefetch_data();
  }

  std::vector<LateralNode> nodes;  // children before parents
  // By node, and for one more wave: the state of the parent as the node's equations see it. Only for a coupled node is
  // that not the parent's own.
  std::vector<Index> ports;
  // A wave is a range of nodes that do not depend on each other. The last entry is the number of nodes.
  std::vector<Index> wave_starts{0};
  std::vector<CoupledNode> coupled_nodes;
  std::vector<LateralVoltageRow> voltage_rows;
  std::vector<Index> flow_rows;
  std::vector<Index> trunk_variables;
  std::vector<Index> trunk_indices;  // by variable; kNoIndex outside the trunk
  // Ends with the junctions: the balances that laterals add to.
  std::vector<Index> trunk_rows;
  std::size_t junction_count = 0;
  // First the columns: the border variables that an eliminated row depends on.
  std::vector<Index> border;
  // Under kLocal: one trunk voltage for each fragment.
  std::vector<Index> roots;
  // Under kLocal, ascending: the voltages in the drops of a per-phase boundary. Only the rows beyond it relate their
  // phases, so each step has a prior.
  std::vector<Index> boundary_conductors;
  // Likewise: the conductors of the node of a per-phase root that is no angle reference.
  std::vector<Index> root_conductors;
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
