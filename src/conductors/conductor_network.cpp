#include "conductors/conductor_network.h"

#include <ranges>

#include "common/disjoint_sets.h"
#include "conductors/backfeed.h"
#include "conductors/grounding.h"
#include "power_flow/solver.h"

namespace gridse::conductors {
namespace {

using Conductor = ConductorNetwork::Conductor;

// Calls visit(location, element, terminal, status) for each terminal of a branch or an appliance.
template <typename MaybeConstNetwork>
void visit_terminals(MaybeConstNetwork& network, const auto& visit) {
  grid::visit_equipment(network, [&](grid::Component component, auto& elements) {
    for (Index index = 0; index < elements.size(); ++index) {
      auto& element = elements[index];
      const grid::ElementLocation location{component, index};
      if constexpr (requires { element.sides; }) {
        for (std::uint8_t side = 0; side < 3; ++side) visit(location, element, side, element.sides[side].status);
      } else if constexpr (requires { element.from_node; }) {
        visit(location, element, 0, element.from_status);
        visit(location, element, 1, element.to_status);
      } else if constexpr (requires { element.node; }) {
        visit(location, element, 0, element.status);
      }
    }
  });
}

std::vector<bool> list_statuses(const grid::Network& network) {
  std::vector<bool> statuses;
  visit_terminals(network, [&](auto, const auto&, auto, bool status) { statuses.push_back(status); });
  return statuses;
}

void set_statuses(const std::vector<bool>& statuses, grid::Network& network) {
  auto next = statuses.begin();
  visit_terminals(network, [&](auto, const auto&, auto, bool& status) { status = *next++; });
}

// Capacitors and regulators would raise the voltages of a long feeder by a third. Other shunts may ground a winding.
// The conductors are those of the network's own circuit, because no appliance adds one.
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

double compute_leg_admittance(const power_flow::Circuit& circuit, grid::ElementLocation appliance, Index leg) {
  const power_flow::ElementRange& range = circuit.get_range(appliance);
  if (power_flow::has_matrix(appliance.component)) return std::abs(circuit.get_admittance(range, leg, leg));
  const power_flow::Load& load = circuit.loads[range.first_value + leg];
  const double power = std::abs(load.specified_power) / circuit.get_base_power();
  return std::isfinite(power) ? power / (load.rated_voltage * load.rated_voltage) : 0;
}

}  // namespace

ConductorNetwork::ConductorNetwork(grid::Network loaded)
    : network_(std::move(loaded)), index_(network_), statuses_(list_statuses(network_)) {
  set_statuses(std::vector<bool>(statuses_.size()), network_);
  circuit_ = power_flow::build_circuit(network_, index_);
  add_buses();
  add_contacts();
  add_paths();
  add_susceptances();
  circuit_.admittances = {};
  describe_conductors(statuses_);
  if (const std::vector<bool> statuses = supply_all_conductors(statuses_); statuses != statuses_)
    describe_conductors(statuses);
  set_statuses(statuses_, network_);
  update_conductors();
}

void ConductorNetwork::add_buses() {
  const auto add_conductor = [&](Id id, std::size_t number, Index circuit_index) {
    if (bus_indices_.try_emplace(id, buses_.size()).second)
      buses_.push_back({id, static_cast<Index>(descriptions_.size())});
    ++buses_.back().conductor_count;
    descriptions_.push_back({.number = static_cast<grid::Conductor>(number)});
    circuit_indices_.push_back(circuit_index);
  };
  auto further = circuit_.further_conductors.begin();
  for (Index node = 0; node < network_.nodes.size(); ++node) {
    for (grid::Conductor number = 1; number <= grid::kPhaseCount; ++number) {
      const Index index = circuit_.find_conductor(node, number);
      if (circuit_.is_present[index]) add_conductor(network_.nodes[node].id, number, index);
    }
    for (; further != circuit_.further_conductors.end() && further->first.first == node; ++further)
      add_conductor(network_.nodes[node].id, further->first.second, further->second);
  }
  for (const grid::ThreeWindingTransformer& transformer : network_.three_winding_transformers) {
    for (const power_flow::Port& port : circuit_.get_ports(circuit_.get_range(index_.get_element(transformer.id)))) {
      if (port.terminal == grid::kStarTerminal) add_conductor(transformer.id, port.phase + 1U, port.conductors[0]);
    }
  }
  conductors_.resize(descriptions_.size());
}

void ConductorNetwork::add_contacts() {
  Index status = 0;
  visit_terminals(
      std::as_const(network_), [&](grid::ElementLocation location, const auto& element, std::uint8_t terminal, bool) {
        const auto node_ids = grid::list_terminal_nodes(element);
        const grid::Wiring& wiring = grid::get_wiring(network_, element.id, node_ids.size());
        const auto add_contact = [&](grid::Conductor number, std::optional<Index> other) {
          if (number == grid::kGround) return;
          const Index conductor = circuit_.find_conductor(index_.get_element(node_ids[terminal]).index, number);
          contacts_.push_back(
              {element.id, bus_indices_.at(node_ids[terminal]), status, {conductor, other.value_or(conductor)}});
        };
        if (location.component == grid::Component::kSource) {
          for (const grid::Leg leg : wiring.terminals[0]) {
            for (const grid::Conductor number : {leg.first, leg.second})
              add_contact(number, circuit_.get_conductor_count());
          }
        } else if (node_ids.size() == 1) {
          for (const grid::Leg leg : wiring.terminals[0]) add_contact(leg.first, std::nullopt);
        } else {
          for (const power_flow::Port& port : circuit_.get_ports(circuit_.get_range(location))) {
            const auto number = static_cast<grid::Conductor>(port.phase + 1);
            if (port.terminal == terminal && !wiring.is_open(terminal, number)) add_contact(number, port.conductors[0]);
          }
        }
        ++status;
      });
}

void ConductorNetwork::add_paths() {
  Index status = 0;
  visit_terminals(
      std::as_const(network_), [&](grid::ElementLocation location, const auto& element, std::uint8_t terminal, bool) {
        if constexpr (requires { element.node; }) {
          const Index node = index_.get_element(element.node).index;
          for (Index index = 0; const grid::Leg leg : grid::get_wiring(network_, element.id, 1).terminals[0]) {
            paths_.push_back({status,
                              location.component,
                              {circuit_.find_conductor(node, leg.first), circuit_.find_conductor(node, leg.second)},
                              compute_leg_admittance(circuit_, location, index++)});
          }
        } else {
          for (const power_flow::Port& port : circuit_.get_ports(circuit_.get_range(location))) {
            if (port.terminal == terminal && static_cast<grid::Conductor>(port.phase + 1) == grid::kGround)
              paths_.push_back({status, location.component, {port.conductors[0], power_flow::kGroundIndex}});
          }
        }
        ++status;
      });
}

// The series admittances of a row cancel each other.
void ConductorNetwork::add_susceptances() {
  susceptances_.resize(circuit_.get_conductor_count());
  for (const grid::Component component : {grid::Component::kLine, grid::Component::kAsymLine}) {
    for (const power_flow::ElementRange& range : circuit_.elements[static_cast<std::size_t>(component)]) {
      for (Index row = 0; row < range.port_count; ++row) {
        double sum = 0;
        for (Index column = 0; column < range.port_count; ++column)
          sum += circuit_.get_admittance(range, row, column).imag();
        susceptances_[circuit_.get_ports(range)[row].conductors[0]] = static_cast<float>(std::max(sum, 0.0));
      }
    }
  }
}

ConductorNetwork::Wires ConductorNetwork::list_closed_wires(const std::vector<bool>& statuses) const {
  Wires wires;
  wires.reserve(contacts_.size());
  for (const Contact& contact : contacts_) {
    if (statuses[contact.status]) wires.push_back(contact.wire);
  }
  return wires;
}

std::vector<bool> ConductorNetwork::trace_supply(const std::vector<bool>& statuses) const {
  return circuit_.tracer.find_energized_conductors(circuit_.get_conductor_count(), list_closed_wires(statuses));
}

// A round closes one element for each de-energized section, because two might join supplies with different angles.
std::vector<bool> ConductorNetwork::supply_all_conductors(std::vector<bool> statuses) const {
  std::vector<std::span<const Contact>> elements;
  for (auto first = contacts_.begin(); first != contacts_.end(); first += std::ssize(elements.back())) {
    const auto is_other = [&](const Contact& contact) { return contact.element_id != first->element_id; };
    elements.emplace_back(first, std::find_if(first, contacts_.end(), is_other));
  }
  const auto is_closed = [&](const Contact& contact) { return statuses[contact.status]; };
  for (bool has_closed = true; std::exchange(has_closed, false);) {
    std::vector<bool> is_energized = trace_supply(statuses);
    is_energized.push_back(true);
    const auto is_dead = [&](const Contact& contact) { return !is_energized[contact.wire[0]]; };
    const auto has_supply = [&](const Contact& contact) { return !is_dead(contact) || is_energized[contact.wire[1]]; };
    DisjointSets sections(buses_.size());
    for (const std::span<const Contact> contacts : elements) {
      const auto dead = std::ranges::find_if(contacts, is_dead);
      if (dead == contacts.end() || !std::ranges::all_of(contacts, is_closed)) continue;
      for (const Contact& contact : contacts) sections.merge_sets(dead->bus, contact.bus);
    }
    std::vector<bool> is_claimed(buses_.size());
    for (const std::span<const Contact> contacts : elements) {
      const auto dead = std::ranges::find_if(contacts, is_dead);
      if (dead == contacts.end() || dead->wire[0] == dead->wire[1] || std::ranges::all_of(contacts, is_closed) ||
          std::ranges::none_of(contacts, has_supply) || is_claimed[sections.find_root(dead->bus)])
        continue;
      is_claimed[sections.find_root(dead->bus)] = has_closed = true;
      for (const Contact& contact : contacts) statuses[contact.status] = true;
    }
  }
  return statuses;
}

void ConductorNetwork::describe_conductors(const std::vector<bool>& statuses) {
  set_statuses(statuses, network_);
  const power_flow::Circuit circuit = power_flow::build_circuit(network_, index_);
  const std::vector<Complex> voltages = compute_no_load_voltages(network_, index_);
  const std::vector<Complex> loaded_voltages = compute_loaded_voltages(circuit);
  const std::vector<bool> is_grounded = find_grounded_conductors(network_, index_, circuit);
  for (const Bus& bus : buses_) {
    for (grid::PlanConductor& description :
         std::span(descriptions_).subspan(bus.first_conductor, bus.conductor_count)) {
      const Index index = find_circuit_conductor(circuit, index_.get_element(bus.id), description.number);
      if (!circuit.is_energized[index] || description.no_load_voltage != 0.0) continue;
      description.is_ungrounded = !is_grounded[index];
      description.no_load_voltage = voltages[index];
      description.load_angle = std::arg(loaded_voltages[index] * std::conj(voltages[index]));
    }
  }
}

// A neutral has a supply exactly if its node has one: it may continue into a de-energized section, and no source
// reaches the star point of a load. A node without any phase, such as that of a grounding reactor, keeps its own.
std::vector<Conductor> ConductorNetwork::classify_conductors(const std::vector<bool>& is_energized,
                                                             const std::vector<bool>& is_connected) const {
  const auto is_neutral = [&](Index conductor) {
    const grid::PlanConductor& description = descriptions_[conductor];
    return is_energized[circuit_indices_[conductor]]
               ? std::norm(description.no_load_voltage) < kNeutralVoltageLimit * kNeutralVoltageLimit
               : description.number > grid::kPhaseCount;
  };
  std::vector<Conductor> conductors;
  conductors.reserve(descriptions_.size());
  for (const Bus& bus : buses_) {
    const auto indices = std::views::iota(bus.first_conductor) | std::views::take(bus.conductor_count);
    bool has_live_phase = false;
    bool has_dead_phase = false;
    for (const Index index : indices) {
      const Index circuit_index = circuit_indices_[index];
      has_live_phase |= !is_neutral(index) && is_energized[circuit_index];
      has_dead_phase |= !is_neutral(index) && !is_energized[circuit_index] && is_connected[circuit_index];
    }
    for (const Index index : indices) {
      const bool is_traced = is_energized[circuit_indices_[index]];
      Conductor conductor{is_neutral(index) && (has_live_phase || has_dead_phase) ? has_live_phase : is_traced,
                          is_traced ? descriptions_[index] : grid::PlanConductor{descriptions_[index].number}};
      conductor.description.is_neutral = is_neutral(index);
      conductors.push_back(conductor);
    }
  }
  return conductors;
}

void ConductorNetwork::mark_backfed_conductors(const Wires& wires, const std::vector<bool>& is_energized,
                                               const std::vector<bool>& is_connected,
                                               std::span<Conductor> conductors) const {
  const auto is_live = [](const Conductor& entry) { return entry.is_energized && !entry.description.is_neutral; };
  const auto is_dead = [](const Conductor& entry) { return !entry.is_energized && !entry.description.is_neutral; };
  if (std::ranges::none_of(conductors, is_dead)) return;
  Connections connections{.susceptances = susceptances_};
  std::ranges::copy_if(wires, std::back_inserter(connections.wires),
                       [&](const auto& wire) { return wire[1] != circuit_.get_conductor_count(); });
  for (const auto& [status, component, ends, admittance] : paths_) {
    if (!statuses_[status]) continue;
    if (component == grid::Component::kLink) {
      connections.wires.push_back(ends);
    } else {
      connections.legs.push_back({ends, admittance, component == grid::Component::kShunt});
    }
  }
  for (const Bus& bus : buses_) {
    const bool has_live_phase =
        std::ranges::any_of(conductors.subspan(bus.first_conductor, bus.conductor_count), is_live);
    for (Index index = bus.first_conductor; index < bus.first_conductor + bus.conductor_count; ++index) {
      const Index circuit_index = circuit_indices_[index];
      if (conductors[index].description.is_neutral) connections.neutrals.push_back(circuit_index);
      if (has_live_phase && is_dead(conductors[index]) && is_connected[circuit_index])
        connections.exposed_conductors.push_back(circuit_index);
    }
  }
  const std::vector<bool> is_backfed = find_backfed_conductors(circuit_.tracer, is_energized, connections);
  for (auto index = circuit_indices_.begin(); Conductor & conductor : conductors)
    conductor.description.is_backfed = is_backfed[*index++] && is_dead(conductor);
}

std::vector<bool> ConductorNetwork::update_conductors() {
  const Wires wires = list_closed_wires(statuses_);
  const std::vector<bool> is_energized = circuit_.tracer.find_energized_conductors(
      circuit_.get_conductor_count(), wires, power_flow::SupplyTracer::PartialStars::kNotExcited);
  std::vector<bool> is_connected(circuit_.get_conductor_count());
  for (const auto& wire : wires) is_connected[wire[0]] = true;
  std::vector<Conductor> conductors = classify_conductors(is_energized, is_connected);
  mark_backfed_conductors(wires, is_energized, is_connected, conductors);
  std::vector<bool> has_changed;
  has_changed.reserve(buses_.size());
  for (const Bus& bus : buses_) {
    has_changed.push_back(
        !std::ranges::equal(std::span(conductors).subspan(bus.first_conductor, bus.conductor_count),
                            std::span(conductors_).subspan(bus.first_conductor, bus.conductor_count)));
  }
  conductors_ = std::move(conductors);
  return has_changed;
}

std::vector<Id> ConductorNetwork::set_topology(const grid::TopologyChange& change) {
  grid::apply_topology_change(inverse_change_, index_, network_);
  inverse_change_ = grid::apply_topology_change(change, index_, network_);
  if (const std::vector<bool> previous = std::exchange(statuses_, list_statuses(network_)); previous == statuses_)
    return {};
  const std::vector<bool> has_changed = update_conductors();
  std::set<Id> element_ids;
  for (const Contact& contact : contacts_) {
    if (has_changed[contact.bus]) element_ids.insert(contact.element_id);
  }
  return {element_ids.begin(), element_ids.end()};
}

std::span<const Conductor> ConductorNetwork::get_conductors(Id id) const {
  const Bus& bus = buses_[bus_indices_.at(id)];
  return std::span(conductors_).subspan(bus.first_conductor, bus.conductor_count);
}

const Conductor* ConductorNetwork::find_conductor(Id id, grid::Conductor number) const {
  const std::span conductors = get_conductors(id);
  const auto match =
      std::ranges::find(conductors, number, [](const Conductor& entry) { return entry.description.number; });
  return match == conductors.end() ? nullptr : &*match;
}

Index find_circuit_conductor(const power_flow::Circuit& circuit, grid::ElementLocation element,
                             grid::Conductor number) {
  return element.component == grid::Component::kNode
             ? circuit.find_conductor(element.index, number)
             : circuit.ports[find_circuit_port(circuit, element, {grid::kStarTerminal, number})].conductors[0];
}

Index find_circuit_port(const power_flow::Circuit& circuit, grid::ElementLocation branch, grid::Pin pin) {
  const auto match = std::ranges::find_if(circuit.get_ports(circuit.get_range(branch)), [&](const auto& port) {
    return port.terminal == pin.terminal && port.phase + 1 == pin.conductor;
  });
  return &*match - circuit.ports.data();
}

}  // namespace gridse::conductors
