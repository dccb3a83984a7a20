#pragma once

// A telemetry configuration, its point map and its network, checked against each other and indexed. Only
// rebind_points changes it.

#include "ingest/config.h"
#include "ingest/points/point_map.h"

namespace gridse::ingest {

// Returns the key of the object or array that has the member `key`, which is not empty.
inline std::string get_container_key(const std::string& key) {
  const std::size_t dot = key.rfind('.');
  return key.substr(0, dot == std::string::npos ? 0 : dot);
}

// The points of one PMU or one topic.
struct PointGroup {
  boost::unordered_flat_map<std::string, Index> points_by_key;
  // By the key of each object or array that encloses a point's value. That of the payload itself is empty.
  boost::unordered_flat_map<std::string, std::vector<Index>> points_by_container;
  std::vector<Index> on_change_points;
};

// A point index is an index into map.points, and a source index one into config.sources.
struct TelemetryModel {
  using PointMapReader = std::function<PointMap(const IndexedNetwork&, const PointCheck&)>;

  // Subscribes each MQTT source without topic filters to its mapped topics. Throws InputError.
  TelemetryModel(TelemetryConfig telemetry_config, IndexedNetwork indexed_network,
                 const PointMapReader& read_point_map);

  TelemetryConfig config;
  IndexedNetwork network;
  PointMap map;
  std::vector<std::map<std::string, PointGroup>> groups;  // by source index, then by name
  std::vector<std::optional<Index>> point_sources;        // by point index
  Milliseconds max_hold{};
};

// Throws InputError. With kSkipInvalid it accepts invalid sources too.
TelemetryModel load_telemetry_model(const std::filesystem::path& config_path, grid::Network network,
                                    UnknownElements unknown_elements = UnknownElements::kRefuse,
                                    const RemovedSensors& removed_sensors = {});

}  // namespace gridse::ingest
