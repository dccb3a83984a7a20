#include "client/case_export.h"

#include <unordered_map>

#include "common/file_io.h"
#include "grid/network_json.h"
#include "grid/planning/branch_model.h"
#include "grid/scenario.h"
#include "grid/sensor_catalog.h"

namespace gridse::client {
namespace {

using grid::Component;

// A current's rectangular variances mix its radial and tangential ones by the angle. Near 45 degrees they do not
// determine the mix, and any mix gives the same reading. The sum of three phases may have no exact symmetric form.
grid::SensorValues restore_current(const grid::Reading& reading, double base_current) {
  if (!reading.is_usable(1)) {
    return {.measured = {reading.value[0] * base_current},
            .component_sigma = {std::sqrt(reading.variance[0]) * base_current}};
  }
  constexpr int kIterationCount = 32;
  const Complex current(reading.value[0], reading.value[1]);
  const double sum = reading.variance[0] + reading.variance[1];
  const double cosine = std::cos(2 * std::arg(current));
  const double difference = std::abs(cosine) < 1e-9 ? 0 : (reading.variance[0] - reading.variance[1]) / cosine;
  const double minimum = 1e-12 * sum;
  const double radial = std::clamp((sum + difference) / 2, minimum, sum - minimum);
  double magnitude_variance = radial;
  double angle_variance = 0;
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {  // Removes the second-order terms.
    angle_variance = (sum - radial) / (std::norm(current) + magnitude_variance);
    magnitude_variance = std::max(minimum, radial - (std::norm(current * angle_variance) / 2));
  }
  return {.measured = {std::abs(current) * base_current, std::arg(current)},
          .component_sigma = {std::sqrt(magnitude_variance) * base_current, std::sqrt(angle_variance)}};
}

std::unordered_map<Id, grid::Reading> collect_readings(const api::Table& table) {
  const auto& ids = table.get_column<api::IdColumn>("id");
  const auto& quantities = table.get_column<api::LabelColumn>("quantity");
  const auto& values = table.get_column<api::NumberColumn>("value");
  const auto& variances = table.get_column<api::NumberColumn>("variance");
  const auto& origins = table.get_column<api::LabelColumn>("origin");
  std::unordered_map<Id, grid::Reading> readings;
  for (std::size_t row = 0; row < table.row_count; ++row) {
    const auto quantity = quantities[row];
    const std::size_t component = quantity == "u_angle" || quantity == "q_pu" || quantity == "i_imag_pu" ? 1 : 0;
    readings[ids[row]].value[component] = values[row];
    readings[ids[row]].variance[component] = variances[row];
    readings[ids[row]].origin = static_cast<grid::Origin>(std::ranges::find(grid::kOriginNames, origins[row].value()) -
                                                          grid::kOriginNames.begin());
  }
  return readings;
}

// Removes each sensor without a reading, for which PGM would use the network file's values.
void apply_readings(const std::unordered_map<Id, grid::Reading>& readings, grid::Network& network) {
  const grid::SensorCatalog catalog(network);
  network.sensors.clear();
  network.streams.clear();
  network.excluded_sensors.clear();
  for (const grid::SensorCatalog::Entry& entry : catalog.get_entries()) {
    if (const auto reading = readings.find(entry.sensor.id);
        reading != readings.end() && (reading->second.is_usable(0) || reading->second.is_usable(1))) {
      network.sensors.push_back(restore_sensor(entry.sensor, reading->second, entry.u_rated));
    } else {
      network.names.erase(entry.sensor.id);
    }
  }
}

// Only an update dataset can label a reading as held or pseudo.
std::string format_updates(const std::unordered_map<Id, grid::Reading>& readings, const grid::Network& network) {
  grid::Scenario scenario;
  for (const grid::Sensor& sensor : network.sensors) {
    scenario.sensors.push_back({sensor.id, sensor.component, sensor.phases, readings.at(sensor.id).origin});
  }
  return grid::format_scenarios({&scenario, 1});
}

// A version of release 0.1.0 has none.
grid::FixedTolerances read_tolerances(const api::Json& topology) {
  const api::Json values = topology.value("tolerances", api::Json::object());
  grid::FixedTolerances tolerances;
  std::ranges::transform(grid::kToleranceDefinitions, tolerances.begin(), [&values](const auto& definition) {
    return values.value(std::string(definition.name), definition.starting_value);
  });
  return tolerances;
}

std::string format_voltages(const api::Report& estimate) {
  const api::Table& buses = estimate.get_table("buses");
  api::Json::array_t nodes;
  for (std::size_t row = 0; row < buses.row_count; ++row) {  // NaN is written as null.
    nodes.push_back({{"id", buses.get_column<api::IdColumn>("id")[row]},
                     {"u_pu", buses.get_column<api::NumberColumn>("u_pu")[row]},
                     {"u_angle", buses.get_column<api::NumberColumn>("u_angle")[row]},
                     {"u_sigma_pu", buses.get_column<api::NumberColumn>("u_sigma_pu")[row]},
                     {"status", buses.get_column<api::LabelColumn>("status")[row].value()}});
  }
  return api::format_json({{"version", "1.0"},
                           {"type", "sym_output"},
                           {"is_batch", false},
                           {"attributes", api::Json::object()},
                           {"data", {{"node", std::move(nodes)}}},
                           {"gridse", estimate.metadata}});
}

}  // namespace

grid::Sensor restore_sensor(grid::Sensor sensor, const grid::Reading& reading, double u_rated) {
  const auto& [value, variance] = std::tie(reading.value, reading.variance);
  switch (grid::get_quantity(sensor.component)) {
    case grid::Quantity::kVoltage:
      sensor.component = Component::kSymVoltageSensor;
      sensor.phases = {{.measured = {value[0] * u_rated, reading.is_usable(1) ? std::optional(value[1]) : std::nullopt},
                        .sigma = std::sqrt(variance[0]) * u_rated}};
      break;
    case grid::Quantity::kPower:
      sensor.component = Component::kSymPowerSensor;
      sensor.phases = {grid::SensorValues()};
      for (const std::size_t part : {0, 1}) {
        if (reading.is_usable(part)) {
          sensor.phases[0].measured[part] = value[part] * kBasePower;
          sensor.phases[0].component_sigma[part] = std::sqrt(variance[part]) * kBasePower;
        }
      }
      break;
    case grid::Quantity::kCurrent:
      sensor.component = Component::kSymCurrentSensor;
      sensor.phases = {restore_current(reading, grid::compute_base_current(u_rated))};
      break;
  }
  return sensor;
}

std::int64_t export_case(ClusterClient& client, const std::string& snapshot,
                         const std::filesystem::path& output_directory) {
  const api::Report estimate = client.fetch_report("/v1/estimates/" + snapshot);
  const std::int64_t snapshot_id = estimate.metadata.at("snapshot_id");
  if (estimate.tables.empty()) {
    throw InputError("snapshot {} was skipped: {}", snapshot_id, estimate.metadata.at("reason").get<std::string>());
  }
  const std::string topology_target = "/v1/topology/" + estimate.metadata.at("topology_version").dump();
  grid::Network network = grid::parse_network(client.fetch_body(topology_target + "/network"));
  const api::Json topology = client.fetch_json(topology_target);
  network.tolerances = read_tolerances(topology);
  const api::Report inputs = client.fetch_report(fmt::format("/v1/estimates/{}/inputs", snapshot_id));
  const std::unordered_map<Id, grid::Reading> readings = collect_readings(inputs.get_table("readings"));
  apply_readings(readings, network);
  std::filesystem::create_directories(output_directory);
  write_file_atomically(output_directory / "input.json", grid::format_network(network));
  write_file_atomically(output_directory / "updates.json", format_updates(readings, network));
  write_file_atomically(output_directory / "sym_output.json", format_voltages(estimate));
  if (topology.contains("calibration_version")) {
    write_file_atomically(output_directory / "calibration.json", client.fetch_body(topology_target + "/calibration"));
  }
  return snapshot_id;
}

}  // namespace gridse::client
