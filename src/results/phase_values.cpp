#include "results/phase_values.h"

#include "grid/couplings.h"
#include "results/bus_values.h"

namespace gridse::results {
namespace {

using estimation::BusEstimate;
using estimation::BusStatus;

// A higher rank is less determined. A de-energized phase leaves the status to the others.
int rank_status(const BusEstimate& bus) {
  switch (bus.status) {
    case BusStatus::kDeenergized:
      return 0;
    case BusStatus::kEstimated:
      return 1;
    case BusStatus::kMagnitudeOnly:
      return 2;
    case BusStatus::kInferred:
      return has_angle(bus) ? 3 : 4;
    default:
      return 5;
  }
}

}  // namespace

std::optional<double> NodePhases::compute_line_voltage(std::size_t phase) const {
  const std::optional<BusEstimate>& first = phases[phase];
  const std::optional<BusEstimate>& second = phases[(phase + 1) % phases.size()];
  if (!first || !second || !has_magnitude(*first) || !has_magnitude(*second)) return std::nullopt;
  if (is_backfed[phase] || is_backfed[(phase + 1) % phases.size()]) return std::nullopt;
  // A published angle and an unpublished one are in different frames.
  if (first->u_pu * second->u_pu != 0 && has_angle(*first) != has_angle(*second)) return std::nullopt;
  const double difference = first->u_pu - second->u_pu;
  const double sine = std::sin((first->u_angle - second->u_angle) / 2);
  return std::sqrt(((difference * difference) + (4 * first->u_pu * second->u_pu * sine * sine)) / 3);
}

NodePhases collect_phases(const grid::ZonePlan& plan, std::span<const grid::PlanNode> conductors,
                          std::span<const BusEstimate> buses) {
  NodePhases node;
  for (const grid::PlanNode& entry : conductors) {
    const grid::PlanConductor& conductor = plan.couplings->conductors[entry.bus];
    const std::size_t phase = conductor.number - 1U;
    if (phase >= node.phases.size()) continue;
    node.phases[phase] = entry.bus < buses.size() ? buses[entry.bus] : BusEstimate{BusStatus::kStale};
    node.is_neutral[phase] = conductor.is_neutral;
    node.is_backfed[phase] = conductor.is_backfed;
    node.is_ungrounded |= conductor.is_ungrounded;
  }
  return node;
}

PhaseSummary summarize_phases(const NodePhases& node) {
  bool has_phase = false;
  for (std::size_t phase = 0; phase < node.phases.size(); ++phase)
    has_phase |= node.phases[phase] && !node.is_neutral[phase];
  PhaseSummary summary;
  int count = 0;
  for (std::size_t phase = 0; phase < node.phases.size(); ++phase) {
    if (!node.phases[phase] || (has_phase && node.is_neutral[phase])) continue;
    const BusEstimate& bus = *node.phases[phase];
    if (count == 0 || summary.bus.status == BusStatus::kDeenergized) summary.bus.u_angle = bus.u_angle;
    if (count++ == 0 || rank_status(bus) > rank_status(summary.bus)) {
      summary.bus.status = bus.status;
      summary.bus.reason = bus.reason;
    }
    summary.bus.u_pu += bus.u_pu;
    summary.bus.u_sigma_pu += bus.u_sigma_pu;
    if (!has_magnitude(bus)) continue;
    if (!summary.lowest_phase || bus.u_pu < node.phases[*summary.lowest_phase]->u_pu) summary.lowest_phase = phase;
    if (!summary.highest_phase || bus.u_pu > node.phases[*summary.highest_phase]->u_pu) summary.highest_phase = phase;
  }
  summary.bus.u_pu /= std::max(count, 1);
  summary.bus.u_sigma_pu /= std::max(count, 1);
  return summary;
}

}  // namespace gridse::results
