#include "power_flow/flows.h"

#include "power_flow/complex_math.h"

namespace gridse::power_flow {

void add_tie_currents(const Circuit& circuit, std::vector<Complex>& currents) {
  if (circuit.ties.empty()) return;
  const Index ground = circuit.get_conductor_count();
  const auto get_vertex = [&](Index port, Index end) { return std::min(circuit.ports[port].conductors[end], ground); };
  std::vector<Complex> injections(ground + 1);
  for (Index port = 0; port < circuit.ports.size(); ++port) {
    injections[get_vertex(port, 0)] -= currents[port];
    injections[get_vertex(port, 1)] += currents[port];
  }
  std::vector<std::array<Index, 2>> edges;
  edges.reserve(circuit.ties.size());
  for (const auto [from, to] : circuit.ties) edges.push_back({get_vertex(from, 0), get_vertex(to, 0)});
  SparseLu laplacian(ground + 1, edges);
  for (const auto [from, to] : edges) {
    laplacian.add_to_entry(from, from, 1);
    laplacian.add_to_entry(to, to, 1);
    laplacian.add_to_entry(from, to, -1);
    laplacian.add_to_entry(to, from, -1);
  }
  laplacian.factorize_matrix();
  const std::vector<Complex> potentials = laplacian.solve_system(injections);
  for (const auto [from, to] : circuit.ties) {
    currents[from] = potentials[get_vertex(from, 0)] - potentials[get_vertex(to, 0)];
    currents[to] = -currents[from];
  }
}

std::vector<Complex> compute_port_currents(const Solver& solver, const Inputs& inputs,
                                           std::span<const Complex> voltages) {
  const Circuit& circuit = solver.get_circuit();
  std::vector<Complex> currents(circuit.ports.size());
  visit_linear_elements(circuit, [&](grid::ElementLocation element) {
    const ElementRange& range = circuit.get_range(element);
    for (Index row = 0; row < range.port_count; ++row) {
      currents[range.first_port + row] = solver.compute_current(element, row, 1, voltages);
    }
  });
  for (Index index = 0; index < circuit.loads.size(); ++index) {
    const Index port = circuit.loads[index].port;
    const Complex voltage = compute_voltage(circuit.ports[port].conductors, voltages);
    const Complex power = solver.compute_consumed_power(index, inputs.powers[index], voltage);
    currents[port] = convert_to_current(power / circuit.get_base_power(), voltage);
  }
  add_tie_currents(circuit, currents);
  return currents;
}

}  // namespace gridse::power_flow
