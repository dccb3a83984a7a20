#include "synthetic/generator/true_values.h"

#include "grid/attributes.h"
#include "grid/conductor_model.h"

namespace gridse::synthetic {
namespace {

using grid::Component;
using grid::Quantity;
using grid::TerminalType;

std::size_t get_terminal(TerminalType type) {
  if (type == TerminalType::kSide3) return 2;
  return type == TerminalType::kBranchTo || type == TerminalType::kSide2 ? 1 : 0;
}

Index find_measured_node(const grid::Network& network, const grid::ElementIndex& index, const grid::Sensor& sensor) {
  Id node = sensor.measured_object;
  grid::visit_element(network, index.get_element(node), [&](const auto& element) {
    if (const auto nodes = grid::list_terminal_nodes(element); !nodes.empty()) {
      node = nodes.at(get_terminal(sensor.measured_terminal_type));
    }
  });
  return index.get_element(node).index;
}

bool has_phase(const Channel& channel, const power_flow::Circuit& circuit, std::size_t phase) {
  if (circuit.phase_count == 1) return true;
  if (channel.element.component == Component::kNode)
    return circuit.is_present[(channel.node * grid::kPhaseCount) + phase];
  return std::ranges::any_of(circuit.get_ports(circuit.get_range(channel.element)), [&](const power_flow::Port& port) {
    return port.phase == phase && port.terminal == get_terminal(channel.sensor.measured_terminal_type);
  });
}

// Returns nothing if a sigma that the values need is absent or infinite.
std::optional<grid::SensorValues> select_values(const grid::Sensor& sensor, std::size_t phase) {
  grid::SensorValues values;
  for (std::size_t column = 0; column < grid::kSensorColumnCount; ++column) {
    const std::size_t index = grid::get_column_width(sensor.component, column) == 1 ? 0 : phase;
    grid::get_column(values, column) = grid::get_column(sensor.phases[index], column);
  }
  const Quantity quantity = grid::get_quantity(sensor.component);
  const auto& [first_sigma, second_sigma] = values.component_sigma;
  if (first_sigma && second_sigma) values.sigma.reset();
  if (quantity == Quantity::kPower || second_sigma) values.measured[1] = 0;
  const double sum = values.sigma
                         ? *values.sigma
                         : first_sigma.value_or(NAN) + second_sigma.value_or(quantity == Quantity::kPower ? NAN : 0);
  return std::isfinite(sum) ? std::optional(values) : std::nullopt;
}

// The voltage in per unit, the current in per unit, and the power in VA, of one phase or of a balanced terminal.
struct Phasors {
  Complex voltage, current, power;
};

class TerminalReader {
 public:
  TerminalReader(const power_flow::Solver& solver, const TrueState& state)
      : solver_(solver), circuit_(solver.get_circuit()), state_(state) {}

  [[nodiscard]] Phasors read_phase(const Channel& channel, grid::Leg leg) const {
    const auto get_conductor = [&](grid::Conductor conductor) {
      return circuit_.find_conductor(channel.node, conductor);
    };
    if (grid::get_quantity(channel.sensor.component) == Quantity::kVoltage) {
      return {power_flow::compute_voltage({get_conductor(leg.first), get_conductor(leg.second)}, state_.voltages)};
    }
    if (channel.element.component == Component::kNode) return read_injection(get_conductor(leg.first));
    const TerminalType type = channel.sensor.measured_terminal_type;
    std::optional<Phasors> sum;
    for (Index row = 0; const power_flow::Port& port : circuit_.get_ports(circuit_.get_range(channel.element))) {
      if (port.terminal == get_terminal(type) && port.phase == grid::get_phase_index(leg)) {
        const Phasors own = read_port(channel.element, row);
        sum = sum ? Phasors{own.voltage, sum->current + own.current, sum->power + own.power} : own;
      }
      ++row;
    }
    if (!sum || sum->voltage == 0.0) return {};
    if (type == TerminalType::kSource || type == TerminalType::kGenerator) sum->power = -sum->power;
    return *sum;
  }

 private:
  // The current and the power flow into the element.
  [[nodiscard]] Phasors read_port(grid::ElementLocation element, Index row) const {
    const power_flow::ElementRange& range = circuit_.get_range(element);
    const Complex voltage = power_flow::compute_voltage(circuit_.get_ports(range)[row].conductors, state_.voltages);
    if (voltage == 0.0 || !circuit_.get_ports(range)[row].is_closed) return {};
    if (power_flow::is_load_or_generator(element.component)) {
      const Index load = range.first_value + row;
      const Complex power = solver_.compute_consumed_power(load, get_leg_power(state_.operating_point, load), voltage);
      return {voltage, power_flow::convert_to_current(power / circuit_.get_base_power(), voltage), power};
    }
    const Complex current =
        solver_.compute_current(element, row, make_unit_phasor(state_.operating_point.source_angle), state_.voltages);
    return {voltage, current, voltage * std::conj(current) * circuit_.get_base_power()};
  }

  [[nodiscard]] Phasors read_injection(Index conductor) const {
    Complex current;
    for (const Component component : {Component::kSource, Component::kSymLoad, Component::kAsymLoad,
                                      Component::kSymGenerator, Component::kAsymGenerator}) {
      for (Index index = 0; const auto& range : circuit_.elements[static_cast<std::size_t>(component)]) {
        for (Index row = 0; const power_flow::Port& port : circuit_.get_ports(range)) {
          const int sign = static_cast<int>(port.conductors[1] == conductor) - (port.conductors[0] == conductor);
          if (sign != 0) current += static_cast<double>(sign) * read_port({component, index}, row).current;
          ++row;
        }
        ++index;
      }
    }
    const Complex voltage = state_.voltages[conductor];
    return {voltage, current, voltage * std::conj(current) * circuit_.get_base_power()};
  }

  const power_flow::Solver& solver_;
  const power_flow::Circuit& circuit_;
  const TrueState& state_;
};

Phasors read_channel(const Channel& channel, const power_flow::Solver& solver, const TrueState& state) {
  const TerminalReader reader(solver, state);
  if (solver.get_circuit().phase_count == 1) {
    const Phasors balanced = reader.read_phase(channel, {1});
    if (!channel.leg) return balanced;
    const Complex rotation = grid::get_phase_rotation(grid::get_phase_index(*channel.leg));
    return {balanced.voltage * rotation, balanced.current * rotation, balanced.power / 3.0};
  }
  if (channel.leg) return reader.read_phase(channel, *channel.leg);
  Phasors total;
  double count = 0;
  for (grid::Conductor conductor = 1; conductor <= grid::kPhaseCount; ++conductor) {
    if (!has_phase(channel, solver.get_circuit(), conductor - 1)) continue;
    const Phasors phase = reader.read_phase(channel, {conductor});
    const Complex rotation = std::conj(grid::get_phase_rotation(conductor - 1));
    total = {total.voltage + (phase.voltage * rotation), total.current + (phase.current * rotation),
             total.power + phase.power};
    ++count;
  }
  return {total.voltage / std::max(count, 1.0), total.current / std::max(count, 1.0), total.power};
}

}  // namespace

std::vector<Channel> list_channels(const grid::Network& network, const grid::ElementIndex& index,
                                   const power_flow::Circuit& circuit, const grid::Sensor& sensor) {
  Channel channel{sensor, index.get_element(sensor.measured_object), find_measured_node(network, index, sensor)};
  std::vector<Channel> channels;
  const auto add_channel = [&](std::size_t phase) {
    if (const std::optional<grid::SensorValues> values = select_values(sensor, phase)) {
      channel.sensor.phases = {*values};
      channels.push_back(channel);
    }
  };
  if (!grid::is_asymmetric_sensor(sensor.component)) {
    add_channel(0);
    return channels;
  }
  channel.sensor.component = static_cast<Component>(static_cast<int>(sensor.component) - 1);
  for (const grid::Leg leg : grid::get_wiring(network, sensor.id, 1).terminals.front()) {
    const std::size_t phase = grid::get_phase_index(leg);
    channel.leg = leg;
    // The ID selects the errors of the channel's own instrument transformer.
    channel.sensor.id = static_cast<Id>(static_cast<std::uint32_t>(sensor.id) ^ (phase << 30U));
    if (has_phase(channel, circuit, phase)) add_channel(phase);
  }
  return channels;
}

void store_channel_values(const Channel& channel, const grid::SensorValues& values, grid::SensorUpdate& update) {
  update.phases.resize(grid::get_phase_count(update.component));
  const std::size_t phase = channel.leg ? grid::get_phase_index(*channel.leg) : 0;
  for (std::size_t column = 0; column < grid::kSensorColumnCount; ++column) {
    const std::optional<double>& value = grid::get_column(values, column);
    // A sigma is needed for each phase, also for one without a value.
    for (std::size_t index = 0; index < grid::get_column_width(update.component, column); ++index) {
      std::optional<double>& target = grid::get_column(update.phases[index], column);
      if (index == phase || (column >= grid::kSigmaColumn && !target)) target = value;
    }
  }
}

Complex compute_true_value(const Channel& channel, double u_rated, const power_flow::Solver& solver,
                           const TrueState& state) {
  const auto [voltage, current, power] = read_channel(channel, solver, state);
  const Quantity quantity = grid::get_quantity(channel.sensor.component);
  if (quantity == Quantity::kPower) return power;
  if (voltage == 0.0) return 0;
  if (quantity == Quantity::kVoltage) return voltage * (channel.leg ? u_rated / std::numbers::sqrt3 : u_rated);
  const bool is_global = channel.sensor.angle_measurement_type == grid::AngleType::kGlobal;
  return (is_global ? current : voltage * std::conj(current) / compute_magnitude(voltage)) *
         grid::compute_base_current(u_rated);
}

}  // namespace gridse::synthetic
