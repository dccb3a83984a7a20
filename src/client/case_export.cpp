#include "client/case_export.h"

#include <numbers>
#include <set>
#include <unordered_map>

#include "common/file_io.h"
#include "grid/model_transition.h"
#include "grid/network_json.h"
#include "grid/planning/branch_model.h"
#include "grid/scenario.h"
#include "grid/sensor_catalog.h"
#include "results/residuals.h"
#include "wire/binary_report.h"

namespace gridse::client {
namespace {

using grid::Component;
using results::convert_reading_to_si;

// A current's rectangular variances mix its radial and tangential ones by the angle. Near 45 degrees they do not
// determine the mix, and any mix gives the same reading. The sum of three phases may have no exact symmetric form.
grid::SensorValues restore_current(const grid::Reading& reading, double base_current) {
  if (!reading.is_usable(1)) {
    return {.measured = {convert_reading_to_si(reading.value[0], base_current)},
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
  return {.measured = {convert_reading_to_si(std::abs(current), base_current), std::arg(current)},
          .component_sigma = {std::sqrt(magnitude_variance) * base_current, std::sqrt(angle_variance)}};
}

// By sensor ID. A sensor has only the first reading, unless it is an asymmetric one of a per-phase network.
using Readings = std::unordered_map<Id, std::array<grid::Reading, grid::kPhaseCount>>;

Readings collect_readings(const api::Table& table, bool is_three_phase) {
  const auto& ids = table.get_column<api::IdColumn>("id");
  const auto& quantities = table.get_column<api::LabelColumn>("quantity");
  const auto& values = table.get_column<api::NumberColumn>("value");
  const auto& variances = table.get_column<api::NumberColumn>("variance");
  const auto& origins = table.get_column<api::LabelColumn>("origin");
  const api::IdColumn phases = is_three_phase ? table.get_column<api::IdColumn>("phase") : api::IdColumn(ids.size());
  Readings readings;
  for (std::size_t row = 0; row < table.row_count; ++row) {
    const auto quantity = quantities[row];
    const std::size_t component = quantity == "u_angle" || quantity == "q_pu" || quantity == "i_imag_pu" ? 1 : 0;
    grid::Reading& reading = readings[ids[row]].at(std::max(phases[row] - 1, 0));
    reading.value[component] = values[row];
    reading.variance[component] = variances[row];
    // The estimator uses the least trusted origin of a sensor's values.
    grid::Origin& origin = readings[ids[row]][0].origin;
    origin = std::max(origin, static_cast<grid::Origin>(std::ranges::find(grid::kOriginNames, origins[row].value()) -
                                                        grid::kOriginNames.begin()));
  }
  return readings;
}

void assign_phase_sigmas(const grid::SensorValues& sigmas, grid::Sensor& sensor) {
  const bool is_power = grid::get_quantity(sensor.component) == grid::Quantity::kPower;
  for (grid::SensorValues& values : sensor.phases) {
    // Only a power has sigmas for each phase.
    const bool has_sigmas = is_power || &values == sensor.phases.data();
    values.sigma = has_sigmas ? sigmas.sigma : std::nullopt;
    for (const std::size_t part : {0, 1}) {
      if (!is_power || !values.component_sigma[part])
        values.component_sigma[part] = has_sigmas ? sigmas.component_sigma[part] : std::nullopt;
    }
  }
}

// The inverse of grid::convert_phase_update. A phase without a reading gets the sigmas of another.
grid::Sensor restore_phases(const grid::SensorCatalog::Entry& entry, std::span<const grid::Reading> readings) {
  grid::Sensor sensor = entry.sensor;
  const grid::Quantity quantity = grid::get_quantity(sensor.component);
  const double scale = quantity == grid::Quantity::kPower     ? 1.0 / grid::kPhaseCount
                       : quantity == grid::Quantity::kVoltage ? std::numbers::inv_sqrt3
                                                              : 1;
  grid::SensorValues sigmas;
  for (std::size_t phase = 0; phase < grid::kPhaseCount; ++phase) {
    grid::Reading reading = readings[phase];
    sensor.phases[phase] = {};
    if (!reading.is_usable(0) && !reading.is_usable(1)) continue;
    for (std::size_t part = 0; part < (quantity == grid::Quantity::kVoltage ? 1 : 2); ++part) {
      reading.value[part] *= scale;
      reading.variance[part] *= scale * scale;
    }
    const grid::SensorValues& values = sensor.phases[phase] =
        restore_sensor(entry.sensor, reading, entry.u_rated).phases[0];
    sigmas.sigma = values.sigma;
    for (const std::size_t part : {0, 1}) {
      if (values.component_sigma[part]) sigmas.component_sigma[part] = values.component_sigma[part];
    }
  }
  assign_phase_sigmas(sigmas, sensor);
  return sensor;
}

// A sensor without a reading keeps only its sigmas.
void apply_phase_readings(const Readings& readings, grid::Network& network) {
  const grid::SensorCatalog catalog(network);
  network.streams.clear();
  for (auto sensor = network.sensors.begin(); const grid::SensorCatalog::Entry& entry : catalog.get_entries()) {
    if (const auto match = readings.find(sensor->id); match == readings.end()) {
      for (grid::SensorValues& values : sensor->phases) values.measured = {};
    } else {
      *sensor = grid::is_asymmetric_sensor(sensor->component)
                    ? restore_phases(entry, match->second)
                    : restore_sensor(*sensor, match->second[0], entry.u_rated);
    }
    ++sensor;
  }
}

// PGM would use the network file's values of a sensor without a reading. A power or voltage sensor stays, with an
// infinite sigma that PGM ignores, because its presence affects priors, merged links and the rows that a pass defers.
// Such a current sensor would make PGM's results NaN.
void apply_readings(const Readings& readings, grid::Network& network) {
  const grid::SensorCatalog catalog(network);
  network.sensors.clear();
  network.streams.clear();
  for (const grid::SensorCatalog::Entry& entry : catalog.get_entries()) {
    if (readings.contains(entry.sensor.id)) {
      network.sensors.emplace_back() = restore_sensor(entry.sensor, readings.at(entry.sensor.id)[0], entry.u_rated);
    } else if (const auto quantity = grid::get_quantity(entry.sensor.component); quantity != grid::Quantity::kCurrent) {
      const bool is_power = quantity == grid::Quantity::kPower;
      grid::Sensor& sensor = network.sensors.emplace_back(entry.sensor);
      sensor.component = is_power ? Component::kSymPowerSensor : Component::kSymVoltageSensor;
      sensor.phases = {
          {.measured = {is_power ? 0 : entry.u_rated, 0}, .sigma = std::numeric_limits<double>::infinity()}};
    } else {
      network.excluded_sensors.erase(entry.sensor.id);
      network.names.erase(entry.sensor.id);
      network.external_ids.erase(entry.sensor.id);
    }
  }
}

// Only an update dataset can label a reading as held or pseudo. It also has the areas, which a cluster would ignore in
// a network file.
std::string format_updates(const Readings& readings, const grid::Network& network, const api::Json& areas) {
  grid::Scenario scenario;
  if (areas.size() > 1) {
    for (const api::Json& area : areas) {
      scenario.areas.push_back(area.at("substation_ids").get<std::vector<Id>>());
    }
  }
  for (const grid::Sensor& sensor : network.sensors) {
    if (readings.contains(sensor.id)) {
      scenario.sensors.push_back({sensor.id, sensor.component, sensor.phases, readings.at(sensor.id)[0].origin});
    }
  }
  return grid::format_scenarios({&scenario, 1});
}

// The cluster has drawn its feeders and zones from the states of `model`, not from those of `network`.
void set_normal_states(grid::Network model, grid::Network& network) {
  grid::TopologyChange change = grid::compute_retained_states(grid::apply_normal_states(std::move(model)), network);
  std::erase_if(change, [](const grid::ElementChange& element) { return grid::is_sensor(element.component); });
  network.normal_states_json = change.empty() ? "" : grid::format_topology_change(change);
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

// The feeders whose zones are all stale.
std::set<Id> list_stale_feeders(const api::Table& zones) {
  const auto& feeder_ids = zones.get_column<api::IdColumn>("feeder_id");
  const auto& statuses = zones.get_column<api::LabelColumn>("status");
  std::set<Id> stale_ids(feeder_ids.begin(), feeder_ids.end());
  for (std::size_t row = 0; row < zones.row_count; ++row) {
    if (statuses[row] != "stale") {
      stale_ids.erase(feeder_ids[row]);
    }
  }
  return stale_ids;
}

std::vector<Id> list_stale_zones(const api::Table& zones) {
  std::vector<Id> stale_ids;
  for (std::size_t row = 0; row < zones.row_count; ++row) {
    if (zones.get_column<api::LabelColumn>("status")[row] == "stale") {
      stale_ids.push_back(zones.get_column<api::IdColumn>("id")[row]);
    }
  }
  return stale_ids;
}

// NaN is written as null.
api::Json describe_voltage(const api::Table& table, std::size_t row) {
  return {{"u_pu", table.get_column<api::NumberColumn>("u_pu")[row]},
          {"u_angle", table.get_column<api::NumberColumn>("u_angle")[row]},
          {"u_sigma_pu", table.get_column<api::NumberColumn>("u_sigma_pu")[row]},
          {"status", table.get_column<api::LabelColumn>("status")[row].value()}};
}

api::Json::array_t describe_nodes(const api::Report& estimate, bool is_three_phase) {
  const api::Table& table = estimate.get_table(is_three_phase ? "phases" : "buses");
  const auto& ids = table.get_column<api::IdColumn>(is_three_phase ? "bus_id" : "id");
  api::Json::array_t nodes;
  for (std::size_t row = 0; row < table.row_count; ++row) {
    if (row == 0 || ids[row] != ids[row - 1]) nodes.push_back({{"id", ids[row]}});
    const api::Json values = describe_voltage(table, row);
    for (const auto& [name, value] : values.items()) {
      api::Json& member = nodes.back()[name];
      if (is_three_phase && member.is_null()) member = api::Json::array_t(grid::kPhaseCount);
      (is_three_phase ? member.at(table.get_column<api::IdColumn>("phase")[row] - 1) : member) = value;
    }
  }
  return nodes;
}

std::string format_voltages(const api::Report& estimate, bool is_three_phase) {
  api::Json metadata = estimate.metadata;
  metadata["stale_feeder_ids"] = list_stale_feeders(estimate.get_table("zones"));
  metadata["stale_zone_ids"] = list_stale_zones(estimate.get_table("zones"));
  return api::format_json({{"version", "1.0"},
                           {"type", is_three_phase ? "asym_output" : "sym_output"},
                           {"is_batch", false},
                           {"attributes", api::Json::object()},
                           {"data", {{"node", describe_nodes(estimate, is_three_phase)}}},
                           {"gridse", std::move(metadata)}});
}

// Returns the empty string if the estimate has none. The other files of the case do not depend on it.
std::string fetch_fitted_network(const BodyFetcher& fetch_body, std::int64_t snapshot_id) {
  try {
    return fetch_body(fmt::format("/v1/estimates/{}/network", snapshot_id), api::kJsonMediaType);
  } catch (const api::HttpError& error) {
    if (error.status != 422) throw;
    fmt::print(stderr, "The case has no power_flow.json: {}\n", error.what());
    return {};
  }
}

}  // namespace

grid::Sensor restore_sensor(grid::Sensor sensor, const grid::Reading& reading, double u_rated) {
  const auto& [value, variance] = std::tie(reading.value, reading.variance);
  switch (grid::get_quantity(sensor.component)) {
    case grid::Quantity::kVoltage:
      sensor.component = Component::kSymVoltageSensor;
      sensor.phases = {{.measured = {convert_reading_to_si(value[0], u_rated),
                                     reading.is_usable(1) ? std::optional(value[1]) : std::nullopt},
                        .sigma = std::sqrt(variance[0]) * u_rated}};
      break;
    case grid::Quantity::kPower:
      sensor.component = Component::kSymPowerSensor;
      sensor.phases = {grid::SensorValues()};
      for (const std::size_t part : {0, 1}) {
        if (reading.is_usable(part)) {
          sensor.phases[0].measured[part] = convert_reading_to_si(value[part], kBasePower);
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

std::int64_t export_case(const BodyFetcher& fetch_body, const std::string& snapshot,
                         const std::filesystem::path& output_directory) {
  const auto fetch_text = [&](const std::string& target) { return fetch_body(target, api::kJsonMediaType); };
  const auto fetch_report = [&](const std::string& target) {
    return api::decode_binary_report(fetch_body(target, api::kBinaryMediaType));
  };
  const api::Report estimate = fetch_report("/v1/estimates/" + snapshot);
  const std::int64_t snapshot_id = estimate.metadata.at("snapshot_id");
  if (estimate.tables.empty()) {
    throw InputError("snapshot {} was skipped: {}", snapshot_id, estimate.metadata.at("reason").get<std::string>());
  }
  const std::string version = estimate.metadata.at("topology_version").dump();
  const std::string topology_target = "/v1/topology/" + version;
  grid::Network network = grid::parse_network(fetch_text(topology_target + "/network"));
  set_normal_states(grid::parse_network(fetch_text(fmt::format("/v1/models/{}/network", version))), network);
  const api::Json topology = api::Json::parse(fetch_text(topology_target));
  network.tolerances = read_tolerances(topology);
  const api::Report inputs = fetch_report(fmt::format("/v1/estimates/{}/inputs", snapshot_id));
  const Readings readings = collect_readings(inputs.get_table("readings"), network.is_three_phase);
  network.is_three_phase ? apply_phase_readings(readings, network) : apply_readings(readings, network);
  const api::Json areas = api::Json::parse(fetch_text("/v1/areas?version=" + version)).at("areas");
  const bool is_calibrated = topology.contains("calibration_version") || topology.contains("has_kept_causes") ||
                             topology.contains("has_load_profiles");
  const std::string calibration = is_calibrated ? fetch_text(topology_target + "/calibration") : "";
  const std::string fitted_network = fetch_fitted_network(fetch_body, snapshot_id);

  std::filesystem::create_directories(output_directory);
  // They may be those of another snapshot.
  for (const char* name : {"power_flow.json", "calibration.json", "sym_output.json", "asym_output.json"}) {
    std::filesystem::remove(output_directory / name);
  }
  write_file_atomically(output_directory / "input.json", grid::format_network(network));
  write_file_atomically(output_directory / "updates.json", format_updates(readings, network, areas));
  write_file_atomically(output_directory / (network.is_three_phase ? "asym_output.json" : "sym_output.json"),
                        format_voltages(estimate, network.is_three_phase));
  if (!fitted_network.empty()) {
    write_file_atomically(output_directory / "power_flow.json", fitted_network);
  }
  if (!calibration.empty()) {
    write_file_atomically(output_directory / "calibration.json", calibration);
  }
  return snapshot_id;
}

}  // namespace gridse::client
