#include "grid/extension_validation.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/input_error.h"
#include "grid/topology_change.h"

namespace gridse::grid {
namespace {

using GroupByNode = boost::unordered_flat_map<Id, Id>;

constexpr std::size_t kMaxStreamNameLength = 128;

bool check_node_exists(const ElementIndex& index, Id id, std::string_view path, ViolationList& violations) {
  const auto location = index.find_element(id);
  const bool exists = location && location->component == Component::kNode;
  if (!exists) {
    violations.add(path, "", fmt::format("node {} does not exist", id));
  }
  return exists;
}

// `noun` is "zone" or "feeder".
GroupByNode validate_partition(const Network& network, const ElementIndex& index, std::string_view noun,
                               const std::map<Id, std::vector<Id>>& groups, ViolationList& violations) {
  const std::string field = fmt::format("gridse.{}s", noun);
  GroupByNode group_by_node;
  for (const auto& [group_id, node_ids] : groups) {
    const std::string path = fmt::format("{}.{}", field, group_id);
    for (const Id node_id : node_ids) {
      if (check_node_exists(index, node_id, path, violations) && !group_by_node.emplace(node_id, group_id).second) {
        violations.add(
            Component::kNode, node_id, field,
            fmt::format("listed in {0} {1} and again in {0} {2}", noun, group_by_node.at(node_id), group_id));
      }
    }
  }
  for (const Node& node : network.nodes) {
    if (!groups.empty() && !group_by_node.contains(node.id)) {
      violations.add(Component::kNode, node.id, field, fmt::format("not listed in any {}", noun));
    }
  }
  return group_by_node;
}

void validate_partitions(const Network& network, const ElementIndex& index, ViolationList& violations) {
  validate_partition(network, index, "zone", network.zones, violations);
  const GroupByNode feeder_by_node = validate_partition(network, index, "feeder", network.feeders, violations);
  for (const auto& [zone_id, node_ids] : network.zones) {
    std::set<Id> feeder_ids;
    for (const Id node_id : node_ids) {
      if (const auto entry = feeder_by_node.find(node_id); entry != feeder_by_node.end()) {
        feeder_ids.insert(entry->second);
      }
    }
    if (feeder_ids.size() > 1) {
      violations.add(fmt::format("gridse.zones.{}", zone_id), "",
                     fmt::format("expected the nodes of one feeder, got feeders {}", fmt::join(feeder_ids, ", ")));
    }
  }
}

// The name must be usable as one segment of a URL path.
bool is_valid_stream_name(std::string_view name) {
  const auto is_forbidden = [](unsigned char character) { return character < ' ' || character == '/'; };
  return !name.empty() && name.size() <= kMaxStreamNameLength && name != "." && name != ".." &&
         std::ranges::none_of(name, is_forbidden);
}

void validate_streams(const Network& network, const ElementIndex& index, ViolationList& violations) {
  boost::unordered_flat_map<Id, std::string_view> stream_by_sensor;
  stream_by_sensor.reserve(network.sensors.size());
  for (const auto& [name, sensor_ids] : network.streams) {
    if (!is_valid_stream_name(name)) {
      violations.add("gridse.streams", quote_text(name),
                     fmt::format("expected a URL path segment of 1 to {} bytes, without slashes or control characters",
                                 kMaxStreamNameLength));
    }
    for (const Id sensor_id : sensor_ids) {
      const auto location = index.find_element(sensor_id);
      if (!location || !is_sensor(location->component)) {
        violations.add("gridse.streams", quote_text(name), fmt::format("sensor {} does not exist", sensor_id));
      } else if (!stream_by_sensor.emplace(sensor_id, name).second) {
        violations.add(location->component, sensor_id, "gridse.streams",
                       fmt::format("listed in stream {} and again in stream {}",
                                   quote_text(stream_by_sensor.at(sensor_id)), quote_text(name)));
      }
    }
  }
}

}  // namespace

void validate_extension(const Network& network, const ElementIndex& index, ViolationList& violations) {
  for (const auto& [node_id, point] : network.coordinates) {
    check_node_exists(index, node_id, "gridse.coordinates", violations);
  }
  for (const Id id : network.excluded_sensors) {
    if (const auto location = index.find_element(id); !location || !is_sensor(location->component)) {
      violations.add("gridse.excluded_sensors", "", fmt::format("sensor {} does not exist", id));
    }
  }
  try {
    if (!network.normal_states_json.empty()) {
      parse_topology_change(network.normal_states_json, network, index);
    }
  } catch (const InputError& error) {
    violations.add("gridse.normal_states", "", error.what());
  }
  validate_partitions(network, index, violations);
  validate_streams(network, index, violations);
}

}  // namespace gridse::grid
