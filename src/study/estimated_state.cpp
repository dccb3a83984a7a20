#include "study/estimated_state.h"

#include "common/disjoint_sets.h"
#include "grid/conductor_model.h"
#include "grid/couplings.h"
#include "grid/topology_change.h"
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

// Returns `result` as if the readings determined all of its flows. The priors relate all voltages that closed branches
// connect, except in the results of releases that stored no branch errors.
estimation::ZoneResult disclose_flows(estimation::ZoneResult result) {
  if (result.branch_errors.empty()) return result;
  result.undetermined_branches.clear();
  for (estimation::BusEstimate& bus : result.buses) {
    if (results::has_magnitude(bus) && !results::has_angle(bus)) bus.status = estimation::BusStatus::kEstimated;
  }
  return result;
}

// An angle is in the published frame if branches with estimated currents lead to a bus with a published one.
void disclose_angles(BaseCase& base) {
  const power_flow::Circuit& circuit = base.circuit;
  const auto has_voltage = [&](Index conductor) { return std::norm(base.state.voltages[conductor]) > 0; };
  DisjointSets sets(circuit.get_conductor_count());
  power_flow::visit_linear_elements(circuit, [&](grid::ElementLocation element) {
    const power_flow::ElementRange& range = circuit.get_range(element);
    std::optional<Index> first_conductor;
    for (Index port = range.first_port; port < range.first_port + range.port_count; ++port) {
      const Index conductor = circuit.ports[port].conductors[0];
      if (!circuit.ports[port].is_closed || conductor == power_flow::kGroundIndex || !has_voltage(conductor) ||
          std::isnan(base.state.currents[port].real())) {
        continue;
      }
      first_conductor = first_conductor.value_or(conductor);
      sets.merge_sets(*first_conductor, conductor);
    }
  });
  for (const auto [from, to] : circuit.ties) {
    const Index first = circuit.ports[from].conductors[0];
    const Index second = circuit.ports[to].conductors[0];
    if (std::max(first, second) != power_flow::kGroundIndex && has_voltage(first) && has_voltage(second)) {
      sets.merge_sets(first, second);
    }
  }
  std::vector<bool> has_frame(circuit.get_conductor_count());
  for (Index conductor = 0; conductor < has_frame.size(); ++conductor) {
    if (has_voltage(conductor) && !base.state.hides_angle[conductor]) has_frame[sets.find_root(conductor)] = true;
  }
  for (Index conductor = 0; conductor < has_frame.size(); ++conductor) {
    if (has_frame[sets.find_root(conductor)]) base.state.hides_angle[conductor] = false;
  }
}

// An estimate omits the voltages and currents of backfed conductors, but the power flow of a study has them. So they
// come from the model, like those of any bus without an estimate.
void clear_backfed_phasors(BaseCase& base) {
  const auto is_backfed = [&](Index conductor) { return base.state.backfed_magnitudes.contains(conductor); };
  for (const auto& [conductor, magnitude] : base.state.backfed_magnitudes) {
    base.state.voltages[conductor] = kUnknownPhasor;
  }
  for (Index index = 0; index < base.circuit.ports.size(); ++index) {
    const power_flow::Port& port = base.circuit.ports[index];
    if (port.is_closed && std::ranges::any_of(port.conductors, is_backfed)) base.state.currents[index] = kUnknownPhasor;
  }
  // The open end of a branch is a conductor that no plan has. Fixed at 0, it would ground the other end.
  power_flow::visit_linear_elements(base.circuit, [&](grid::ElementLocation element) {
    const std::span<const power_flow::Port> ports = base.circuit.get_ports(base.circuit.get_range(element));
    const auto is_fed = [&](const power_flow::Port& port) { return std::ranges::any_of(port.conductors, is_backfed); };
    if (std::ranges::none_of(ports, is_fed)) return;
    for (const power_flow::Port& port : ports) {
      for (const Index conductor : port.conductors) {
        if (!port.is_closed && conductor != power_flow::kGroundIndex && conductor >= base.is_neutral.size()) {
          base.state.voltages[conductor] = kUnknownPhasor;
        }
      }
    }
  });
}

// Returns the estimated tap positions minus the reported ones, by ID.
std::map<Id, int> list_tap_offsets(std::span<const EstimatedZone> zones) {
  std::map<Id, int> offsets;
  for (const EstimatedZone& zone : zones) {
    for (const grid::PlanBranch& branch : zone.plan.branches) {
      if (branch.correction && branch.correction->tap_offset != 0)
        offsets[branch.id] = int{branch.correction->tap_offset};
    }
  }
  // These include the offset of a calibration.
  for (const EstimatedZone& zone : zones) {
    for (const estimation::RejectedState& state : zone.result.rejected_states) {
      if (state.attribute != estimation::StateAttribute::kTapPosition) continue;
      offsets[state.element_id] = static_cast<int>(std::lround(state.estimated_offset));
    }
  }
  return offsets;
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
  if (zone.result.suspicion) base.suspicions[zone.plan.id] = *zone.result.suspicion;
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

void apply_tap_offsets(std::span<const EstimatedZone> zones, const grid::ElementIndex& index, BaseCase& base) {
  grid::TopologyChange change;
  for (const auto& entry : list_tap_offsets(zones)) {
    const grid::ElementLocation location = index.get_element(entry.first);
    grid::visit_element(base.network, location, [&](const auto& element) {
      if constexpr (requires { element.tap_pos; }) {
        const auto [lowest, highest] = grid::get_tap_range(element);
        const int reported = std::clamp(element.tap_pos.value_or(element.tap_nom), lowest, highest);
        const int estimated = std::clamp(reported + entry.second, lowest, highest);
        if (estimated == reported) return;
        change.push_back({.id = element.id, .component = location.component, .tap_pos = estimated});
        base.tap_offsets[element.id] = estimated - reported;
      }
    });
  }
  grid::apply_topology_change(change, index, base.network);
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
    const estimation::ZoneResult result = disclose_flows(zone.result);
    zone.plan.couplings ? phases.add_currents(zone.plan, result)
                        : add_currents({zone.plan, result, zone.readings}, index, base);
    add_descriptions(zone, index, base);
  }
  clear_backfed_phasors(base);
  disclose_angles(base);
  // A plan has one pin per winding at a star point, but the circuit only one port, for their sum.
  for (Index port = 0; port < circuit.ports.size(); ++port) {
    if (circuit.ports[port].terminal == grid::kStarTerminal) base.state.currents[port] = 0;
  }
  base.buses.resize(phase_conductor_count);
}

}  // namespace gridse::study
