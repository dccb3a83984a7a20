#pragma once

// A network in one switching state as a circuit of conductors, in per unit. A balanced node is one conductor.

#include <limits>
#include <span>

#include "grid/wiring.h"
#include "power_flow/supply_tracer.h"

namespace gridse::power_flow {

// The conductor index of ground.
inline constexpr Index kGroundIndex = std::numeric_limits<Index>::max();

// Its current flows into an element at the first conductor, and returns at the second.
struct Port {
  std::array<Index, 2> conductors{kGroundIndex, kGroundIndex};
  std::uint8_t terminal = 0;
  // The index of its values in a per-phase attribute. That of a neutral or a further conductor is 3 or more.
  std::uint8_t phase = 0;
  bool is_closed = true;
};

// The currents of a linear element's ports are a matrix times their voltages. A link, a load and a generator have no
// matrix. A disconnected appliance has its ports at ground.
struct ElementRange {
  Index first_port = 0;
  Index port_count = 0;
  // Index into Circuit::admittances, Circuit::loads or Circuit::ties, by the component.
  Index first_value = 0;
};

// One leg of a load or a generator.
struct Load {
  Index port = 0;
  grid::LoadType type = grid::LoadType::kConstantPower;
  bool is_generator = false;
  // Whether a source reaches its conductors. If not, a load is an impedance, and a generator is off.
  bool is_supplied = false;
  double rated_voltage = 1;
  Complex specified_power;  // in VA, in the appliance's own direction; NaN if the network has none
};

struct Circuit {
  // 1 or 3. Conductor `node * phase_count + phase` belongs to that node, whether it exists or not. Neutrals, star
  // points and the open ends of branches follow.
  Index phase_count = 1;
  // By conductor.
  std::vector<bool> is_present;
  std::vector<bool> is_energized;
  SupplyTracer tracer;  // from which that follows
  // By node index and number: the conductors of nodes other than the phases.
  std::map<std::pair<Index, grid::Conductor>, Index> further_conductors;
  // The voltages of these are inputs of the power flow.
  std::vector<Index> fixed_conductors;

  std::vector<Port> ports;
  std::array<std::vector<ElementRange>, grid::kComponentCount> elements;
  std::vector<Complex> admittances;  // each matrix by rows
  // In the order of sym_loads, asym_loads, sym_generators and asym_generators.
  std::vector<Load> loads;
  // The two ports of each wire of a link.
  std::vector<std::array<Index, 2>> ties;
  // By source: the voltage behind its admittance, for each port.
  std::vector<std::array<Complex, grid::kPhaseCount>> source_voltages;

  [[nodiscard]] Index get_conductor_count() const { return is_present.size(); }
  // Returns kGroundIndex for ground, and for a further conductor that the node lacks.
  [[nodiscard]] Index find_conductor(Index node, grid::Conductor conductor) const;
  [[nodiscard]] double get_base_power() const { return kBasePower / phase_count; }
  [[nodiscard]] const ElementRange& get_range(grid::ElementLocation element) const {
    return elements[static_cast<std::size_t>(element.component)][element.index];
  }
  [[nodiscard]] std::span<const Port> get_ports(const ElementRange& range) const {
    return std::span(ports).subspan(range.first_port, range.port_count);
  }
  [[nodiscard]] Complex get_admittance(const ElementRange& range, Index row, Index column) const {
    return admittances[range.first_value + (row * range.port_count) + column];
  }
};

constexpr bool is_load_or_generator(grid::Component component) {
  return component >= grid::Component::kSymLoad && component <= grid::Component::kAsymGenerator;
}

constexpr bool has_matrix(grid::Component component) {
  return component != grid::Component::kLink && !is_load_or_generator(component);
}

inline Complex compute_voltage(const std::array<Index, 2>& conductors, std::span<const Complex> voltages) {
  const Complex first = conductors[0] == kGroundIndex ? 0 : voltages[conductors[0]];
  return conductors[1] == kGroundIndex ? first : first - voltages[conductors[1]];
}

// The circuit is per phase if network.is_three_phase. The phases of `fixed_nodes`, which are node indices, supply it
// like sources. Throws an InputError that names an element with missing or singular parameters.
Circuit build_circuit(const grid::Network& network, const grid::ElementIndex& index,
                      std::span<const Index> fixed_nodes = {});

}  // namespace gridse::power_flow
