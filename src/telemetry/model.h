#pragma once

// A telemetry configuration, its point map and its network, checked against each other and indexed. Only
// rebind_points changes it.

#include "telemetry/config.h"
#include "telemetry/points/point_map.h"

namespace gridse::telemetry {

// The points of one PMU or one topic.
struct PointGroup {
  boost::unordered_flat_map<std::string, Index> points_by_key;
  // By the key of each object or array that encloses a point's value, except the payload itself.
  boost::unordered_flat_map<std::string, std::vector<Index>> points_by_container;
  std::vector<Index> on_change_points;
};

using PointGroups = boost::unordered_flat_map<std::string, PointGroup>;  // by name

// A point index is an index into map.points, and a source index one into config.sources.
struct TelemetryModel {
  // Subscribes each MQTT source without topic filters to its mapped topics, and gives each measurement of an outstation
  // a hold. Throws InputError.
  TelemetryModel(TelemetryConfig telemetry_config, IndexedNetwork indexed_network, std::string_view point_map_csv);

  [[nodiscard]] bool is_outstation_point(Index point) const {
    return point_sources[point] && config.sources[*point_sources[point]].find_outstation_options() != nullptr;
  }

  TelemetryConfig config;
  IndexedNetwork network;
  PointMap map;
  std::vector<PointGroups> groups;                  // by source index
  std::vector<std::optional<Index>> point_sources;  // by point index
  Milliseconds max_hold{};
};

// Throws InputError.
TelemetryModel load_telemetry_model(const std::filesystem::path& config_path, grid::Network network);

// Returns the unsolicited C37.118 sources whose mapped values depend on the key `configuration`, which they lack.
std::vector<Index> list_undeclared_sources(const TelemetryModel& model);
// Returns the edit that such a source needs. `type` is the configuration frames' type, if it is known.
std::string describe_configuration_edit(const SourceConfig& source, std::optional<int> type = std::nullopt);

}  // namespace gridse::telemetry
