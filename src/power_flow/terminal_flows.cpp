#include "power_flow/terminal_flows.h"

#include "grid/planning/branch_model.h"
#include "power_flow/complex_math.h"

namespace gridse::power_flow {
namespace {

// Unlike std::max, it returns NaN if either is.
double select_larger(double first, double second) { return std::isnan(second) ? second : std::max(first, second); }

// `sign` is 1 for the direction into the element.
TerminalFlow sum_ports(const Circuit& circuit, const CircuitState& state, const ElementRange& range,
                       std::size_t terminal, double base_current, double sign) {
  TerminalFlow flow;
  for (Index index = range.first_port; index < range.first_port + range.port_count; ++index) {
    const Port& port = circuit.ports[index];
    if (port.terminal != terminal) continue;
    const Complex current = port.is_closed ? sign * state.currents[index] : 0;
    const Complex power =
        compute_voltage(port.conductors, state.voltages) * std::conj(current) * circuit.get_base_power();
    flow.total_power += power;
    flow.largest_current = select_larger(flow.largest_current, compute_magnitude(current) * base_current);
    flow.is_energized = flow.is_energized || (port.is_closed && port.conductors[0] != kGroundIndex &&
                                              circuit.is_energized[port.conductors[0]]);
    if (port.phase >= grid::kPhaseCount) continue;
    flow.powers[port.phase] = flow.powers[port.phase].value_or(0) + power;
    flow.currents[port.phase] = flow.currents[port.phase].value_or(0) + (current * base_current);
  }
  return flow;
}

// PGM adds the apparent powers of the phases. That would overstate the load of a coil between two phases.
double compute_apparent_power(const grid::Network& network, Id id, const TerminalFlow& flow) {
  if (network.wirings.find_wiring(id) != nullptr) return compute_magnitude(flow.total_power);
  double sum = 0;
  for (const std::optional<Complex>& power : flow.powers) sum += compute_magnitude(power.value_or(0));
  return sum;
}

template <typename Element>
double compute_loading(const grid::Network& network, const Element& element, [[maybe_unused]] std::size_t terminal,
                       const TerminalFlow& flow) {
  if constexpr (requires { element.sides; }) {
    return compute_apparent_power(network, element.id, flow) / element.sides[terminal].sn;
  } else if constexpr (requires { element.i_n; }) {
    return flow.largest_current / element.i_n.value_or(NAN);
  } else if constexpr (requires { element.sn; }) {
    const double rating = std::optional<double>(element.sn).value_or(0);
    return rating > 0 ? compute_apparent_power(network, element.id, flow) / rating : 0;
  } else {
    return 0;
  }
}

}  // namespace

TerminalFlows compute_terminal_flows(const grid::Network& network, const grid::ElementIndex& index,
                                     const Circuit& circuit, const CircuitState& state,
                                     grid::ElementLocation location) {
  using enum grid::Component;
  const bool is_producer =
      location.component == kSource || location.component == kSymGenerator || location.component == kAsymGenerator;
  TerminalFlows flows;
  grid::visit_element(network, location, [&](const auto& element) {
    for (const Id node : grid::list_terminal_nodes(element)) {
      const double base_current = grid::compute_base_current(network.nodes[index.get_element(node).index].u_rated);
      const std::size_t terminal = flows.size();
      flows.push_back(
          sum_ports(circuit, state, circuit.get_range(location), terminal, base_current, is_producer ? -1 : 1));
      flows.back().loading = compute_loading(network, element, terminal, flows.back());
    }
  });
  return flows;
}

double find_largest_loading(const TerminalFlows& flows) {
  double loading = 0;
  for (const TerminalFlow& flow : flows) loading = select_larger(loading, flow.loading);
  return loading;
}

}  // namespace gridse::power_flow
