#pragma once

// The radial subtrees of a problem that have no border variable. A Kalman smoother eliminates them
// (level/lateral_smoother.h).

#include "estimation/level/problem.h"
#include "estimation/linear/block_matrix.h"
#include "estimation/linear/sparsity_pattern.h"

namespace gridse::estimation {

inline constexpr std::size_t kLargestConductorCount = 4;
// A conductor of a node has a voltage and the multiplier of its balance, and a wire a multiplier and a current.
inline constexpr std::size_t kUnknownsPerConductor = 2 * kUnknownsPerVariable;

// Returns the number of doubles in a node's square matrix and one further row, in whole cache lines.
constexpr std::size_t get_state_size(std::size_t conductor_count) {
  const std::size_t size = kUnknownsPerConductor * conductor_count;
  return round_up((size + 1) * get_row_stride(size), 8);
}

// One conductor of a node, with its wire to the parent. That of a junction has no wire.
struct LateralConductor {
  Index voltage = 0;
  Index balance_row = 0;
  Index current = kNoIndex;
  Index drop_row = 0;
  std::uint8_t own_term = 0;  // the position of `voltage` in the drop row, 0 or 1
  std::uint8_t parent_slot = 0;
};

// The conductors of one bus or terminal. A junction is a node of the trunk with laterals.
struct LateralNode {
  Index first_conductor = 0;
  Index offset = 0;  // of its state among all states, in doubles
  Index parent = 0;
  Index coupling = kNoIndex;  // into Laterals::couplings, unless each wire only joins two conductors
  std::uint8_t conductor_count = 0;
  // An uncoupled terminal. Its drop is exact and has no impedance, so B is 0.
  bool is_terminal = false;
  // Any other uncoupled node with one conductor that is no neutral.
  bool is_line = false;

  [[nodiscard]] std::size_t get_size() const { return kUnknownsPerConductor * conductor_count; }
  [[nodiscard]] std::size_t get_stride() const { return get_row_stride(get_size()); }
};

struct LateralFlow {
  Index row = 0;
  // If its voltage is that of a terminal at the branch's end: the exact drop row that defines it.
  Index terminal_drop = kNoIndex;
};

// A branch that is a transformer, has observations, or lies between several conductors of the parent.
struct LateralCoupling {
  Index node = 0;
  // A range of Laterals::flow_rows.
  Index first_flow_row = 0;
  Index end_flow_row = 0;
};

// A row or a prior of a node's voltage.
struct VoltageEntry {
  Index index = 0;
  // Of the voltage's diagonal block and of its part of the vector, among all states.
  Index block_offset = 0;
  Index vector_offset = 0;
  Index stride = 0;
};

VoltageEntry locate_voltage(const LateralNode& node, std::size_t slot, Index index);

struct Laterals {
  Laterals() = default;
  // `is_included` is by row, and `is_pinned` by variable. No pinned variable is in a lateral. Clears the entries of the
  // rows that the laterals and their junctions take.
  Laterals(const Problem& problem, std::vector<bool>& is_included, std::vector<bool> is_pinned);

  // Children before parents.
  [[nodiscard]] std::span<const LateralNode> get_inner_nodes() const { return std::span(nodes).first(inner_count); }
  [[nodiscard]] std::span<const LateralNode> get_junctions() const { return std::span(nodes).subspan(inner_count); }
  [[nodiscard]] std::span<const LateralConductor> get_conductors(const LateralNode& node) const {
    return {conductors.data() + node.first_conductor, node.conductor_count};
  }
  [[nodiscard]] std::span<const LateralConductor> get_inner_conductors() const {
    return std::span(conductors).first(nodes.empty() ? 0 : nodes[inner_count].first_conductor);
  }
  [[nodiscard]] std::span<const LateralFlow> get_flow_rows(const LateralCoupling& coupling) const {
    return {flow_rows.data() + coupling.first_flow_row, coupling.end_flow_row - coupling.first_flow_row};
  }

  void shrink_to_fit() { shrink_arrays(nodes, conductors, couplings, flow_rows, voltage_rows); }
  void prefetch_data(Prefetch mode) const {
    prefetch_arrays(mode, nodes, conductors, slots, couplings, flow_rows, voltage_rows);
  }

  std::vector<LateralNode> nodes;  // the junctions are last
  std::size_t inner_count = 0;
  std::vector<LateralConductor> conductors;  // in the order of their nodes
  // By variable: the position of a voltage among the conductors of its node, or that of the conductor of a current.
  std::vector<std::uint8_t> slots;
  std::vector<LateralCoupling> couplings;
  std::vector<LateralFlow> flow_rows;
  std::vector<VoltageEntry> voltage_rows;
  std::size_t state_size = 0;
};

}  // namespace gridse::estimation
