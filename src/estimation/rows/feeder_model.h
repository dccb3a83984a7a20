#pragma once

// All that is compiled from one feeder's plan.

#include <deque>

#include "estimation/level/partition.h"
#include "estimation/rows/feeder_tree.h"
#include "grid/reading.h"

namespace gridse::estimation {

struct CorrectedSensor {
  std::size_t reading = 0;  // index into the feeder's readings
  grid::SensorKind kind = grid::SensorKind::kVoltage;
  grid::SensorCorrection correction;
};

struct FeederModel {
  explicit FeederModel(std::shared_ptr<const grid::FeederPlan> feeder_plan)
      : plan(std::move(feeder_plan)), tree(*plan), zone_partitions(plan->zones.size()) {
    for (const grid::ZonePlan& zone : plan->zones) {
      circuits.emplace_back(zone);
      for (std::size_t index = first_sensors.back(); const grid::PlanSensor& sensor : zone.sensors) {
        if (sensor.correction != grid::SensorCorrection())
          sensor_corrections.push_back({index, sensor.kind, sensor.correction});
        ++index;
      }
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
  std::vector<CorrectedSensor> sensor_corrections;
  mutable std::deque<PartitionCache> zone_partitions;
  mutable PartitionCache feeder_partitions;
};

}  // namespace gridse::estimation
