#pragma once

// A network for cluster tests: three feeders of several zones each on one busbar, with one stream per feeder and an
// open tie between the far ends of the first two.

#include <fmt/format.h>

#include "grid/frame.h"
#include "grid/network.h"

namespace gridse::protocol {

class ThreeFeederNetwork {
 public:
  static constexpr int kFeederCount = 3;
  static constexpr int kBusesPerFeeder = 130;
  static constexpr Id kTieId = 3;

  // With fixed tolerances, only requests create topology versions.
  explicit ThreeFeederNetwork(bool has_fixed_tolerances = true) {
    if (has_fixed_tolerances) {
      std::ranges::copy(grid::Tolerances().values, network_.tolerances.begin());
    }
    network_.nodes.push_back({kBusbarId, kRatedVoltage});
    network_.sources.push_back({.id = 2, .node = kBusbarId, .u_ref = 1});
    for (int feeder = 0; feeder < kFeederCount; ++feeder) {
      for (int position = 0; position < kBusesPerFeeder; ++position) {
        add_bus(feeder, position);
      }
    }
    add_line(kTieId, get_node_id(0, kBusesPerFeeder - 1), get_node_id(1, kBusesPerFeeder - 1), false);
  }

  [[nodiscard]] const grid::Network& get_network() const { return network_; }
  static Id get_node_id(int feeder, int position) { return (10'000 * (feeder + 1)) + (10 * position); }
  // The line that supplies the bus.
  static Id get_line_id(int feeder, int position) { return get_node_id(feeder, position) + 1; }
  static std::string get_stream_name(int feeder) { return fmt::format("stream-{}", feeder); }

  // The readings differ from seed to seed.
  [[nodiscard]] std::vector<grid::SensorUpdate> make_frame(const std::string& stream, std::int64_t seed) const {
    std::vector<grid::SensorUpdate> updates;
    for (const Id id : network_.streams.at(stream)) {
      const double noise = static_cast<double>((seed + (std::int64_t{id} * id)) % 1009) / 1009;
      if (id % 10 == kVoltageSensorOffset) {
        updates.push_back({id, grid::Component::kSymVoltageSensor, {{.measured = {kRatedVoltage + noise}}}});
      } else {
        updates.push_back({id, grid::Component::kSymPowerSensor, {{.measured = {100 + noise, 20 - noise}}}});
      }
    }
    return updates;
  }

 private:
  static constexpr Id kBusbarId = 1;
  static constexpr Id kVoltageSensorOffset = 4;
  static constexpr double kRatedVoltage = 10e3;

  void add_line(Id id, Id from_node, Id to_node, bool is_closed) {
    network_.lines.push_back(
        {.id = id, .from_node = from_node, .to_node = to_node, .from_status = is_closed, .r1 = 0.02, .x1 = 0.01});
  }

  void add_sensor(int feeder, grid::Sensor sensor) {
    sensor.phases.front().sigma = 10;
    network_.streams[get_stream_name(feeder)].push_back(sensor.id);
    network_.sensors.push_back(std::move(sensor));
  }

  void add_bus(int feeder, int position) {
    const Id node_id = get_node_id(feeder, position);
    const Id load_id = node_id + 2;
    network_.nodes.push_back({node_id, kRatedVoltage});
    add_line(get_line_id(feeder, position), position == 0 ? kBusbarId : get_node_id(feeder, position - 1), node_id,
             true);
    network_.sym_loads.push_back({.id = load_id, .node = node_id});
    add_sensor(feeder, {node_id + 3, grid::Component::kSymPowerSensor, load_id, grid::TerminalType::kLoad});
    if (position % 20 == 0) {
      add_sensor(feeder, {node_id + kVoltageSensorOffset, grid::Component::kSymVoltageSensor, node_id});
    }
  }

  grid::Network network_;
};

}  // namespace gridse::protocol
