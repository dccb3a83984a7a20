#include "telemetry/points/sensor_phases.h"

#include <algorithm>

namespace gridse::telemetry {
namespace {

bool is_phase(grid::Conductor conductor) { return conductor != grid::kGround && conductor < grid::kNeutralConductor; }

// A value of an appliance or a sensor belongs to the phase at which its leg starts.
PhaseSet list_start_phases(std::span<const grid::Leg> legs) {
  PhaseSet phases;
  for (const grid::Leg leg : legs) {
    if (is_phase(leg.first)) phases.set(grid::get_phase_index(leg));
  }
  return phases;
}

}  // namespace

PhaseSet list_leg_phases(std::span<const grid::Leg> legs) {
  PhaseSet phases = list_start_phases(legs);
  for (const grid::Leg leg : legs) {
    if (is_phase(leg.second)) phases.set(leg.second - 1U);
  }
  return phases;
}

std::size_t get_terminal_index(grid::TerminalType type) {
  using enum grid::TerminalType;
  if (type == kSide3) return 2;
  return type == kBranchTo || type == kSide2 ? 1 : 0;
}

SensorPhases::SensorPhases(const grid::Network& network) : network_(network) {
  if (!network.is_three_phase) return;
  grid::visit_equipment(network, [&](grid::Component /*component*/, const auto& elements) {
    for (const auto& element : elements) {
      const auto nodes = grid::list_terminal_nodes(element);
      for (std::size_t terminal = 0; const Id node : nodes) {
        const std::vector<grid::Leg>& legs = grid::get_wiring(network, element.id, nodes.size()).terminals[terminal];
        terminal_phases_[node][0] |= list_leg_phases(legs);
        terminal_phases_[element.id].at(terminal++) =
            nodes.size() == 1 ? list_start_phases(legs) : list_leg_phases(legs);
      }
    }
  });
}

PhaseSet SensorPhases::list_phases(const grid::Sensor& sensor) const {
  if (!grid::is_asymmetric_sensor(sensor.component)) return 1;
  const auto entry = terminal_phases_.find(sensor.measured_object);
  if (entry == terminal_phases_.end()) return PhaseSet().set();
  return entry->second.at(get_terminal_index(sensor.measured_terminal_type)) &
         list_start_phases(grid::get_wiring(network_, sensor.id, 1).terminals[0]);
}

bool SensorPhases::is_between_phases(const grid::Sensor& sensor, std::size_t phase) const {
  return network_.is_three_phase &&
         std::ranges::any_of(grid::get_wiring(network_, sensor.id, 1).terminals[0], [phase](grid::Leg leg) {
           return grid::get_phase_index(leg) == phase && is_phase(leg.second);
         });
}

}  // namespace gridse::telemetry
