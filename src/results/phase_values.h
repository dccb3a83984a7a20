#pragma once

// The published voltages of a node of a per-phase plan (docs/three-phase.md#on-a-cluster).

#include <array>
#include <span>

#include "estimation/result.h"
#include "grid/plan.h"

namespace gridse::results {

struct NodePhases {
  // By phase. It is empty for a phase that the node lacks.
  std::array<std::optional<estimation::BusEstimate>, 3> phases;
  // That conductor has no voltage without load, like the one of a grounding reactor.
  std::array<bool, 3> is_neutral{};
  // The magnitude of that conductor, if it has one, is a reading without an angle.
  std::array<bool, 3> is_backfed{};
  bool is_ungrounded = false;  // see grid::PlanConductor

  // Returns the magnitude between `phase` and the next one, on the base u_rated.
  [[nodiscard]] std::optional<double> compute_line_voltage(std::size_t phase) const;
};

// What stands for all phases of a node.
struct PhaseSummary {
  // The status of the least determined phase, the means of the magnitudes and sigmas, and the first angle.
  estimation::BusEstimate bus;
  // Indices of the phases with the extreme magnitudes, among those that have one.
  std::optional<std::uint8_t> lowest_phase;
  std::optional<std::uint8_t> highest_phase;
};

// Calls `visit` with the conductors of each node. `nodes` is a prefix of ZonePlan::nodes.
void visit_node_conductors(std::span<const grid::PlanNode> nodes, const auto& visit) {
  for (auto first = nodes.begin(), end = first; first != nodes.end(); first = end) {
    while (end != nodes.end() && end->id == first->id) ++end;
    visit(std::span(first, end));
  }
}

// `conductors` are those of one node of `plan`. All are stale if `buses`, those of the zone's result, is empty.
NodePhases collect_phases(const grid::ZonePlan& plan, std::span<const grid::PlanNode> conductors,
                          std::span<const estimation::BusEstimate> buses);

PhaseSummary summarize_phases(const NodePhases& node);

}  // namespace gridse::results
