#include "study/estimated_state.h"

#include "power_flow/complex_math.h"
#include "results/bus_values.h"
#include "results/zone_state.h"

namespace gridse::study {
namespace {

constexpr Complex kUnknown{NAN, NAN};

void add_voltages(const EstimatedZone& zone, const grid::ElementIndex& index, BaseCase& base) {
  for (const grid::PlanNode& node : zone.plan.get_owned_nodes()) {
    const Index conductor = index.get_element(node.id).index;
    base.zone_ids[conductor] = zone.plan.id;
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

void add_phasors(const EstimatedZone& zone, const grid::ElementIndex& index, BaseCase& base) {
  for (Index number = 0; number < zone.readings.size(); ++number) {
    const grid::PlanSensor& sensor = zone.plan.sensors[number];
    if (!zone.readings[number].is_usable(1)) continue;
    if (sensor.kind == grid::SensorKind::kVoltage) {
      base.phasor_conductors.push_back(index.get_element(zone.plan.nodes[sensor.object].id).index);
    } else if (sensor.kind == grid::SensorKind::kGlobalCurrent) {
      const Id node_id = zone.plan.branches[sensor.object].ends[sensor.end].node_id;
      base.phasor_conductors.push_back(index.get_element(node_id).index);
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
  if (base.network.is_three_phase) throw StudyError("a study needs a balanced estimate, but this one is per phase");
  const power_flow::Circuit& circuit = base.circuit;
  base.buses.assign(base.network.nodes.size(), {.status = estimation::BusStatus::kStale});
  base.zone_ids.resize(base.network.nodes.size());
  base.state.hides_angle.resize(circuit.get_conductor_count());
  for (const bool is_energized : circuit.is_energized) base.state.voltages.push_back(is_energized ? kUnknown : 0);
  for (const power_flow::Port& port : circuit.ports) base.state.currents.push_back(port.is_closed ? kUnknown : 0);
  for (const EstimatedZone& zone : zones) add_voltages(zone, index, base);
  for (const EstimatedZone& zone : zones) {
    add_currents(zone, index, base);
    add_phasors(zone, index, base);
  }
}

}  // namespace gridse::study
