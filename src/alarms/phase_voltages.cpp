#include "alarms/phase_voltages.h"

#include "grid/couplings.h"

namespace gridse::alarms {

std::optional<int> find_measured_phase(const grid::ZonePlan& plan, const grid::PlanSensor& sensor) {
  const grid::PlanChannel& channel = plan.couplings->channels[&sensor - plan.sensors.data()];
  const Id node_id = plan.nodes[sensor.object].id;
  const auto first = std::ranges::find(plan.nodes, node_id, &grid::PlanNode::id);
  const auto end = std::find_if(first, plan.nodes.end(), [=](const auto& node) { return node.id != node_id; });
  std::vector<int> phases;
  for (const grid::PlanTerm& term : channel.voltage) {
    if (const int phase = plan.couplings->conductors[term.index].number - 1; phase < 3) {
      phases.push_back(phase);
    }
  }
  if (channel.is_symmetric || phases.size() != (results::uses_line_voltages(plan, {first, end}) ? 2 : 1)) {
    return std::nullopt;
  }
  return phases.size() == 2 && (phases[1] + 1) % 3 == phases[0] ? phases[1] : phases[0];
}

}  // namespace gridse::alarms
