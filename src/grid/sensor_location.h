#pragma once

// Where a sensor of a plan measures.

#include "grid/plan.h"

namespace gridse::grid {

inline bool is_flow(const PlanSensor& sensor) { return sensor.kind >= SensorKind::kBranchPower; }

// Returns the bus whose voltage enters the value of `sensor`, or nothing if the sensor has no row.
inline std::optional<Index> find_sensor_bus(const ZonePlan& zone, const PlanSensor& sensor) {
  std::optional<Index> bus;
  if (is_flow(sensor)) {
    const PlanBranch& branch = zone.branches[sensor.object];
    if (branch.is_closed() && branch.ends[0].bus != branch.ends[1].bus) bus = branch.ends[sensor.end].bus;
  } else if (sensor.kind != SensorKind::kAppliancePower) {
    bus = zone.nodes[sensor.object].bus;
  } else if (zone.appliances[sensor.object].is_connected) {
    bus = zone.nodes[zone.appliances[sensor.object].node].bus;
  }
  return bus && zone.buses[*bus].is_energized ? bus : std::nullopt;
}

}  // namespace gridse::grid
