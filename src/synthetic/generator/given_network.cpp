#include "synthetic/generator/given_network.h"

#include "common/input_error.h"
#include "power_flow/specified_powers.h"
#include "synthetic/generator/metering.h"
#include "synthetic/generator/phase_assignment.h"

namespace gridse::synthetic {
namespace {

using grid::Component;
using grid::TerminalType;

// The sigma of a branch without a rating is relative to this multiple of its nominal flow.
constexpr double kAssumedRatingFactor = 5;
constexpr double kMinRating = 10e3;
// An open line between conductors whose voltages differ by more, in per unit, is never closed.
constexpr double kMaxTieVoltage = 0.1;

// The network's power flow at its specified powers.
class NominalState {
 public:
  NominalState(const grid::Network& network, const grid::ElementIndex& index) : power_flow_(network, index) {
    OperatingPoint point = scale_specified_powers(network, 1, 1);
    voltages_ = power_flow_.solve_with_load_shedding(point);
  }

  [[nodiscard]] double compute_rating(grid::ElementLocation branch, std::optional<double> rating) const {
    if (rating > 0 && std::isfinite(*rating)) return *rating;
    const power_flow::Circuit& circuit = power_flow_.get_solver().get_circuit();
    const Complex current = power_flow_.get_solver().compute_current(branch, 0, 1, voltages_);
    return std::max(kAssumedRatingFactor * compute_magnitude(current) * circuit.get_base_power(), kMinRating);
  }

  template <typename Line>
  [[nodiscard]] bool is_open_tie(const grid::Network& network, const grid::ElementIndex& index,
                                 const Line& line) const {
    const grid::Wiring& wiring = grid::get_wiring(network, line.id, 2);
    const auto get_voltage = [&](Id node, std::size_t end, std::size_t wire) {
      const Index conductor = power_flow_.get_solver().get_circuit().find_conductor(index.get_element(node).index,
                                                                                    wiring.terminals[end][wire].first);
      return power_flow::compute_voltage({conductor, power_flow::kGroundIndex}, voltages_);
    };
    bool is_tie = !(line.from_status && line.to_status) && get_voltage(line.from_node, 0, 0) != 0.0;
    for (std::size_t wire = 0; wire < (network.is_three_phase ? wiring.terminals[0].size() : 1); ++wire) {
      is_tie = is_tie && compute_magnitude(get_voltage(line.from_node, 0, wire) - get_voltage(line.to_node, 1, wire)) <
                             kMaxTieVoltage;
    }
    return is_tie;
  }

 private:
  PowerFlow power_flow_;
  std::vector<Complex> voltages_;
};

class SensorPlanner {
 public:
  SensorPlanner(const GeneratorOptions& options, const grid::ElementIndex& index, const NominalState& state,
                grid::Network& network)
      : seed_(options.seed),
        profile_(get_metering_profile(options.metering)),
        index_(index),
        state_(state),
        network_(network) {
    for (const grid::Source& source : network.sources) source_nodes_.insert(source.node);
  }

  void add_sensors() {
    grid::visit_equipment(network_, [this](Component component, const auto& elements) {
      for (Index index = 0; index < elements.size(); ++index) {
        Random random(seed_, RandomPurpose::kSensors, 0, elements[index].id);
        equip_element({component, index}, elements[index], random);
      }
    });
    std::ranges::stable_sort(network_.sensors, {}, &grid::Sensor::component);
  }

 private:
  void equip_element(grid::ElementLocation /*location*/, const grid::Node& node, Random& random) {
    const bool is_phasor = source_nodes_.contains(node.id) ||
                           (node.u_rated >= kMaxLowVoltage && random.draw_bernoulli(profile_.phasor_probability));
    if (is_phasor || random.draw_bernoulli(profile_.magnitude_probability)) {
      add_sensor(make_voltage_sensor(node, is_phasor), is_phasor ? "pmu" : "meters");
    }
  }

  template <typename Element>
  void equip_element(grid::ElementLocation location, const Element& element, Random& random) {
    if constexpr (requires { element.p_specified; }) {
      double power = 0;
      for (const Complex leg_power : power_flow::list_leg_powers(network_, element))
        power += compute_magnitude(leg_power);
      const bool is_load = location.component <= Component::kAsymLoad;
      add_sensor(make_appliance_sensor(element.id, is_load ? TerminalType::kLoad : TerminalType::kGenerator,
                                       profile_.injection_relative_sigma * (power > 0 ? power : kMinRating)),
                 "meters");
    } else if constexpr (requires { element.sides; }) {
      equip_branch(location, element, TerminalType::kSide1, profile_.transformer_power_probability, element.sides[0].sn,
                   random);
    } else if constexpr (requires { element.i_n; }) {
      const double u_rated = network_.nodes[index_.get_element(element.from_node).index].u_rated;
      equip_branch(location, element, TerminalType::kBranchFrom, profile_.line_power_probability,
                   std::numbers::sqrt3 * u_rated * element.i_n.value_or(0), random);
    } else if constexpr (requires { element.sn; }) {
      equip_branch(location, element, TerminalType::kBranchTo, profile_.transformer_power_probability, element.sn,
                   random);
    }
  }

  template <typename Branch>
  void equip_branch(grid::ElementLocation location, const Branch& branch, TerminalType terminal, double probability,
                    std::optional<double> rating, Random& random) {
    const auto is_source_node = [this](Id node) { return source_nodes_.contains(node); };
    if (std::ranges::any_of(grid::list_terminal_nodes(branch), is_source_node) || random.draw_bernoulli(probability)) {
      add_sensor(make_flow_sensor(branch.id, terminal, state_.compute_rating(location, rating)), "rtu");
    }
  }

  void add_sensor(grid::Sensor sensor, const std::string& stream) {
    Random random(0, RandomPurpose::kIdentifiers, 0, sensor.measured_object);
    do {
      sensor.id = static_cast<Id>(random.draw_index(std::numeric_limits<Id>::max()));
    } while (index_.find_element(sensor.id) || !sensor_ids_.insert(sensor.id).second);
    network_.streams[stream].push_back(sensor.id);
    network_.sensors.push_back(std::move(sensor));
  }

  std::uint64_t seed_;
  MeteringProfile profile_;
  const grid::ElementIndex& index_;
  const NominalState& state_;
  grid::Network& network_;
  std::set<Id> source_nodes_;
  std::set<Id> sensor_ids_;
};

// An operation closes an open tie, or moves a tap by one step towards the middle of its range.
std::vector<SwitchingOperation> list_operations(const grid::Network& network, const grid::ElementIndex& index,
                                                const NominalState& state) {
  std::vector<SwitchingOperation> operations;
  grid::visit_equipment(network, [&]<typename Element>(Component component, const std::vector<Element>& elements) {
    for (const Element& element : elements) {
      if constexpr (requires { element.tap_pos; }) {
        const auto [lowest, highest] = grid::get_tap_range(element);
        const int position = std::clamp(element.tap_pos.value_or(element.tap_nom), lowest, highest);
        if (lowest == highest) continue;
        operations.push_back({{element.id, component, {}, position + (2 * position > lowest + highest ? -1 : 1)}});
      } else if constexpr (requires { element.i_n; } || std::is_same_v<Element, grid::Link>) {
        if (state.is_open_tie(network, index, element)) operations.push_back({{element.id, component, {true, true}}});
      }
    }
  });
  return operations;
}

void add_default_stream(grid::Network& network) {
  std::set<Id> listed_ids;
  for (const auto& [name, ids] : network.streams) listed_ids.insert(ids.begin(), ids.end());
  for (const grid::Sensor& sensor : network.sensors) {
    if (!listed_ids.contains(sensor.id)) network.streams[std::string(grid::kDefaultStream)].push_back(sensor.id);
  }
}

}  // namespace

RegionGrid prepare_given_network(const GeneratorOptions& options) {
  RegionGrid grid{{*options.network}};
  grid::Network& network = grid.network;
  network.is_three_phase = network.is_three_phase || options.is_three_phase;
  power_flow::require_specified_powers(network);
  const grid::ElementIndex index(network);
  const NominalState state(network, index);
  grid.switching_operations = list_operations(network, index, state);
  Random(options.seed, RandomPurpose::kSwitching).shuffle_elements(grid.switching_operations);
  if (grid.switching_operations.empty() &&
      (options.switching_interval > 0 || options.unreported_switching_interval > 0)) {
    throw InputError("switching events need a tap changer or an open tie, and the network has neither");
  }
  if (network.sensors.empty()) {
    SensorPlanner(options, index, state, network).add_sensors();
    if (network.is_three_phase) convert_sensors_to_phases(network);
  }
  add_default_stream(network);
  Substation& substation = grid.substations.emplace_back();
  for (const auto& [name, ids] : network.streams) substation.streams.insert(name);
  return grid;
}

}  // namespace gridse::synthetic
