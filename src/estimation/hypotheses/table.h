#pragma once

// The linear model of one feeder in one snapshot, with all its hypotheses (docs/hypotheses.md).

#include "estimation/hypotheses/search.h"
#include "estimation/hypotheses/sensor_faults.h"
#include "estimation/hypotheses/tie_records.h"
#include "estimation/rows/feeder_model.h"
#include "estimation/rows/phase_moves.h"

namespace gridse::estimation {

// The branch of a node and its linearization point.
struct NodeState {
  // V = ratio * parent's V + impedance * the current that it exports.
  Complex ratio{1};
  Complex impedance;
  Complex export_power;
  double squared_magnitude = 1;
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
  double log_ratio = 0;       // of their likelihood without supply, over that with supply
  double flow_log_ratio = 0;  // the part of that of its zero flows that the linear model lacks
  double backfeed_sigma = 0;  // of the flow in the branch above it, if that is small enough for a backfeed
  GeneratorReadings generators;
  int tie_count = 0;           // of those to another feeder that may supply it
  bool has_zero_flow = false;  // in the branch above it
  bool has_inner_zero_flow = false;
  bool has_load = false;  // an appliance that is expected to have some power, or another feeder
};

struct HypothesisTable {
  std::shared_ptr<const TableLayout> layout;
  std::span<const TableNode> nodes = layout->nodes;
  std::span<const TableTie> ties = layout->ties;
  ScratchVector<NodeState> states;  // by node
  TreeModel model;
  // The common load factors, and the loops of the reported topology.
  std::vector<Member> fixed;
  ScratchVector<Anomaly> anomalies;
  std::vector<Hypothesis> level_changes;   // the heavy tail of each load factor
  Member load_factor;                      // one of `fixed`, or null if no load has a prior
  ScratchVector<SupplyReadings> supplies;  // by node, of its subtree
  bool is_per_phase = false;
  std::span<const PhaseMove> phase_moves;
  std::vector<SensorChannel> channels;  // in a balanced plan only those with a sign

  // Starts from the anomalies `observations`.
  [[nodiscard]] Selection explain_readings(std::vector<Member> observations = {}) const;

  // Returns the nodes whose branches lead from the leaf of `tie` to its other node, or else to the root.
  [[nodiscard]] std::vector<Index> list_path(const TableTie& tie) const;
  // Returns the impedance of that path, as seen from the leaf.
  [[nodiscard]] Complex sum_impedances(const TableTie& tie) const;
  // Returns the Jacobian of the loop through a tie inside the feeder.
  [[nodiscard]] double compute_loop_determinant(const TableTie& tie) const;
  // The branch carries no power and has any drop. `log_weight` includes the Jacobian of its path.
  [[nodiscard]] Change create_opening(Index node, double log_weight) const;
  // The leaf exchanges power with its other node, at one potential.
  [[nodiscard]] Hypothesis create_closure(const TableTie& tie, double odds) const;
};

// Returns the tie to another feeder that `finding` refers to, or null.
const TableTie* find_tie(const TableLayout& layout, const TieFinding& finding);

}  // namespace gridse::estimation
