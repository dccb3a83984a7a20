#include "conductors/conductor_network.h"

#include "power_flow/solver.h"

namespace gridse::conductors {
namespace {

using Conductor = ConductorNetwork::Conductor;

// Capacitors and regulators would raise the voltages of a long feeder by a third. Other shunts may ground a winding.
std::vector<Complex> compute_no_load_voltages(grid::Network network, const grid::ElementIndex& index) {
  for (grid::Transformer& transformer : network.transformers) transformer.tap_pos.reset();
  for (grid::ThreeWindingTransformer& transformer : network.three_winding_transformers) transformer.tap_pos.reset();
  for (grid::Shunt& shunt : network.shunts) {
    const std::vector<Complex>& admittance = grid::get_wiring(network, shunt.id, 1).admittance;
    shunt.status = shunt.status && (admittance.empty() ? shunt.b1 : admittance[0].imag()) <= 0;
  }
  power_flow::Circuit circuit = power_flow::build_circuit(network, index);
  const power_flow::Inputs inputs{std::vector<Complex>(circuit.loads.size())};
  for (power_flow::Load& load : circuit.loads) load.specified_power = 0;
  return power_flow::Solver(std::move(circuit)).compute_first_step(inputs)[0];
}

// The loads are impedances, so that any specified powers have a solution.
std::vector<Complex> compute_loaded_voltages(const power_flow::Circuit& circuit) {
  return power_flow::Solver(circuit).compute_first_step({std::vector<Complex>(circuit.loads.size())})[0];
}

// A neutral has a supply exactly if its node has one: it may continue into a de-energized section, and no source
// reaches the star point of a load. A node without any phase, such as that of a grounding reactor, keeps its own.
void classify_neutrals(const std::vector<bool>& is_connected, std::vector<Conductor>& conductors) {
  bool has_live_phase = false;
  bool has_dead_phase = false;
  for (Conductor& conductor : conductors) {
    auto& [number, is_neutral, voltage, angle] = conductor.description;
    is_neutral = conductor.is_energized ? std::abs(voltage) < kNeutralVoltageLimit : number > grid::kPhaseCount;
    has_live_phase |= !is_neutral && conductor.is_energized;
    has_dead_phase |= !is_neutral && !conductor.is_energized && is_connected[conductor.index];
  }
  for (Conductor& conductor : conductors) {
    if (conductor.description.is_neutral && (has_live_phase || has_dead_phase)) conductor.is_energized = has_live_phase;
  }
}

}  // namespace

ConductorNetwork::ConductorNetwork(const grid::Network& network)
    : network_(&network), index_(network), circuit_(power_flow::build_circuit(network, index_)) {
  const std::vector<Complex> voltages = compute_no_load_voltages(network, index_);
  const std::vector<Complex> loaded_voltages = compute_loaded_voltages(circuit_);
  const auto add_conductor = [&](Id id, std::size_t number, Index index) {
    conductors_[id].push_back({index,
                               circuit_.is_energized[index],
                               {.number = static_cast<grid::Conductor>(number),
                                .no_load_voltage = voltages[index],
                                .load_angle = std::arg(loaded_voltages[index] * std::conj(voltages[index]))}});
  };
  for (Index index = 0; index < grid::kPhaseCount * network.nodes.size(); ++index) {
    if (circuit_.is_present[index])
      add_conductor(network.nodes[index / grid::kPhaseCount].id, 1 + (index % grid::kPhaseCount), index);
  }
  for (const auto& [key, index] : circuit_.further_conductors)
    add_conductor(network.nodes[key.first].id, key.second, index);
  for (const grid::ThreeWindingTransformer& transformer : network.three_winding_transformers) {
    for (const power_flow::Port& port : circuit_.get_ports(circuit_.get_range(index_.get_element(transformer.id)))) {
      if (port.terminal == grid::kStarTerminal) add_conductor(transformer.id, port.phase + 1U, port.conductors[0]);
    }
  }
  std::vector<bool> is_connected(circuit_.get_conductor_count());
  for (const power_flow::Port& port : circuit_.ports) {
    if (port.conductors[0] != power_flow::kGroundIndex) is_connected[port.conductors[0]] = true;
  }
  for (auto& [id, conductors] : conductors_) classify_neutrals(is_connected, conductors);
}

const Conductor* ConductorNetwork::find_conductor(Id id, grid::Conductor number) const {
  const std::span conductors = get_conductors(id);
  const auto match =
      std::ranges::find(conductors, number, [](const Conductor& entry) { return entry.description.number; });
  return match == conductors.end() ? nullptr : &*match;
}

Index ConductorNetwork::get_port(Id element_id, grid::Pin pin) const {
  const auto ports = circuit_.get_ports(circuit_.get_range(index_.get_element(element_id)));
  const auto match = std::ranges::find_if(ports, [&](const power_flow::Port& port) {
    return port.terminal == pin.terminal && port.phase + 1 == pin.conductor;
  });
  return &*match - circuit_.ports.data();
}

}  // namespace gridse::conductors
