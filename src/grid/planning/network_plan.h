#pragma once

#include <memory>
#include <span>

#include "grid/plan.h"
#include "grid/reading.h"

namespace gridse::grid {

// The numeric values may be stored. Append only.
enum class FeederKind : std::uint8_t {
  kFeeder,      // the buses supplied through one branch from a substation busbar
  kSubstation,  // a substation's busbars and the nearest high-voltage buses
  kIsland,      // a part of the network that fits in one zone or has no source
};

struct PlannedFeeder {
  Id id = 0;
  FeederKind kind = FeederKind::kFeeder;
  // The smallest ID of the substation's busbar nodes. An island counts as its own substation.
  Id substation_id = 0;
  // Never empty. The pointer equals that in the planner's previous plan exactly if the contents are equal.
  std::shared_ptr<const FeederPlan> plan;
  // For each of the feeder's readings, the index into Network::sensors. An excluded sensor is in no feeder.
  std::shared_ptr<const std::vector<Index>> sensor_indices;

  // Returns for each of the feeder's readings its reading index in the network's SensorCatalog.
  [[nodiscard]] std::vector<Index> list_reading_indices() const;
};

// The plans of all feeders under one topology version. Copies share the immutable bulk data.
struct NetworkPlan {
  // Ascending by ID. Switching can remove a feeder, by transferring all of its buses, and can add one.
  std::vector<PlannedFeeder> feeders;

  // Returns an index into `feeders`.
  [[nodiscard]] std::optional<Index> find_feeder(Id feeder_id) const;
  [[nodiscard]] std::vector<std::shared_ptr<const FeederPlan>> get_feeder_plans() const;
  // Converts the result of compute_snapshot_readings to one vector of readings per entry of `feeders`.
  [[nodiscard]] std::vector<std::vector<Reading>> split_readings(std::span<const Reading> readings) const;
};

}  // namespace gridse::grid
