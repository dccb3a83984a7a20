#pragma once

// The linear model of one feeder in one snapshot, with all its hypotheses (docs/hypotheses.md).

#include "estimation/hypotheses/search.h"
#include "estimation/hypotheses/tie_records.h"
#include "estimation/rows/feeder_model.h"
#include "estimation/rows/phase_moves.h"

namespace gridse::estimation {

// The first nodes are the vertices of the feeder's tree. Each other branch at an energized bus leads to a leaf.
struct TableNode {
  Index parent = kNoIndex;
  Index root = 0;
  Id bus_id = 0;
  Index zone = kNoIndex;  // the one that reports its causes
  const grid::PlanBranch* branch = nullptr;
  // V = ratio * parent's V + impedance * the current that it exports.
  Complex ratio{1};
  Complex impedance;
  double capacity = 1;
  // The linearization point.
  double squared_magnitude = 1;
  Complex export_power;
  bool is_energized = false;
  bool is_between_phases = false;  // its branch is a transformer's core with a coil between two phases
  // The numbers of its bus and of its branch in a per-phase plan.
  std::uint8_t conductor = 0;
  std::uint8_t wire = 0;
};

// An open branch between energized buses, or a closed one that ends a loop or leads to another feeder.
struct TableTie {
  Index leaf = 0;
  Index other_node = kNoIndex;  // the bus that the leaf stands for, if this feeder holds it
  Index end = 0;                // of the branch, on the side of the leaf's parent
};

// The generators at a node, or in its subtree. They can be idle together, so their meters are not independent.
struct GeneratorReadings {
  double idle_log_ratio = 0;  // what the meters that read zero would add to SupplyReadings::log_ratio if they were
  int running_count = 0;
  int idle_count = 0;  // of the meters that are not clearly above zero
  bool has_generator = false;
};

// What the readings at a node, or in its subtree, say about its supply.
struct SupplyReadings {
  double log_ratio = 0;        // of their likelihood without supply, over that with supply
  double flow_log_ratio = 0;   // the part of that of its zero flows that the linear model lacks
  double upstream_odds = 0;    // of an outage in the feeders that supply a root
  bool has_tie = false;        // to another feeder that may supply it
  bool has_zero_flow = false;  // in the branch above it
  bool has_inner_zero_flow = false;
  double backfeed_sigma = 0;  // of the flow in the branch above it, if that is small enough for a backfeed
  bool has_load = false;      // an appliance that is expected to have some power, or another feeder
  GeneratorReadings generators;
};

struct HypothesisTable {
  std::vector<TableNode> nodes;
  TreeModel model;
  std::vector<TableTie> ties;
  // The common load factors, and the loops of the reported topology.
  std::vector<Member> fixed;
  ScratchVector<Anomaly> anomalies;
  std::vector<Hypothesis> level_changes;  // the heavy tail of each load factor
  Member load_factor;                     // one of `fixed`, or null if no load has a prior
  std::vector<SupplyReadings> supplies;   // by node
  bool is_per_phase = false;
  std::span<const PhaseMove> phase_moves;

  // Starts from the anomalies `observations`.
  [[nodiscard]] Selection explain_readings(std::vector<Member> observations = {}) const;

  // Returns the nodes whose branches lead from the leaf of `tie` to its other node, or else to the root.
  [[nodiscard]] std::vector<Index> list_path(const TableTie& tie) const;
  // Returns the impedance of that path, as seen from the leaf.
  [[nodiscard]] Complex sum_impedances(const TableTie& tie) const;
  // Returns the Jacobian of the loop through a tie inside the feeder.
  [[nodiscard]] double compute_loop_determinant(const TableTie& tie) const;
  // The branch carries no power and has any drop, in a path that otherwise has the Jacobian `path_determinant`.
  [[nodiscard]] Hypothesis create_opening(Index node, double odds, double path_determinant = 1) const;
  // The leaf exchanges power with its other node, at one potential.
  [[nodiscard]] Hypothesis create_closure(const TableTie& tie, double odds) const;
};

// Returns the tie to another feeder that `finding` refers to, or null.
const TableTie* find_tie(std::span<const TableNode> nodes, std::span<const TableTie> ties, const TieFinding& finding);

// Returns one without equations.
Hypothesis create_hypothesis(CauseKind kind, Id element_id, Index node, double odds);

}  // namespace gridse::estimation
