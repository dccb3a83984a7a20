#pragma once

// The part of a table of hypotheses that depends only on the plan and on the set of zones that it includes.

#include "estimation/rows/circuit.h"

namespace gridse::estimation {

struct FeederModel;

// The first nodes are the vertices of the feeder's tree. Each other branch at an energized bus leads to a leaf.
struct TableNode {
  const grid::PlanBranch* branch = nullptr;
  Index parent = kNoIndex;
  Index root = 0;
  Id bus_id = 0;
  Id branch_id = 0;
  Index zone = kNoIndex;  // the one that reports its causes
  float capacity = 1;
  float phase_shift = 0;  // the angle of its ratio
  // The numbers of its bus and of its branch in a per-phase plan.
  std::uint8_t conductor = 0;
  std::uint8_t wire = 0;
  bool is_energized : 1 = false;
  bool is_owned : 1 = false;
  bool is_in_loop : 1 = false;
  bool has_balance : 1 = false;  // else its injection is unknown
  bool is_on_tie_path : 1 = false;
  // These describe its branch.
  bool is_closed : 1 = false;
  bool is_transformer : 1 = false;
  bool is_between_phases : 1 = false;  // a transformer's core with a coil between two phases
  bool is_calibrated : 1 = false;
  bool is_at_to_end : 1 = false;
  bool has_tap_changer : 1 = false;
};

// An open branch between energized buses, or a closed one that ends a loop or leads to another feeder.
struct TableTie {
  Index leaf = 0;
  Index other_node = kNoIndex;  // the bus that the leaf stands for, if this feeder holds it
  Index end = 0;                // of the branch, on the side of the leaf's parent
};

struct TableLayout {
  // The variables that have the linearization point of a node. A zone is kNoIndex if none has it.
  struct NodeVariables {
    Index voltage_zone = kNoIndex;
    Index voltage = 0;
    Index branch_zone = kNoIndex;
    Index branch_current = 0;
    Index branch_voltage = 0;  // at the node's end
  };

  TableLayout() = default;
  // `is_included` is by zone.
  TableLayout(const FeederModel& model, const std::vector<bool>& is_included);

  std::vector<TableNode> nodes;
  std::vector<NodeVariables> variables;          // by node
  std::vector<std::vector<Index>> branch_nodes;  // by zone and branch
  std::vector<TableTie> ties;
  std::vector<Index> line_nodes;          // those of the wires of one line follow each other
  std::vector<Index> unknown_flow_nodes;  // both ends of each loop beyond the limit
};

// Whether the table takes the drop row `source` from the zone with the index `zone`. Two zones can hold a branch.
bool is_first_drop(const FeederModel& model, Index zone, const RowSource& source);

}  // namespace gridse::estimation
