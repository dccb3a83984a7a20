#pragma once

// Scores the hypotheses of one feeder. The result is small, and needs neither the table nor the final estimate.

#include "estimation/hypotheses/table.h"
#include "estimation/linear/matrix_list.h"
#include "estimation/report/zone_report.h"

namespace gridse::estimation {

// By vertex: the magnitudes under a hypothesis. Empty if it was not solved.
using AlternativeMagnitudes = UninitializedVector<float>;

// Another topology.
struct TopologyChange {
  double log_odds = 0;
  // Either may be missing. A branch of another feeder has no node.
  std::optional<Id> open_id;
  std::optional<Id> closed_id;
  Index outage_node = kNoIndex;
  bool has_zero_reading = false;  // see Outages
  bool is_ganged = false;         // most of its odds are those of the opening of all wires of its branch
  // For the most probable changes that this feeder has scored. NaN without supply.
  AlternativeMagnitudes magnitudes;
  std::optional<double> port_shift;  // for one that a coordinator has scored
};

// In a table, a wrong phase label is that of a lateral.
inline bool is_model_error(CauseKind kind) { return kind < CauseKind::kSensorFault || kind == CauseKind::kPhaseLabel; }

struct WeighedAnomaly {
  Cause cause;
  Index zone = 0;
  double probability = 0;  // under the reported topology
  // For the most probable ones of a competition.
  AlternativeMagnitudes magnitudes;
  // Their distances from those without the anomaly. The table is less exact than the estimate, so these limit a shift.
  UninitializedVector<float> shift_limits;
  std::optional<RejectedState> state;
  // The error bars cover this multiple of its shifts, for the uncertainty of their size.
  double shift_scale = 1;
};

struct BorderPotential {
  Index vertex = 0;
  double mean = 0;
  double variance = 0;
};

struct Weighing {
  std::shared_ptr<const TableLayout> layout;
  std::vector<TopologyChange> changes;
  // Each by descending probability.
  std::vector<std::vector<WeighedAnomaly>> competitions;
  // If no border has been observed: the posterior at each bus that could be.
  std::vector<BorderPotential> border_potentials;
  // Per phase, with a closed tie: by vertex, those of the best explanation.
  AlternativeMagnitudes tied_magnitudes;
};

AlternativeMagnitudes convert_potentials(const FeederModel& model, std::span<const double> potentials);

Weighing weigh_hypotheses(const FeederModel& model, const HypothesisTable& table, const Selection& selection,
                          std::span<const BorderEntry> borders);

}  // namespace gridse::estimation
