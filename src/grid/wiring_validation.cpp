#include "grid/wiring_validation.h"

#include <fmt/format.h>

#include <algorithm>
#include <bitset>

#include "grid/wiring.h"

namespace gridse::grid {
namespace {

using enum Component;
// A description of what is wrong, or nothing.
using Problem = std::optional<std::string>;

bool is_any_of(Component component, std::initializer_list<Component> components) {
  return std::ranges::count(components, component) > 0;
}

bool is_line(Component component) { return is_any_of(component, {kLine, kAsymLine, kLink}); }
bool is_transformer(Component component) { return is_any_of(component, {kTransformer, kThreeWindingTransformer}); }
bool has_specified_value(Component component) {
  return is_any_of(component, {kSource, kSymLoad, kAsymLoad, kSymGenerator, kAsymGenerator});
}

std::size_t get_terminal_count(Component component) {
  if (component == kThreeWindingTransformer) {
    return 3;
  }
  return is_line(component) || is_any_of(component, {kGenericBranch, kTransformer}) ? 2 : 1;
}

Problem check_shape(Component component, const Wiring& wiring) {
  const std::size_t terminal_count = get_terminal_count(component);
  if (wiring.terminals.size() != terminal_count || std::ranges::count(wiring.terminals, std::vector<Leg>()) > 0) {
    return fmt::format("terminals: expected {} arrays, each with at least one leg", terminal_count);
  }
  std::size_t leg_count = 0;
  for (const std::vector<Leg>& legs : wiring.terminals) {
    leg_count += legs.size();
    if (legs.size() > kMaxConductor) {
      return fmt::format("terminals: expected at most {} legs at a terminal, got {}", kMaxConductor, legs.size());
    }
    if (component != kGenericBranch && legs.size() != wiring.terminals.front().size()) {
      return "terminals: expected the same number of legs at each terminal";
    }
  }
  if (!wiring.open_conductors.empty() && (terminal_count == 1 || wiring.open_conductors.size() != terminal_count)) {
    return "open: expected one array for each terminal of a branch";
  }
  if (!wiring.admittance.empty() && !is_any_of(component, {kGenericBranch, kShunt, kSource})) {
    return "admittance: only a generic_branch, a shunt or a source can have it";
  }
  if ((component == kGenericBranch || !wiring.admittance.empty()) &&
      wiring.admittance.size() != leg_count * leg_count) {
    return fmt::format("admittance: expected {} entries for {} legs, got {}", leg_count * leg_count, leg_count,
                       wiring.admittance.size());
  }
  if (wiring.u_rated && !has_specified_value(component)) {
    return "u_rated: only a source, a load or a generator can have it";
  }
  return wiring.stray && !is_transformer(component) ? Problem("stray: only a transformer can have it") : std::nullopt;
}

Problem check_legs(Component component, const Wiring& wiring) {
  const bool needs_wires =
      is_line(component) || (is_sensor(component) && get_quantity(component) != Quantity::kVoltage);
  for (const std::vector<Leg>& legs : wiring.terminals) {
    for (const Leg leg : legs) {
      if (needs_wires && leg.second != kGround) {
        return fmt::format("terminals: expected single conductors, got [{}, {}]", leg.first, leg.second);
      }
      if (leg.first == leg.second && !is_line(component)) {
        return fmt::format("terminals: expected a leg between two conductors, got {} twice", leg.first);
      }
    }
  }
  if (!has_specified_value(component) && !is_sensor(component) && !is_any_of(component, {kLine, kAsymLine})) {
    return std::nullopt;
  }
  // The first conductor of a leg selects its per-phase values.
  const Conductor highest = component == kAsymLine ? kNeutralConductor : kPhaseCount;
  std::bitset<kMaxConductor + 1> is_used;
  for (const Leg leg : wiring.terminals.front()) {
    if (leg.first == kGround || leg.first > highest || is_used[leg.first]) {
      return fmt::format("terminals: expected legs that start at different conductors from 1 to {}, got {}", highest,
                         leg.first);
    }
    is_used.set(leg.first);
  }
  return std::nullopt;
}

Problem check_open_conductors(const Wiring& wiring) {
  for (std::size_t terminal = 0; terminal < wiring.open_conductors.size(); ++terminal) {
    for (const Conductor conductor : wiring.open_conductors[terminal]) {
      const auto has_conductor = [conductor](Leg leg) { return leg.first == conductor || leg.second == conductor; };
      if (conductor == kGround || std::ranges::none_of(wiring.terminals[terminal], has_conductor)) {
        return fmt::format("open: terminal {} has no conductor {}", terminal + 1, conductor);
      }
    }
  }
  return std::nullopt;
}

Problem check_parameters(const AsymLine& line, const Wiring& wiring) {
  std::bitset<kNeutralConductor> has_wire;
  for (std::size_t wire = 0; wire < has_wire.size(); ++wire) {
    has_wire[wire] = line.r[get_matrix_index(wire, wire)].has_value();
  }
  for (const Leg leg : wiring.terminals.front()) {
    has_wire.set(get_phase_index(leg));
  }
  constexpr std::string_view kWireNames = "abcn";
  for (std::size_t row = 0; row < has_wire.size(); ++row) {
    for (std::size_t column = 0; column <= row; ++column) {
      const std::size_t entry = get_matrix_index(row, column);
      if (has_wire[row] && has_wire[column] && (!line.r[entry] || !line.x[entry])) {
        return fmt::format("the wires need r_{0}{1} and x_{0}{1}", kWireNames[row], kWireNames[column]);
      }
    }
  }
  return std::nullopt;
}

Problem check_parameters(const AsymLoadOrGenerator& appliance, const Wiring& wiring) {
  for (std::size_t phase = 0; phase < kPhaseCount; ++phase) {
    const bool has_power =
        appliance.p_specified[phase].value_or(0) != 0 || appliance.q_specified[phase].value_or(0) != 0;
    if (has_power && std::ranges::count(wiring.terminals.front(), phase, get_phase_index) == 0) {
      return fmt::format("no leg starts at conductor {}, which has a specified power", phase + 1);
    }
  }
  return std::nullopt;
}

Problem check_wiring(const Network& network, ElementLocation location, const Wiring& wiring) {
  if (is_any_of(location.component, {kNode, kSymVoltageSensor, kSymPowerSensor, kSymCurrentSensor})) {
    return "a node or a symmetric sensor cannot have a wiring";
  }
  Problem problem = check_shape(location.component, wiring);
  problem = problem ? problem : check_legs(location.component, wiring);
  problem = problem ? problem : check_open_conductors(wiring);
  visit_element(network, location, [&](const auto& element) {
    if constexpr (requires { check_parameters(element, wiring); }) {
      problem = problem ? problem : check_parameters(element, wiring);
    }
  });
  return problem;
}

}  // namespace

void validate_wirings(const Network& network, const ElementIndex& index, ViolationList& violations) {
  if (!network.wirings.get_entries().empty() && !network.is_three_phase) {
    violations.add("gridse", "three_phase", "expected true, since a network with a wiring has no balanced meaning");
  }
  for (const auto& [id, wiring] : network.wirings.get_entries()) {
    const std::optional<ElementLocation> location = index.find_element(id);
    if (!location) {
      violations.add("gridse.wiring", "", fmt::format("element {} does not exist", id));
    } else if (Problem problem = check_wiring(network, *location, wiring)) {
      violations.add(location->component, id, "gridse.wiring", std::move(*problem));
    }
  }
}

}  // namespace gridse::grid
