#pragma once

// The values that the limits apply to at one node of a per-phase plan (docs/alarms.md#per-phase).

#include "results/phase_values.h"

namespace gridse::results {

struct NodeValue {
  double value = 0;
  double sigma = 0;
  bool is_energized = true;
};

struct PhaseVoltages {
  // By phase: to ground, or to the next phase if the node has no ground.
  std::array<std::optional<NodeValue>, 3> magnitudes;
  // The negative sequence over the positive one. Only a three-phase node has it.
  std::optional<NodeValue> unbalance;
};

// `conductors` are those of one node of `plan`.
PhaseVoltages compute_phase_voltages(const grid::ZonePlan& plan, std::span<const grid::PlanNode> conductors,
                                     std::span<const estimation::BusEstimate> buses);
// Whether the magnitudes are those between the phases.
bool uses_line_voltages(const grid::ZonePlan& plan, std::span<const grid::PlanNode> conductors);

}  // namespace gridse::results
