#include "study/study.h"

#include <fmt/format.h>

#include <ranges>

#include "estimation/error_model/constants.h"
#include "power_flow/complex_math.h"
#include "power_flow/flows.h"
#include "results/bus_values.h"
#include "results/status_names.h"
#include "study/model_errors.h"
#include "study/source_frames.h"

namespace gridse::study {
namespace {

using estimation::BusEstimate;
using estimation::BusStatus;
using grid::Component;
using power_flow::Circuit;

// The currents at a bus without an estimate come from specified powers. A change elsewhere depends only on their sum,
// which is estimated.
void check_element(const BaseCase& base, const grid::ElementIndex& index, grid::ElementLocation location,
                   std::vector<std::string>& assumptions) {
  grid::visit_element(base.network, location, [&](const auto& element) {
    const std::string name = fmt::format("{} {}", grid::get_component_name(location.component), element.id);
    for (const Id node : grid::list_terminal_nodes(element)) {
      const Index first_conductor = index.get_element(node).index * base.circuit.phase_count;
      bool lacks_angle = false;
      for (Index conductor = first_conductor; conductor < first_conductor + base.circuit.phase_count; ++conductor) {
        if (!base.circuit.is_energized[conductor]) continue;
        if (!results::has_magnitude(base.buses[conductor])) {
          throw StudyError(fmt::format("{}: the estimate has no voltage for its bus {}{}", name, node,
                                       base.buses[conductor].reason == estimation::StatusReason::kDiverged
                                           ? " that a power flow reproduces"
                                           : ""));
        }
        lacks_angle = lacks_angle || base.state.hides_angle[conductor];
      }
      if (lacks_angle) {
        assumptions.push_back(
            fmt::format("The estimate has no angle for bus {} of {}, so that comes from the model. The "
                        "flow around a loop through that bus depends on it.",
                        node, name));
      }
    }
  });
}

// Adds the powers that `from` supplies and `to` does not.
LoadTotal sum_unsupplied_loads(const grid::Network& network, const Circuit& from, const Circuit& to,
                               const power_flow::CircuitState& state) {
  LoadTotal total;
  for (const Component component : {Component::kSymLoad, Component::kAsymLoad}) {
    for (const power_flow::ElementRange& range : from.elements[static_cast<std::size_t>(component)]) {
      bool is_affected = false;
      for (Index leg = range.first_value; leg < range.first_value + range.port_count; ++leg) {
        if (!from.loads[leg].is_supplied || to.loads[leg].is_supplied) continue;
        const Index port = from.loads[leg].port;
        total.power += power_flow::compute_voltage(from.ports[port].conductors, state.voltages) *
                       std::conj(state.currents[port]) * from.get_base_power();
        is_affected = true;
      }
      total.load_count += is_affected ? 1 : 0;
    }
  }
  for (Index node = 0; node < network.nodes.size(); ++node) {
    bool is_affected = false;
    for (Index conductor = node * from.phase_count; conductor < (node + 1) * from.phase_count; ++conductor) {
      is_affected = is_affected || (from.is_energized[conductor] && !to.is_energized[conductor]);
    }
    total.bus_count += is_affected ? 1 : 0;
  }
  return total;
}

void require_powers(const grid::Network& network, const Circuit& circuit, std::span<const Complex> powers) {
  grid::visit_equipment(network, [&](Component component, const auto& elements) {
    for (Index index = 0; power_flow::is_load_or_generator(component) && index < elements.size(); ++index) {
      const power_flow::ElementRange& range = circuit.get_range({component, index});
      for (Index leg = range.first_value; leg < range.first_value + range.port_count; ++leg) {
        if (!circuit.loads[leg].is_supplied || std::isfinite(std::norm(powers[leg]))) continue;
        throw StudyError(
            fmt::format("{} {} would be supplied, but has no finite power; set its p_specified in the update",
                        grid::get_component_name(component), elements[index].id));
      }
    }
  });
}

// Adds one sentence for each kind of power that the change depends on and the readings do not determine.
void add_power_assumptions(const BaseCase& base, const Update& update, const Circuit& circuit,
                           std::vector<std::string>& assumptions) {
  std::vector<bool> has_new_power(circuit.loads.size());
  for (const PowerChange& change : update.powers) has_new_power[circuit.get_range(change.element).first_value] = true;
  const auto add_assumption = [&](std::initializer_list<Component> components, std::string_view text,
                                  const auto& is_affected) {
    std::size_t count = 0;
    for (const Component component : components) {
      for (const power_flow::ElementRange& range : circuit.elements[static_cast<std::size_t>(component)]) {
        const auto legs = std::views::iota(range.first_value, range.first_value + range.port_count);
        count += std::ranges::any_of(legs, [&](Index leg) { return is_affected(range, leg); }) ? 1 : 0;
      }
    }
    if (count > 0) assumptions.push_back(fmt::format("{} {}", count, text));
  };
  const auto is_restored = [&](const power_flow::ElementRange& /*range*/, Index leg) {
    return circuit.loads[leg].is_supplied && !base.circuit.loads[leg].is_supplied;
  };
  const auto is_lost = [&](Index leg) {
    return base.circuit.loads[leg].is_supplied && !circuit.loads[leg].is_supplied;
  };
  add_assumption({Component::kSymLoad, Component::kAsymLoad},
                 "restored loads have no estimate, and take their specified powers.", is_restored);
  add_assumption({Component::kSymGenerator, Component::kAsymGenerator},
                 "restored generators have no estimate, and take their specified powers.", is_restored);
  add_assumption({Component::kSymLoad, Component::kAsymLoad},
                 "disconnected loads have no estimate, and count with their specified powers.",
                 [&](const power_flow::ElementRange& /*range*/, Index leg) {
                   return is_lost(leg) && !base.priors.powers[leg].has_estimate;
                 });
  add_assumption({Component::kSymLoad, Component::kAsymLoad, Component::kSymGenerator, Component::kAsymGenerator},
                 "affected loads or generators share a bus with others that have no reading, so their priors divide "
                 "its power.",
                 [&](const power_flow::ElementRange& range, Index leg) {
                   const BusSharing sharing = base.priors.powers[leg].sharing;
                   const bool is_changed =
                       has_new_power[range.first_value] || is_switched(base.circuit, circuit, range);
                   return is_changed ? sharing != BusSharing::kNone : is_lost(leg) && sharing == BusSharing::kOtherKind;
                 });
}

// Returns the suspect zones that have a changed element, or a voltage that the change moves.
std::set<Id> list_affected_suspect_zones(const BaseCase& base, const grid::ElementIndex& index, const Update& update,
                                         const StudyResult& result) {
  constexpr double kMinChangePu = 0.001;
  std::set<Id> zone_ids;
  const auto add_node = [&](Index node) {
    if (base.suspicions.contains(base.zone_ids[node])) zone_ids.insert(base.zone_ids[node]);
  };
  const auto add_terminals = [&](const auto& element) {
    for (const Id node : grid::list_terminal_nodes(element)) add_node(index.get_element(node).index);
  };
  for (const grid::ElementChange& change : update.change) {
    grid::visit_element(base.network, index.get_element(change.id), add_terminals);
  }
  for (const PowerChange& change : update.powers) grid::visit_element(base.network, change.element, add_terminals);
  for (Index conductor = 0; conductor < base.buses.size(); ++conductor) {
    if (std::abs(power_flow::compute_magnitude(result.state.voltages[conductor]) -
                 power_flow::compute_magnitude(base.state.voltages[conductor])) > kMinChangePu) {
      add_node(conductor / base.circuit.phase_count);
    }
  }
  return zone_ids;
}

std::string describe_suspect_zones(const BaseCase& base, const std::set<Id>& zone_ids) {
  constexpr std::size_t kListedZoneCount = 3;
  std::vector<std::string> zones;
  for (const Id id : zone_ids | std::views::take(kListedZoneCount)) {
    const auto& [reason, element_id] = base.suspicions.at(id);
    zones.push_back(fmt::format("zone {} ({}{})", id, results::get_reason_name(reason),
                                element_id ? fmt::format(" of element {}", *element_id) : ""));
  }
  if (zone_ids.size() > zones.size()) zones.push_back(fmt::format("and {} more", zone_ids.size() - zones.size()));
  return fmt::format(
      "The change affects suspect zones: {}. The study assumes their reported states and estimated values, so it may "
      "be wrong beyond its error bars.",
      fmt::join(zones, ", "));
}

BusEstimate describe_bus(BusEstimate bus, bool was_energized, bool is_energized, Complex voltage, double sigma) {
  // As in an estimate, a backfed conductor has no value.
  if (!is_energized && power_flow::compute_magnitude(voltage) >= estimation::kDeadVoltage)
    return {.status = BusStatus::kUnobservable, .reason = estimation::StatusReason::kUnderdetermined};
  if (!is_energized) return {.status = BusStatus::kDeenergized};
  if (!was_energized) bus = {.status = BusStatus::kInferred};
  if (results::has_magnitude(bus)) {
    bus.u_pu = power_flow::compute_magnitude(voltage);
    bus.u_angle = std::arg(voltage);
    bus.u_sigma_pu = sigma;
  }
  return bus;
}

}  // namespace

StudyResult run_study(const BaseCase& base, const grid::ElementIndex& index, const Update& update) {
  StudyResult result{.network = base.network};
  for (const grid::ElementChange& element : update.change) {
    check_element(base, index, index.get_element(element.id), result.assumptions);
    if (const auto offset = base.tap_offsets.find(element.id); element.tap_pos && offset != base.tap_offsets.end()) {
      result.assumptions.push_back(
          fmt::format("The estimated tap position of transformer {} differs from the reported one by {:+}. The study "
                      "takes tap_pos {} as its actual position.",
                      element.id, offset->second, *element.tap_pos));
    }
    if (element.tap_pos && base.priors.tap_sigmas.contains(element.id)) {
      result.assumptions.push_back(
          fmt::format("The readings put the present tap position of transformer {} in doubt. The study assumes it, and "
                      "its error bars cover another.",
                      element.id));
    }
  }
  grid::apply_topology_change(update.change, index, result.network);
  Circuit circuit = power_flow::build_circuit(result.network, index);
  power_flow::Inputs inputs = base.inputs;
  for (const PowerChange& change : update.powers) {
    check_element(base, index, change.element, result.assumptions);
    apply_power_change(change, circuit, inputs.powers);
  }
  require_powers(result.network, circuit, inputs.powers);
  std::ranges::move(set_source_voltages(base, circuit), std::back_inserter(result.assumptions));
  add_model_errors(base, circuit);
  // A backfed load is an impedance, which the solver derives from its specified power.
  for (Index leg = 0; leg < circuit.loads.size(); ++leg) {
    if (!circuit.loads[leg].is_supplied) circuit.loads[leg].specified_power = inputs.powers[leg];
  }

  const power_flow::Solver solver(std::move(circuit));
  std::optional<std::vector<Complex>> voltages = solver.find_voltages(inputs, kMaxIterationCount);
  if (!voltages) {
    throw StudyError(
        fmt::format("the power flow does not converge in {} iterations; the changed network probably "
                    "cannot supply its load",
                    kMaxIterationCount));
  }
  result.circuit = solver.get_circuit();
  result.state.currents = power_flow::compute_port_currents(solver, inputs, *voltages);
  result.state.voltages = *std::move(voltages);
  result.error_bars = compute_error_bars(base, update, solver, result.state);
  for (Index conductor = 0; conductor < base.buses.size(); ++conductor) {
    result.buses.push_back(describe_bus(base.buses[conductor], base.circuit.is_energized[conductor],
                                        result.circuit.is_energized[conductor], result.state.voltages[conductor],
                                        result.error_bars.voltage_sigmas[conductor]));
  }
  result.lost_load = sum_unsupplied_loads(base.network, base.circuit, result.circuit, base.state);
  result.restored_load = sum_unsupplied_loads(base.network, result.circuit, base.circuit, result.state);
  add_power_assumptions(base, update, result.circuit, result.assumptions);
  if (const std::set<Id> zone_ids = list_affected_suspect_zones(base, index, update, result); !zone_ids.empty()) {
    result.assumptions.push_back(describe_suspect_zones(base, zone_ids));
  }
  if (base.diverged_node_count > 0) {
    result.assumptions.push_back(
        fmt::format("{} buses have no value, because a power flow with constant powers does not reproduce their "
                    "estimate, as in a deep sag or with generators that hold their voltage.",
                    base.diverged_node_count));
  }
  return result;
}

}  // namespace gridse::study
