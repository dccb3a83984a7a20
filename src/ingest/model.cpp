#include "ingest/model.h"

#include <algorithm>

#include "common/input_error.h"
#include "common/parse_number.h"
#include "ingest/mqtt/connection.h"
#include "ingest/mqtt/payload.h"

namespace gridse::ingest {
namespace {

void check_c37118_point(const Point& point, const IndexedNetwork& network) {
  const auto& [source, group, key] = *point.address;
  if (const auto pmu_id = parse_number<std::uint16_t>(group);
      !pmu_id || std::to_string(*pmu_id) != group || key.empty()) {
    throw InputError("address: expected {}/PMU_ID#CHANNEL, got {:?}", source, format_point_address(*point.address));
  }
  if (point.hold) throw InputError("hold_s: only a point of an MQTT source can be held");
  if (const PointEncoding& encoding = point.get_encoding();
      !encoding.quality_key.empty() || !encoding.good_values.is_empty() || !encoding.time_key.empty()) {
    throw InputError("quality_key, good_values, time_key: they apply only to a point of an MQTT source");
  }
  if (point.kind == PointKind::kAngle) throw InputError("unit: a phasor's row gives its angle too; remove this row");
  if (point.kind != PointKind::kCurrent) return;
  const grid::Sensor& sensor = network.get_sensor(point.element_id).sensor;
  if (!sensor.phases.front().component_sigma[1]) {
    throw InputError("sensor: {} needs an i_angle_sigma in the network", point.element_id);
  }
  if (sensor.angle_measurement_type != grid::AngleType::kGlobal) {
    throw InputError("sensor: {} has a local angle_measurement_type, but a phasor's angle is global", point.element_id);
  }
}

void check_mqtt_point(const Point& point) {
  if (!mqtt::is_valid_topic(point.address->group) || point.address->key == mqtt::kTimeKey) {
    throw InputError("address: expected a topic without wildcards and a key other than {}, got {:?}", mqtt::kTimeKey,
                     format_point_address(*point.address));
  }
  const bool is_magnitude = point.kind == PointKind::kVoltage || point.kind == PointKind::kCurrent;
  if (is_magnitude && (point.is_inverted || point.angle_offset != 0)) {
    throw InputError("sign, angle_offset_deg: neither applies to a magnitude; set angle_offset_deg in the angle's row");
  }
}

Index get_source_index(const PointAddress& address, const TelemetryConfig& config) {
  const auto source = std::ranges::find(config.sources, address.source, &SourceConfig::name);
  if (source == config.sources.end()) throw InputError("address: the configuration has no source {:?}", address.source);
  return source - config.sources.begin();
}

void check_point(const Point& point, const TelemetryConfig& config, const IndexedNetwork& network) {
  if (point.pseudo && !point.pseudo->profile.empty() && !config.profiles.contains(point.pseudo->profile)) {
    throw InputError("profile: the configuration has no profile {:?}", point.pseudo->profile);
  }
  if (!point.address) return;
  const SourceConfig& source = config.sources[get_source_index(*point.address, config)];
  std::holds_alternative<mqtt::ClientOptions>(source.options) ? check_mqtt_point(point)
                                                              : check_c37118_point(point, network);
}

void bind_point(Index point_index, TelemetryModel& model) {
  Point& point = model.map.points[point_index];
  if (!point.address) return;
  const Index source = get_source_index(*point.address, model.config);
  PointGroup& group = model.groups[source][point.address->group];
  if (const auto* options = std::get_if<mqtt::ClientOptions>(&model.config.sources[source].options)) {
    for (std::string key = point.address->key; !key.empty();) {
      key = get_container_key(key);
      group.points_by_container[key].push_back(point_index);
    }
    point.status_encoding = options->status_encoding;
  }
  model.point_sources[point_index] = source;
  group.points_by_key.emplace(point.address->key, point_index);
  if (point.hold) model.max_hold = std::max(model.max_hold, point.hold->age_limit);
  if (point.hold && point.hold->is_reported_on_change) group.on_change_points.push_back(point_index);
}

void set_topics(const std::map<std::string, PointGroup>& groups, const PointMap& map, mqtt::ClientOptions& options) {
  const std::set filters(options.topic_filters.begin(), options.topic_filters.end());
  for (const auto& [topic, group] : groups) {
    if (filters.empty() || filters.contains(topic) ||
        std::ranges::any_of(filters, std::bind_front(mqtt::matches_topic_filter, topic))) {
      options.expected_topics.push_back(topic);
      const auto is_switch = [&](const auto& entry) { return !map.points[entry.second].is_measurement(); };
      if (std::ranges::any_of(group.points_by_key, is_switch)) options.switch_topics.push_back(topic);
    }
  }
  if (filters.empty()) options.topic_filters = options.expected_topics;
}

}  // namespace

TelemetryModel::TelemetryModel(TelemetryConfig telemetry_config, IndexedNetwork indexed_network,
                               const PointMapReader& read_point_map)
    : config(std::move(telemetry_config)),
      network(std::move(indexed_network)),
      map(read_point_map(network, [this](const Point& point) { check_point(point, config, network); })),
      groups(config.sources.size()),
      point_sources(map.points.size()) {
  for (Index point = 0; point < map.points.size(); ++point) bind_point(point, *this);
  for (Index source = 0; source < config.sources.size(); ++source) {
    auto* options = std::get_if<mqtt::ClientOptions>(&config.sources[source].options);
    if (options != nullptr) set_topics(groups[source], map, *options);
  }
}

TelemetryModel load_telemetry_model(const std::filesystem::path& config_path, grid::Network network,
                                    UnknownElements unknown_elements, const RemovedSensors& removed_sensors) {
  const TelemetryConfig config = load_telemetry_config(config_path);
  for (const SourceConfig& source : config.sources) {
    if (source.error.empty() || unknown_elements == UnknownElements::kSkipInvalid) continue;
    throw InputError("{}: {}", config_path.string(), source.error);
  }
  return {config, IndexedNetwork(std::move(network)),
          [&](const IndexedNetwork& indexed_network, const PointCheck& check) {
            return load_point_map(config.point_map_path, indexed_network, unknown_elements, check, removed_sensors);
          }};
}

}  // namespace gridse::ingest
