#include "grid/sensor_catalog.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

#include "grid/sensor_reading.h"

namespace gridse::grid {
namespace {

template <typename Element>
Id get_terminal_node(const Element& element, TerminalType terminal) {
  if constexpr (requires { element.sides; }) {
    return element.sides[static_cast<std::size_t>(terminal) - static_cast<std::size_t>(TerminalType::kSide1)].node;
  } else if constexpr (requires { element.from_node; }) {
    return terminal == TerminalType::kBranchFrom ? element.from_node : element.to_node;
  } else if constexpr (requires { element.node; }) {
    return element.node;
  } else {
    return element.id;
  }
}

struct ProfileHash {
  std::size_t operator()(const Sensor& sensor) const {
    std::size_t hash = 0;
    for (const auto& [measured, sigma, component_sigma] : sensor.phases) {
      boost::hash_combine(hash, std::array{sigma, component_sigma[0], component_sigma[1]});
    }
    return hash;
  }
};

}  // namespace

Index find_terminal_node(const Network& network, const ElementIndex& index, const Sensor& sensor) {
  Id node_id = 0;
  visit_element(network, index.get_element(sensor.measured_object),
                [&](const auto& element) { node_id = get_terminal_node(element, sensor.measured_terminal_type); });
  return index.get_element(node_id).index;
}

SensorCatalog::SensorCatalog(const Network& network) : FrameCatalog(network.is_three_phase) {
  const ElementIndex index(network);
  entries_.reserve(network.sensors.size());
  sensor_indices_.reserve(network.sensors.size());
  for (const Sensor& sensor : network.sensors) {
    sensor_indices_.emplace(sensor.id, entries_.size());
    entries_.push_back({sensor, network.nodes[find_terminal_node(network, index, sensor)].u_rated});
  }

  std::map<std::string_view, std::vector<Index>> streams;
  std::vector<std::vector<Index>*> stream_by_sensor(entries_.size(), &streams[kDefaultStream]);
  for (const auto& [name, sensor_ids] : network.streams) {
    std::vector<Index>& stream = streams[name];
    for (const Id id : sensor_ids) {
      stream_by_sensor[sensor_indices_.at(id)] = &stream;
    }
  }
  for (Index sensor = 0; sensor < entries_.size(); ++sensor) {
    stream_by_sensor[sensor]->push_back(sensor);
  }
  std::erase_if(streams, [](const auto& stream) { return stream.second.empty(); });
  for (auto& [name, sensors] : streams) {
    for (const Index sensor : sensors) {
      entries_[sensor].stream = static_cast<Index>(stream_names_.size());
    }
    stream_names_.emplace_back(name);
    stream_sensors_.push_back(std::move(sensors));
  }
  add_members();
}

SensorCatalog::SensorCatalog(std::vector<Entry> entries, std::vector<std::string> stream_names, bool is_three_phase)
    : FrameCatalog(is_three_phase), entries_(std::move(entries)) {
  stream_names_ = std::move(stream_names);
  stream_sensors_.resize(stream_names_.size());
  sensor_indices_.reserve(entries_.size());
  for (Index sensor = 0; sensor < entries_.size(); ++sensor) {
    sensor_indices_.emplace(entries_[sensor].sensor.id, sensor);
    stream_sensors_[entries_[sensor].stream].push_back(sensor);
  }
  add_members();
}

void SensorCatalog::add_members() {
  boost::unordered_flat_map<Sensor, Index, ProfileHash> profile_indices;
  members_.reserve(entries_.size());
  for (Sensor profile; const auto& [sensor, u_rated, stream] : entries_) {
    profile.component = sensor.component;
    profile.angle_measurement_type = sensor.angle_measurement_type;
    profile.phases = sensor.phases;
    for (SensorValues& phase : profile.phases) phase.measured = {};
    const auto [entry, is_new] = profile_indices.try_emplace(profile, profiles_.size());
    if (is_new) profiles_.push_back(profile);
    const std::optional<std::array<double, 2>> variances = find_default_variances(profile, u_rated);
    members_.push_back({sensor.id, stream, entry->second, sensor.component, variances.has_value(),
                        variances.value_or(Reading().variance), u_rated});
  }
}

std::optional<Index> FrameCatalog::find_sensor(Id id) const {
  const auto entry = sensor_indices_.find(id);
  return entry == sensor_indices_.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<Index> FrameCatalog::find_stream(std::string_view name) const {
  const auto match = std::ranges::lower_bound(stream_names_, name, std::less<>());
  if (match == stream_names_.end() || *match != name) {
    return std::nullopt;
  }
  return static_cast<Index>(match - stream_names_.begin());
}

}  // namespace gridse::grid
