#include "power_flow/circuit.h"

#include "common/input_error.h"
#include "grid/asym_line.h"
#include "grid/conductor_model.h"
#include "grid/planning/branch_model.h"
#include "power_flow/specified_powers.h"

namespace gridse::power_flow {
namespace {

using grid::Component;
using grid::Conductor;
using grid::Leg;

template <typename Branch>
auto list_statuses(const Branch& branch) {
  if constexpr (requires { branch.sides; }) {
    return std::array{branch.sides[0].status, branch.sides[1].status, branch.sides[2].status};
  } else {
    return std::array{branch.from_status, branch.to_status};
  }
}

// The phases of a coil are its conductors of the highest rank. So a further conductor is a star point beside one of 1
// to 3, and a phase otherwise.
int rank_conductor(Conductor number) {
  if (number <= grid::kPhaseCount) return 2;
  return number == grid::kNeutralConductor ? 0 : 1;
}

class CircuitBuilder {
 public:
  CircuitBuilder(const grid::Network& network, const grid::ElementIndex& index)
      : network_(network), index_(index), circuit_{.phase_count = network.is_three_phase ? 3U : 1U} {
    circuit_.is_present.resize(network.nodes.size() * circuit_.phase_count, !network.is_three_phase);
  }

  Circuit build_circuit(std::span<const Index> fixed_nodes) {
    grid::visit_equipment(network_, [this]<typename Element>(Component component, const std::vector<Element>& list) {
      if constexpr (!std::is_same_v<Element, grid::Node>) {
        for (Index index = 0; index < list.size(); ++index) add_element({component, index}, list[index]);
      }
    });
    for (const Index node : fixed_nodes) {
      for (Index phase = 0; phase < circuit_.phase_count; ++phase) {
        circuit_.fixed_conductors.push_back((node * circuit_.phase_count) + phase);
        circuit_.tracer.add_source(circuit_.fixed_conductors.back());
      }
    }
    complete_isolated_nodes();
    circuit_.is_energized = circuit_.tracer.find_energized_conductors(circuit_.get_conductor_count());
    for (Load& load : circuit_.loads) load.is_supplied = is_supplied(circuit_.ports[load.port]);
    return std::move(circuit_);
  }

 private:
  template <typename Element>
  void add_element(grid::ElementLocation location, const Element& element) {
    location_ = location;
    const std::size_t value_count = location.component == Component::kLink     ? circuit_.ties.size()
                                    : is_load_or_generator(location.component) ? circuit_.loads.size()
                                                                               : circuit_.admittances.size();
    ElementRange range{.first_port = static_cast<Index>(circuit_.ports.size()),
                       .first_value = static_cast<Index>(value_count)};
    const std::size_t first_entry = circuit_.admittances.size();
    if constexpr (requires { element.node; }) {
      add_appliance(element);
    } else if constexpr (std::is_same_v<Element, grid::Link>) {
      add_link(element);
    } else {
      network_.is_three_phase ? add_conductor_model(element) : add_balanced_branch(element);
    }
    if (!std::ranges::all_of(std::span(circuit_.admittances).subspan(first_entry),
                             [](Complex entry) { return std::isfinite(std::norm(entry)); })) {
      throw InputError("{} {}: its impedance is zero, singular or not finite",
                       grid::get_component_name(location.component), element.id);
    }
    range.port_count = circuit_.ports.size() - range.first_port;
    circuit_.elements[static_cast<std::size_t>(location.component)].push_back(range);
  }

  [[nodiscard]] Index get_node_index(Id node) const { return index_.get_element(node).index; }
  [[nodiscard]] double get_rated_voltage(Id node) const { return network_.nodes[get_node_index(node)].u_rated; }

  // A balanced element has one leg at each terminal.
  [[nodiscard]] const grid::Wiring& get_wiring(Id id, std::size_t terminal_count) const {
    static const grid::Wiring balanced_wiring{{{{1}}, {{1}}}};
    return network_.is_three_phase ? grid::get_wiring(network_, id, terminal_count) : balanced_wiring;
  }

  Index add_conductor() {
    circuit_.is_present.push_back(true);
    return circuit_.get_conductor_count() - 1;
  }

  Index use_conductor(Id node_id, Conductor conductor) {
    const Index node = get_node_index(node_id);
    if (conductor > grid::kPhaseCount && !circuit_.further_conductors.contains({node, conductor})) {
      circuit_.further_conductors[{node, conductor}] = add_conductor();
    }
    const Index index = circuit_.find_conductor(node, conductor);
    if (index != kGroundIndex) circuit_.is_present[index] = true;
    if (conductor > grid::kPhaseCount && location_.component != Component::kTransformer &&
        location_.component != Component::kThreeWindingTransformer) {
      circuit_.tracer.add_outer_contact(index);
    }
    return index;
  }

  // Adds the port from a branch's pin to ground. An open pin is a conductor of its own.
  template <typename Branch>
  Index add_pin(const Branch& branch, const grid::Wiring& wiring, grid::Pin pin) {
    Index conductor = kGroundIndex;
    bool is_closed = false;
    if (pin.terminal != grid::kStarTerminal) {
      conductor = use_conductor(grid::list_terminal_nodes(branch)[pin.terminal], pin.conductor);
      is_closed = list_statuses(branch)[pin.terminal] && !wiring.is_open(pin.terminal, pin.conductor);
    }
    if (!is_closed) conductor = add_conductor();
    circuit_.ports.push_back(
        {{conductor, kGroundIndex}, pin.terminal, static_cast<std::uint8_t>(pin.conductor - 1), is_closed});
    return conductor;
  }

  void add_link(const grid::Link& link) {
    const grid::Wiring& wiring = get_wiring(link.id, 2);
    for (std::size_t wire = 0; wire < wiring.terminals[0].size(); ++wire) {
      const Index first_port = circuit_.ports.size();
      const Index from = add_pin(link, wiring, {0, wiring.terminals[0][wire].first});
      const Index to = add_pin(link, wiring, {1, wiring.terminals[1][wire].first});
      circuit_.ties.push_back({first_port, first_port + 1});
      if (from != kGroundIndex && to != kGroundIndex) circuit_.tracer.add_wire(from, to);
    }
  }

  template <typename Branch>
  void add_conductor_model(const Branch& branch) {
    const grid::ConductorModel model = grid::compute_conductor_model(network_, index_, location_);
    const grid::Wiring& wiring = get_wiring(branch.id, list_statuses(branch).size());
    std::vector<Index> conductors;
    conductors.reserve(model.pins.size());
    for (const grid::Pin pin : model.pins) conductors.push_back(add_pin(branch, wiring, pin));
    add_matrix(model.compute_admittance());
    // The rows of a branch without drop equations are those of its admittance matrix.
    const Eigen::MatrixXcd& couplings = model.incidence.rows() > 0 ? model.incidence : model.shunt;
    for (Eigen::Index row = 0; row < couplings.rows(); ++row) {
      std::vector<SupplyTracer::Coil> coils(grid::kStarTerminal + 1);
      std::array<int, grid::kStarTerminal + 1> ranks{};
      for (std::size_t column = 0; column < model.pins.size(); ++column) {
        if (couplings(row, column) == 0.0) continue;
        const auto [terminal, number] = model.pins[column];
        SupplyTracer::Coil& coil = coils[terminal];
        coil.conductors.push_back(conductors[column]);
        const int rank = rank_conductor(number);
        if (rank > ranks.at(terminal)) coil.phases.clear();
        if (rank >= ranks.at(terminal)) coil.phases.push_back(conductors[column]);
        ranks.at(terminal) = std::max(ranks.at(terminal), rank);
      }
      circuit_.tracer.add_core(std::move(coils));
    }
  }

  void add_matrix(const Eigen::MatrixXcd& matrix) {
    const auto entries = matrix.reshaped<Eigen::RowMajor>();
    circuit_.admittances.insert(circuit_.admittances.end(), entries.begin(), entries.end());
  }

  [[nodiscard]] grid::BranchModel compute_balanced_model(const grid::Line& line) const {
    return grid::compute_line_model(line, get_rated_voltage(line.to_node), network_.frequency_hz);
  }
  [[nodiscard]] grid::BranchModel compute_balanced_model(const grid::AsymLine& line) const {
    return compute_balanced_model(grid::compute_balanced_line(line));
  }
  [[nodiscard]] grid::BranchModel compute_balanced_model(const grid::GenericBranch& branch) const {
    return grid::compute_generic_branch_model(branch, get_rated_voltage(branch.to_node));
  }
  [[nodiscard]] grid::BranchModel compute_balanced_model(const grid::Transformer& transformer) const {
    return grid::compute_transformer_model(transformer, get_rated_voltage(transformer.from_node),
                                           get_rated_voltage(transformer.to_node));
  }

  template <typename Branch>
  void add_balanced_branch(const Branch& branch) {
    const std::array nodes{get_node_index(branch.from_node), get_node_index(branch.to_node)};
    circuit_.ports.insert(circuit_.ports.end(), {{{nodes[0], kGroundIndex}, 0, 0, branch.from_status},
                                                 {{nodes[1], kGroundIndex}, 1, 0, branch.to_status}});
    for (const auto& row :
         grid::compute_admittance_matrix(compute_balanced_model(branch), branch.from_status, branch.to_status)) {
      circuit_.admittances.insert(circuit_.admittances.end(), row.begin(), row.end());
    }
    if (branch.from_status && branch.to_status) circuit_.tracer.add_wire(nodes[0], nodes[1]);
  }

  void add_balanced_branch(const grid::ThreeWindingTransformer& transformer) {
    const Index star = add_conductor();
    Eigen::MatrixXcd matrix = Eigen::MatrixXcd::Zero(grid::kStarTerminal + 1, grid::kStarTerminal + 1);
    for (std::uint8_t index = 0; const grid::TransformerSide& side : transformer.sides) {
      const grid::BranchModel model = grid::compute_leg_model(transformer, index, get_rated_voltage(side.node),
                                                              get_rated_voltage(transformer.sides[0].node));
      const grid::AdmittanceMatrix leg = grid::compute_admittance_matrix(model, side.status, true);
      const std::array ends{index, grid::kStarTerminal};
      for (const int row : {0, 1}) {
        for (const int column : {0, 1}) matrix(ends[row], ends[column]) += leg[row][column];
      }
      circuit_.ports.push_back({{get_node_index(side.node), kGroundIndex}, index++, 0, side.status});
      if (side.status) circuit_.tracer.add_wire(get_node_index(side.node), star);
    }
    circuit_.ports.push_back({{star, kGroundIndex}, grid::kStarTerminal});
    add_matrix(matrix);
  }

  template <typename Appliance>
  void add_appliance(const Appliance& appliance) {
    const grid::Wiring& wiring = get_wiring(appliance.id, 1);
    for (const Leg leg : wiring.terminals.front()) {
      Port port{{use_conductor(appliance.node, leg.first), use_conductor(appliance.node, leg.second)},
                0,
                static_cast<std::uint8_t>(grid::get_phase_index(leg)),
                appliance.status};
      if (!appliance.status) port.conductors.fill(kGroundIndex);
      circuit_.ports.push_back(port);
    }
    add_values(appliance, wiring, get_rated_voltage(appliance.node));
  }

  void add_values(const grid::Shunt& shunt, const grid::Wiring& wiring, double u_rated) {
    if (network_.is_three_phase) {
      add_matrix(
          grid::compute_leg_admittance(shunt, wiring, network_.wirings.find_wiring(shunt.id) != nullptr, u_rated));
    } else {
      circuit_.admittances.push_back(grid::compute_shunt_admittance(shunt, u_rated));
    }
  }

  void add_values(const grid::Source& source, const grid::Wiring& wiring, double u_rated) {
    if (network_.is_three_phase) {
      add_matrix(grid::compute_leg_admittance(source, wiring, u_rated));
    } else {
      circuit_.admittances.push_back(grid::compute_source_admittance(source));
    }
    const Complex voltage = source.u_ref.value_or(1) * std::polar(1.0, source.u_ref_angle);
    if (!std::isfinite(std::norm(voltage)))
      throw InputError("source {}: u_ref or u_ref_angle is not finite", source.id);
    auto& voltages = circuit_.source_voltages.emplace_back();
    for (std::size_t port = 0; const Leg leg : wiring.terminals.front()) {
      voltages.at(port++) = source.status ? voltage * grid::get_rated_leg_voltage(wiring, leg, u_rated) *
                                                grid::get_phase_rotation(grid::get_phase_index(leg))
                                          : 0;
      for (const Conductor conductor : {leg.first, leg.second}) {
        if (source.status && conductor != grid::kGround)
          circuit_.tracer.add_source(use_conductor(source.node, conductor));
      }
    }
  }

  template <typename Power>
  void add_values(const grid::LoadOrGenerator<Power>& appliance, const grid::Wiring& wiring, double u_rated) {
    const std::vector<Leg>& legs = wiring.terminals.front();
    const LegPowers powers = list_leg_powers(network_, appliance);
    for (std::size_t index = 0; index < legs.size(); ++index) {
      circuit_.loads.push_back({.port = static_cast<Index>(circuit_.ports.size() - legs.size() + index),
                                .type = appliance.type,
                                .is_generator = location_.component >= Component::kSymGenerator,
                                .rated_voltage = grid::get_rated_leg_voltage(wiring, legs[index], u_rated),
                                .specified_power = powers[index]});
    }
  }

  // A node without any element has three phases.
  void complete_isolated_nodes() {
    for (Index node = 0; node < network_.nodes.size(); ++node) {
      const auto first = circuit_.is_present.begin() + (node * circuit_.phase_count);
      if (std::count(first, first + circuit_.phase_count, true) == 0) std::fill_n(first, circuit_.phase_count, true);
    }
  }

  // The star point of an ungrounded load is reached only through its legs.
  [[nodiscard]] bool is_supplied(const Port& port) const {
    const auto [first, second] = port.conductors;
    const bool is_second_a_phase = second < network_.nodes.size() * circuit_.phase_count;
    return first != kGroundIndex && circuit_.is_energized[first] &&
           (!is_second_a_phase || circuit_.is_energized[second]);
  }

  const grid::Network& network_;
  const grid::ElementIndex& index_;
  Circuit circuit_;
  grid::ElementLocation location_;  // of the current element
};

}  // namespace

Index Circuit::find_conductor(Index node, Conductor conductor) const {
  if (conductor != grid::kGround && conductor <= phase_count) return (node * phase_count) + conductor - 1;
  const auto entry = further_conductors.find({node, conductor});
  return entry == further_conductors.end() ? kGroundIndex : entry->second;
}

Circuit build_circuit(const grid::Network& network, const grid::ElementIndex& index,
                      std::span<const Index> fixed_nodes) {
  return CircuitBuilder(network, index).build_circuit(fixed_nodes);
}

}  // namespace gridse::power_flow
