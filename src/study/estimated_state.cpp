#include "study/estimated_state.h"

#include "grid/conductor_model.h"
#include "grid/couplings.h"
#include "power_flow/complex_math.h"
#include "results/bus_values.h"
#include "results/zone_phasors.h"
#include "results/zone_state.h"
#include "study/phase_state.h"

namespace gridse::study {
namespace {

using results::kUnknownPhasor;

void add_voltages(const EstimatedZone& zone, const grid::ElementIndex& index, BaseCase& base) {
  for (const grid::PlanNode& node : zone.plan.get_owned_nodes()) {
    const Index conductor = index.get_element(node.id).index;
    if (zone.result.buses.empty()) continue;
    const estimation::BusEstimate& bus = base.buses[conductor] = zone.result.buses[node.bus];
    if (!results::has_magnitude(bus) || bus.u_pu == 0) continue;
    base.state.voltages[conductor] = std::polar(bus.u_pu, bus.u_angle);
    base.state.hides_angle[conductor] = !results::has_angle(bus);
  }
}

void add_currents(const EstimatedZone& zone, const grid::ElementIndex& index, BaseCase& base) {
  const results::ZoneState state = results::compute_zone_state(zone.plan, zone.result, zone.readings);
  const auto set_power = [&](Id id, Index terminal, const results::OptionalComplex& power) {
    const Index port = base.circuit.get_range(index.get_element(id)).first_port + terminal;
    const Complex voltage = power_flow::compute_voltage(base.circuit.ports[port].conductors, base.state.voltages);
    if (power) base.state.currents[port] = power_flow::convert_to_current(*power, voltage);
  };
  for (Index number = 0; const grid::PlanBranch& branch : zone.plan.branches) {
    const auto& powers = state.branch_powers[number++];
    if (results::is_leg(branch)) {
      set_power(branch.id, static_cast<Index>(branch.kind) - static_cast<Index>(grid::BranchKind::kLeg1), powers[0]);
    } else {
      for (const Index end : {0, 1}) set_power(branch.id, end, powers[end]);
    }
  }
  for (Index number = 0; const grid::PlanAppliance& appliance : zone.plan.appliances) {
    const results::OptionalComplex& power = state.appliance_powers[number++];
    if (power) set_power(appliance.id, 0, -results::get_injection_sign(appliance.kind) * *power);
  }
}

void add_descriptions(const EstimatedZone& zone, const grid::ElementIndex& index, BaseCase& base) {
  for (const grid::PlanNode& node : zone.plan.get_owned_nodes()) {
    const Index node_index = index.get_element(node.id).index;
    base.zone_ids[node_index] = zone.plan.id;
    if (!zone.plan.couplings) continue;
    const grid::PlanConductor& conductor = zone.plan.couplings->conductors[node.bus];
    if (conductor.number <= grid::kPhaseCount) {
      base.is_neutral[base.circuit.find_conductor(node_index, conductor.number)] = conductor.is_neutral;
    }
  }
  for (Index number = 0; number < zone.readings.size(); ++number) {
    const grid::PlanSensor& sensor = zone.plan.sensors[number];
    if (!zone.readings[number].is_usable(1)) continue;
    if (sensor.kind == grid::SensorKind::kVoltage) {
      base.phasor_nodes.push_back(index.get_element(zone.plan.nodes[sensor.object].id).index);
    } else if (sensor.kind == grid::SensorKind::kGlobalCurrent) {
      base.phasor_nodes.push_back(index.get_element(zone.plan.branches[sensor.object].ends[sensor.end].node_id).index);
    }
  }
}

}  // namespace

void apply_shunt_statuses(std::span<const EstimatedZone> zones, const grid::ElementIndex& index,
                          grid::Network& network) {
  for (const EstimatedZone& zone : zones) {
    for (const Index appliance : zone.result.wrong_status_shunts) {
      const grid::PlanAppliance& shunt = zone.plan.appliances.at(appliance);
      network.shunts[index.get_element(shunt.id).index].status = !shunt.is_connected;
    }
  }
}

void set_estimated_state(std::span<const EstimatedZone> zones, const grid::ElementIndex& index, BaseCase& base) {
  const power_flow::Circuit& circuit = base.circuit;
  const std::size_t phase_conductor_count = base.network.nodes.size() * circuit.phase_count;
  base.buses.assign(circuit.get_conductor_count(), {.status = estimation::BusStatus::kStale});
  base.zone_ids.resize(base.network.nodes.size());
  base.is_neutral.resize(phase_conductor_count);
  base.state.hides_angle.resize(circuit.get_conductor_count());
  for (const bool is_energized : circuit.is_energized) base.state.voltages.push_back(is_energized ? kUnknownPhasor : 0);
  for (const power_flow::Port& port : circuit.ports) {
    base.state.currents.push_back(port.is_closed ? kUnknownPhasor : 0);
  }
  const PhaseStateBuilder phases{circuit, index, base.state, base.buses};
  for (const EstimatedZone& zone : zones) {
    zone.plan.couplings ? phases.add_voltages(zone.plan, zone.result) : add_voltages(zone, index, base);
  }
  for (const EstimatedZone& zone : zones) {
    zone.plan.couplings ? phases.add_currents(zone.plan, zone.result) : add_currents(zone, index, base);
    add_descriptions(zone, index, base);
  }
  // A plan has one pin per winding at a star point, but the circuit only one port, for their sum.
  for (Index port = 0; port < circuit.ports.size(); ++port) {
    if (circuit.ports[port].terminal == grid::kStarTerminal) base.state.currents[port] = 0;
  }
  base.buses.resize(phase_conductor_count);
}

}  // namespace gridse::study
