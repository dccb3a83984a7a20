#include "alarms/phase_voltages.h"

#include <numbers>

#include "grid/center_tap.h"

namespace gridse::alarms {

MeasuredPhases find_measured_phases(const grid::ZonePlan& plan, const grid::PlanSensor& sensor) {
  const grid::PlanChannel& channel = plan.couplings->channels[&sensor - plan.sensors.data()];
  const Id node_id = plan.nodes[sensor.object].id;
  const auto first = std::ranges::find(plan.nodes, node_id, &grid::PlanNode::id);
  const auto end = std::find_if(first, plan.nodes.end(), [=](const auto& node) { return node.id != node_id; });
  const bool uses_line_voltages = results::uses_line_voltages(plan, {first, end});
  MeasuredPhases measured{.rated_reading = std::abs(channel.scale)};
  std::vector<const grid::PlanConductor*> conductors;
  for (const grid::PlanTerm& term : channel.voltage) {
    if (const grid::PlanConductor& conductor = plan.couplings->conductors[term.index];
        conductor.number <= grid::kPhaseCount && (uses_line_voltages || !conductor.is_neutral)) {
      conductors.push_back(&conductor);
      measured.phases.set(conductor.number - 1U);
    }
  }
  if (conductors.size() == 2 && !channel.is_symmetric) {
    const bool is_center_tap = !uses_line_voltages && grid::are_opposite_phases(*conductors[0], *conductors[1]);
    measured.rated_reading *= is_center_tap ? 2 : std::numbers::sqrt3;
  }
  if (uses_line_voltages) {
    // The line voltage of a phase is that to the next one.
    measured.phases &= (measured.phases >> 1) | (measured.phases << 2);
  }
  return measured;
}

}  // namespace gridse::alarms
