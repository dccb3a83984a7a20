#pragma once

// All that is compiled from one feeder's plan.

#include <deque>

#include "estimation/level/partition.h"
#include "estimation/rows/feeder_tree.h"
#include "grid/reading.h"

namespace gridse::estimation {

struct FeederModel {
  explicit FeederModel(std::shared_ptr<const grid::FeederPlan> feeder_plan)
      : plan(std::move(feeder_plan)), tree(*plan), zone_partitions(plan->zones.size()) {
    for (const grid::ZonePlan& zone : plan->zones) {
      circuits.emplace_back(zone);
      first_sensors.push_back(first_sensors.back() + zone.sensors.size());
    }
  }

  [[nodiscard]] std::span<const grid::Reading> select_readings(std::span<const grid::Reading> readings,
                                                               std::size_t zone) const {
    return readings.subspan(first_sensors[zone], plan->zones[zone].sensors.size());
  }

  std::shared_ptr<const grid::FeederPlan> plan;
  FeederTree tree;
  std::vector<Circuit> circuits;
  std::vector<std::size_t> first_sensors{0};  // by zone, and then the number of sensors
  mutable std::deque<PartitionCache> zone_partitions;
  mutable PartitionCache feeder_partitions;
};

}  // namespace gridse::estimation
