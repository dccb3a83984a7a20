#include "telemetry/model.h"

#include <algorithm>

#include "common/error_context.h"
#include "common/file_io.h"
#include "common/parse_number.h"
#include "telemetry/dnp3/objects.h"
#include "telemetry/iec104/asdu.h"
#include "telemetry/mqtt/connection.h"
#include "telemetry/mqtt/payload.h"

namespace gridse::telemetry {
namespace {

// Without a confirmation by the link, so also the limit of a point that is only polled.
constexpr Milliseconds kDefaultOutstationHold{300'000};

// Returns nothing unless `text` is the number's usual form, which a source uses in its messages.
template <typename Number>
std::optional<Number> parse_address_number(std::string_view text) {
  const std::optional<Number> number = parse_number<Number>(text);
  return number && std::to_string(*number) == text ? number : std::nullopt;
}

void refuse_mqtt_columns(const Point& point) {
  if (const PointEncoding& encoding = point.get_encoding();
      !encoding.quality_key.empty() || !encoding.good_values.is_empty() || !encoding.time_key.empty() ||
      !encoding.exponent_key.empty()) {
    throw InputError("quality_key, good_values, time_key, exponent_key: they apply only to a point of an MQTT source");
  }
}

void refuse_rotated_magnitude(const Point& point) {
  const bool is_magnitude = point.kind == PointKind::kVoltage || point.kind == PointKind::kCurrent;
  if (is_magnitude && (point.is_inverted || point.angle_offset != 0)) {
    throw InputError("sign, angle_offset_deg: neither applies to a magnitude; set angle_offset_deg in the angle's row");
  }
}

// Adds the point's common address to `options`.
void check_outstation_point(const Point& point, outstation::ClientOptions& options) {
  const auto& [source, group, key] = *point.address;
  const std::string_view prefix = std::string_view(group).substr(0, group.find('/'));
  const auto index = prefix == group || !key.empty()
                         ? std::nullopt
                         : parse_address_number<std::uint32_t>(std::string_view(group).substr(prefix.size() + 1));
  if (options.protocol == outstation::Protocol::kIec104) {
    const auto station = parse_address_number<std::uint16_t>(prefix);
    if (!station || station == iec104::kGlobalAddress || !index || *index > iec104::kMaxObjectAddress) {
      throw InputError("address: expected {}/COMMON_ADDRESS/OBJECT_ADDRESS, got {:?}", source,
                       format_point_address(*point.address));
    }
    options.common_addresses.insert(*station);
  } else if (!index || std::ranges::count(dnp3::kPointTypeNames, prefix) == 0) {
    throw InputError("address: expected {}/TYPE/INDEX with one of the types {}, got {:?}", source,
                     fmt::join(dnp3::kPointTypeNames, ", "), format_point_address(*point.address));
  }
  if (point.is_synchronized) throw InputError("unit: an outstation has no synchronized angles");
  refuse_mqtt_columns(point);
  refuse_rotated_magnitude(point);
}

void check_c37118_point(const Point& point, const IndexedNetwork& network) {
  const auto& [source, group, key] = *point.address;
  if (!parse_address_number<std::uint16_t>(group) || key.empty()) {
    throw InputError("address: expected {}/PMU_ID#CHANNEL, got {:?}", source, format_point_address(*point.address));
  }
  if (point.hold) throw InputError("hold_s: a point of a C37.118 source cannot be held");
  refuse_mqtt_columns(point);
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

// Adds the point's array selectors to `options`.
void check_mqtt_point(const Point& point, mqtt::ClientOptions& options) {
  if (!mqtt::is_valid_topic(point.address->group) || point.address->key == mqtt::kTimeKey) {
    throw InputError("address: expected a topic without wildcards and a key other than {}, got {:?}", mqtt::kTimeKey,
                     format_point_address(*point.address));
  }
  refuse_rotated_magnitude(point);
  const PointEncoding& encoding = point.get_encoding();
  for (const std::string* key :
       {&point.address->key, &encoding.quality_key, &encoding.time_key, &encoding.exponent_key}) {
    if (key->find('[') != std::string::npos)
      mqtt::add_array_selectors(*key, options.array_selectors[point.address->group]);
  }
}

Index get_source_index(const PointAddress& address, const TelemetryConfig& config) {
  const auto source = std::ranges::find(config.sources, address.source, &SourceConfig::name);
  if (source == config.sources.end()) throw InputError("address: the configuration has no source {:?}", address.source);
  return source - config.sources.begin();
}

void check_point(const Point& point, TelemetryConfig& config, const IndexedNetwork& network) {
  if (point.pseudo && !point.pseudo->profile.empty() && !config.profiles.contains(point.pseudo->profile)) {
    throw InputError("profile: the configuration has no profile {:?}", point.pseudo->profile);
  }
  if (!point.address) return;
  auto& options = config.sources[get_source_index(*point.address, config)].options;
  if (auto* broker = std::get_if<mqtt::ClientOptions>(&options)) {
    check_mqtt_point(point, *broker);
  } else if (auto* outstation = std::get_if<outstation::ClientOptions>(&options)) {
    check_outstation_point(point, *outstation);
  } else {
    check_c37118_point(point, network);
  }
}

void bind_point(Index point_index, TelemetryModel& model) {
  Point& point = model.map.points[point_index];
  if (!point.address) return;
  const Index source = get_source_index(*point.address, model.config);
  PointGroup& group = model.groups[source][point.address->group];
  if (const auto* options = model.config.sources[source].find_broker_options()) {
    for (std::string_view key = point.address->key; !(key = mqtt::get_container_key(key)).empty();) {
      group.points_by_container[std::string(key)].push_back(point_index);
    }
    point.status_encoding = options->status_encoding;
  }
  model.point_sources[point_index] = source;
  group.points_by_key.emplace(point.address->key, point_index);
  if (model.is_outstation_point(point_index) && point.is_measurement()) {
    if (!point.hold) point.hold = {kDefaultOutstationHold, kDefaultDriftInSigmas * point.sigma, false, true};
    point.hold->is_reported_on_change = !point.is_only_polled;
  } else if (point.hold && point.hold->is_reported_on_change) {
    group.on_change_points.push_back(point_index);
  }
  if (point.hold) model.max_hold = std::max(model.max_hold, point.hold->age_limit);
}

void set_topics(const PointGroups& groups, const PointMap& map, mqtt::ClientOptions& options) {
  const std::set filters(options.topic_filters.begin(), options.topic_filters.end());
  for (const auto& [topic, group] : groups) {
    if (filters.empty() || filters.contains(topic) ||
        std::ranges::any_of(filters, std::bind_front(mqtt::matches_topic_filter, topic))) {
      options.expected_topics.push_back(topic);
      const auto is_state = [&map](const auto& entry) { return !map.points[entry.second].is_measurement(); };
      if (std::ranges::any_of(group.points_by_key, is_state)) options.state_topics.push_back(topic);
    }
  }
  std::ranges::sort(options.expected_topics);
  std::ranges::sort(options.state_topics);
  if (filters.empty()) options.topic_filters = options.expected_topics;
}

}  // namespace

TelemetryModel::TelemetryModel(TelemetryConfig telemetry_config, IndexedNetwork indexed_network,
                               std::string_view point_map_csv)
    : config(std::move(telemetry_config)),
      network(std::move(indexed_network)),
      map(call_with_error_context(config.point_map_path.string(),
                                  [&] {
                                    return parse_point_map(point_map_csv, network, [this](const Point& point) {
                                      check_point(point, config, network);
                                    });
                                  })),
      groups(config.sources.size()),
      point_sources(map.points.size()) {
  for (Index point = 0; point < map.points.size(); ++point) bind_point(point, *this);
  for (Index source = 0; source < config.sources.size(); ++source) {
    auto* options = std::get_if<mqtt::ClientOptions>(&config.sources[source].options);
    if (options != nullptr) set_topics(groups[source], map, *options);
  }
}

TelemetryModel load_telemetry_model(const std::filesystem::path& config_path, grid::Network network) {
  const TelemetryConfig config = load_telemetry_config(config_path);
  return {config, IndexedNetwork(std::move(network)), read_file(config.point_map_path)};
}

// Both types of configuration frame describe digital bits alike.
std::vector<Index> list_undeclared_sources(const TelemetryModel& model) {
  std::set<Index> sources;
  for (Index point = 0; point < model.map.points.size(); ++point) {
    const std::optional<Index> source = model.point_sources[point];
    if (!source || model.map.points[point].kind == PointKind::kStatus) continue;
    const auto* options = std::get_if<c37118::ClientOptions>(&model.config.sources[*source].options);
    if (options != nullptr && !options->address && !options->configuration_type) sources.insert(*source);
  }
  return {sources.begin(), sources.end()};
}

std::string describe_configuration_edit(const SourceConfig& source, std::optional<int> type) {
  return fmt::format("sources: {}: add {}", source.name,
                     type ? fmt::format("`configuration = {0}`, because the device sends CFG-{0}", *type)
                          : "`configuration = 2` if the rows assume the scales of CFG-2, or `configuration = 3` for "
                            "those of CFG-3; an unsolicited stream may send either");
}

}  // namespace gridse::telemetry
