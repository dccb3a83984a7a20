#include "telemetry/dry_run/commands.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/cluster.h"
#include "common/error_context.h"
#include "common/file_io.h"
#include "grid/network_json.h"
#include "telemetry/dry_run/diagnosis.h"
#include "telemetry/dry_run/unmapped_samples.h"
#include "telemetry/text.h"

namespace gridse::telemetry {
namespace {

grid::Network load_network(const std::filesystem::path& path, bool is_three_phase) {
  grid::Network network = grid::load_network(path);
  network.is_three_phase |= is_three_phase;
  return network;
}

void print_source(const SourceStatus& status) {
  fmt::print("source {}: {}", status.get_name(), status.is_connected() ? "connected" : "not connected");
  for (const auto& [name, count] : status.get_counters()) fmt::print(", {} {}", name, count);
  fmt::print("{}{}\n", status.get_last_error().empty() ? "" : "; last error: ", status.get_last_error());
}

void print_suspect_sensor(const PointMap& map, Id sensor_id, const Diagnosis& diagnosis) {
  std::set<std::size_t> row_numbers;
  for (const Point& point : std::ranges::equal_range(map.points, sensor_id, {}, &Point::element_id))
    row_numbers.insert(point.row_number);
  fmt::print("suspect: row {}, sensor {}: {} ({})\n", fmt::join(row_numbers, " and "), sensor_id, diagnosis.cause,
             diagnosis.evidence);
}

std::string describe_silence(const PointObservation& observation) {
  if (!observation.error.empty()) return remove_invalid_utf8(observation.error);
  if (!observation.value) return "no value has arrived";
  if (!observation.age)
    return "its values have no time, and are retained or miss the snapshots; set hold_s or tolerance_ms";
  return fmt::format("its time was {:.3f} s {} its arrival; check the device's clock, time_zone and hold_s",
                     std::abs(std::chrono::duration<double>(*observation.age).count()),
                     observation.age->count() < 0 ? "after" : "before");
}

// A state that differs from the network's may be read the wrong way round, which no message can show.
void print_differing_states(const PointMap& map, const Recording& recording) {
  for (Index index = 0; index < recording.observations.size(); ++index) {
    const Point& point = map.points[index];
    const std::optional<double> value = recording.observations[index].value;
    if (point.kind != PointKind::kStatus || !value ||
        std::ranges::count(point.attributes, static_cast<int>(*value), &SwitchAttribute::initial_value) > 0) {
      continue;
    }
    fmt::print("differs: row {}, element {} is reported {}, but the network has it {}\n", point.row_number,
               point.element_id, *value == 0 ? "open" : "closed", *value == 0 ? "closed" : "open");
  }
}

void print_time_proposals(const TelemetryModel& model, const Recording& recording) {
  std::map<Index, std::set<bool>> time_presences;  // by source index
  for (Index point = 0; point < recording.observations.size(); ++point) {
    const PointObservation& observation = recording.observations[point];
    if (!observation.value || !model.map.points[point].get_encoding().time_key.empty()) continue;
    time_presences[*model.point_sources[point]].insert(observation.age.has_value());
  }
  for (const auto& [index, presences] : time_presences) {
    const SourceConfig& source = model.config.sources[index];
    if (presences.size() > 1 || source.time_source != TimeSource::kPerMessage ||
        source.find_broker_options() == nullptr) {
      continue;
    }
    fmt::print("proposal: sources: {}: add {}\n", source.name,
               presences.contains(true) ? R"(`time = "device"`, because each value has a time)"
                                        : R"(`time = "arrival"`, because no value has a time with a zone)");
  }
}

// Returns the number of edits.
std::size_t print_required_edits(const TelemetryModel& model, const Recording& recording) {
  const std::vector<Index> sources = list_undeclared_sources(model);
  for (const Index source : sources) {
    const auto has_counter = [&](std::string_view name) {
      return !recording.statuses.empty() && recording.statuses[source].get_counters().contains(name);
    };
    const bool has_type_2 = has_counter(c37118::kConfiguration2Counter);
    const bool has_one_type = has_type_2 != has_counter(c37118::kConfiguration3Counter);
    fmt::print("edit: {}\n",
               describe_configuration_edit(model.config.sources[source],
                                           has_one_type ? std::optional(has_type_2 ? 2 : 3) : std::nullopt));
  }
  return sources.size();
}

std::size_t print_unmapped_sensors(const TelemetryModel& model) {
  const grid::SensorCatalog& catalog = model.network.catalog;
  std::size_t unmapped_count = 0;
  for (Index stream = 0; stream < catalog.get_stream_names().size(); ++stream) {
    std::vector<Id> ids;
    for (const Index sensor : catalog.get_stream_sensors(stream)) {
      const Id id = catalog.get_entries()[sensor].sensor.id;
      if (!std::ranges::binary_search(model.map.points, id, {}, &Point::element_id)) ids.push_back(id);
    }
    unmapped_count += ids.size();
    const std::string& name = catalog.get_stream_names()[stream];
    if (ids.size() == catalog.get_stream_sensors(stream).size()) {
      fmt::print("no row: all sensors of stream {:?}, which is left to HTTP clients\n", name);
    } else if (!ids.empty()) {
      fmt::print("no row: sensor {} of stream {:?}\n", fmt::join(ids, ", "), name);
    }
  }
  return unmapped_count;
}

}  // namespace

void print_point_map(const std::filesystem::path& network_path, bool is_three_phase,
                     const std::filesystem::path& point_map_path) {
  const IndexedNetwork network(load_network(network_path, is_three_phase));
  const std::string csv = read_file(point_map_path);
  const PointMap map = call_with_error_context(point_map_path.string(), [&] { return parse_point_map(csv, network); });
  print_map_warnings(map);
  for (const Point& point : map.points) fmt::print("{}\n", describe_point(point));
}

bool run_dry_run(const DryRunOptions& options) {
  const auto shared_model = std::make_shared<TelemetryModel>(
      load_telemetry_model(options.config_path, load_network(options.network_path, options.is_three_phase)));
  const TelemetryModel& model = *shared_model;
  print_map_warnings(model.map);
  if (std::filesystem::exists(options.draft_path)) {
    throw InputError("--draft: {} exists already", options.draft_path.string());
  }
  Recording recording;
  if (options.snapshot_count > 0) {
    fmt::print(stderr, "Listening to {} sources for {} snapshots\n", model.config.sources.size(),
               options.snapshot_count);
    const Milliseconds period(options.period_ms);
    recording = record_sources(shared_model, {period, model.config.get_wait(protocol::scale_cutoffs(period).inputs)},
                               options.snapshot_count);
  }
  std::ranges::for_each(recording.statuses, print_source);
  report_unmapped_samples(recording.unmapped_samples, options.draft_path);
  const std::size_t unmapped_sensor_count = print_unmapped_sensors(model);
  for (const Index index : recording.silent_points) {
    const Point& point = model.map.points[index];
    fmt::print("silent: row {}, {:?}: {}\n", point.row_number, format_point_address(*point.address),
               describe_silence(recording.observations[index]));
  }
  print_differing_states(model.map, recording);
  print_time_proposals(model, recording);
  const std::map<Id, Diagnosis> errors = find_persistent_errors(model.network, recording.snapshots);
  for (const auto& [sensor_id, diagnosis] : errors) print_suspect_sensor(model.map, sensor_id, diagnosis);
  const std::size_t edit_count = print_required_edits(model, recording);
  fmt::print("{} points, {} silent; {} unmapped addresses; {} sensors without a row; {} suspect sensors\n",
             model.map.points.size(), recording.silent_points.size(), recording.unmapped_samples.size(),
             unmapped_sensor_count, errors.size());
  return edit_count == 0 && errors.empty() && recording.silent_points.empty() &&
         std::ranges::all_of(recording.statuses, &SourceStatus::is_connected);
}

}  // namespace gridse::telemetry
