#pragma once

// The keys of a plan's entries. Unlike the IDs, they are unique in a per-phase plan too. Each entry must be an element
// of the zone's own vector.

#include "grid/couplings.h"
#include "grid/plan.h"

namespace gridse::grid {

inline RowKey get_row_key(const ZonePlan& zone, const PlanBus& bus) {
  RowKey key{bus.id};
  if (zone.couplings) key.conductor = zone.couplings->conductors[&bus - zone.buses.data()].number;
  return key;
}

inline RowKey get_row_key(const ZonePlan& zone, const PlanBranch& branch) {
  const int leg = static_cast<int>(branch.kind) - static_cast<int>(BranchKind::kLeg1);
  RowKey key{branch.id, static_cast<std::uint8_t>(std::max(leg, 0))};
  if (zone.couplings) key.conductor = zone.couplings->wires[&branch - zone.branches.data()].number;
  return key;
}

inline RowKey get_row_key(const ZonePlan& zone, const PlanAppliance& appliance) {
  RowKey key{appliance.id};
  if (zone.couplings) key.conductor = zone.couplings->legs[&appliance - zone.appliances.data()].number;
  return key;
}

inline RowKey get_row_key(const ZonePlan& zone, const PlanSensor& sensor) {
  RowKey key{sensor.id};
  if (zone.couplings) key.conductor = zone.couplings->channels[&sensor - zone.sensors.data()].phase + 1;
  return key;
}

}  // namespace gridse::grid
