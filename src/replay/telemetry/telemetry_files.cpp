#include "replay/telemetry/telemetry_files.h"

#include <algorithm>
#include <set>

#include "common/file_io.h"
#include "common/input_error.h"
#include "telemetry/config.h"
#include "telemetry/points/sensor_phases.h"

namespace gridse::replay {
namespace {

constexpr std::string_view kTopicPrefix = "broker/cuvara/";

void append_row(std::string& csv, std::string_view group, std::string_view key, Id id, std::string_view unit,
                std::string_view phase = "") {
  fmt::format_to(std::back_inserter(csv), "{}#{}{},{},{},1,1,{}{}\n", group, key, phase, id, unit,
                 phase.empty() ? "" : ",", phase);
}

// Returns a sensor's component, and the names of its phases. That of a symmetric sensor is empty.
using SensorLookup = std::function<std::pair<grid::Component, std::vector<std::string_view>>(Id)>;

SensorLookup make_sensor_lookup(const grid::Network& network) {
  return [&network, index = grid::ElementIndex(network), phases = telemetry::SensorPhases(network)](Id id) {
    const grid::Sensor& sensor = network.sensors[index.get_element(id).index];
    const std::string_view letters = grid::is_asymmetric_sensor(sensor.component) ? "abc" : "";
    std::vector<std::string_view> names;
    for (std::size_t phase = 0; phase < grid::kPhaseCount; ++phase) {
      if (phases.list_phases(sensor).test(phase)) names.push_back(letters.substr(phase, 1));
    }
    return std::pair(sensor.component, names);
  };
}

// The generator lists a bus's current phasor directly after its voltage phasor.
void append_phasor_rows(std::string& csv, const std::string& stream, const std::vector<Id>& ids,
                        const SensorLookup& find_sensor) {
  for (int pmu_id = 0; const Id id : ids) {
    const auto [component, phases] = find_sensor(id);
    const bool is_voltage = grid::get_quantity(component) == grid::Quantity::kVoltage;
    if (is_voltage) ++pmu_id;
    for (const std::string_view phase : phases) {
      append_row(csv, fmt::format("{}/{}", stream, pmu_id),
                 fmt::format("{}{}", is_voltage ? "V" : "I", phase.empty() ? "1" : ""), id, is_voltage ? "V_LN" : "A",
                 phase);
    }
  }
}

void append_meter_rows(std::string& csv, const std::string& stream, const std::vector<Id>& ids,
                       const SensorLookup& find_sensor) {
  const std::string group = fmt::format("{}{}", kTopicPrefix, stream);
  for (const Id id : ids) {
    const auto sensor = find_sensor(id);
    const auto append_value = [&](std::string_view name, std::string_view unit) {
      for (const std::string_view phase : sensor.second)
        append_row(csv, group, fmt::format("{}{}", name, id), id, unit, phase);
    };
    switch (grid::get_quantity(sensor.first)) {
      case grid::Quantity::kVoltage:
        append_value("u", "V");
        break;
      case grid::Quantity::kPower:
        append_value("p", "kW");
        append_value("q", "kvar");
        break;
      case grid::Quantity::kCurrent:
        append_value("i", "A");
        append_value("phi", "deg");
    }
  }
}

void append_switch_rows(std::string& csv, const std::vector<synthetic::SwitchingOperation>& operations) {
  std::set<std::pair<Id, std::string_view>> attributes;
  for (const synthetic::SwitchingOperation& operation : operations) {
    for (const grid::ElementChange& change : operation) {
      if (change.statuses[0].has_value()) attributes.emplace(change.id, "from_status");
      if (change.statuses[1].has_value()) attributes.emplace(change.id, "to_status");
      if (change.tap_pos) attributes.emplace(change.id, "tap");
    }
  }
  for (const auto& [id, unit] : attributes) {
    append_row(csv, fmt::format("{}switches", kTopicPrefix), fmt::format("{}{}", unit, id), id, unit);
  }
}

}  // namespace

void write_telemetry_files(const synthetic::SyntheticGrid& grid, int base_port,
                           const std::filesystem::path& output_directory) {
  const SensorLookup find_sensor = make_sensor_lookup(grid.network);
  std::string csv =
      fmt::format("address,sensor,unit,ratio,sign,accuracy{}\n", grid.network.is_three_phase ? ",phase" : "");
  std::string toml = fmt::format(
      "format_version = 1\npoints = \"{}\"\n\n[sources.broker]\nprotocol = \"mqtt\"\n"
      "address = \"127.0.0.1:{}\"\ntime = \"device\"\ncomplete_messages = true\ntopics = [\"cuvara/#\"]\n",
      telemetry::kPointMapFileName, base_port);
  int stream_id = 0;
  for (const auto& [stream, ids] : grid.network.streams) {
    if (stream.ends_with("-pmu")) {
      ++stream_id;
      toml += fmt::format("\n[sources.{}]\nprotocol = \"c37.118\"\naddress = \"127.0.0.1:{}\"\nstream_id = {}\n",
                          stream, base_port + stream_id, stream_id);
      append_phasor_rows(csv, stream, ids, find_sensor);
    } else {
      append_meter_rows(csv, stream, ids, find_sensor);
    }
  }
  if (base_port + stream_id > std::numeric_limits<std::uint16_t>::max()) {
    throw InputError("--telemetry-port: {} leaves no room for {} concentrators", base_port, stream_id);
  }
  append_switch_rows(csv, grid.switching_operations);
  write_file_atomically(output_directory / telemetry::kPointMapFileName, csv);
  write_file_atomically(output_directory / telemetry::kTelemetryFileName, toml);
}

}  // namespace gridse::replay
