#pragma once

// Which elements one feeder calibrates, and the way from its plan back to a calibration.

#include "calibration/calibration.h"
#include "grid/row_keys.h"
#include "grid/sensor_location.h"

namespace gridse::calibration {

// Whether `branch` carries a current, and `zone` is the one of the zones that hold it that calibrates it.
inline bool is_fitted(const grid::ZonePlan& zone, const grid::PlanBranch& branch) {
  const auto& [from, to] = branch.ends;
  return branch.is_closed() && from.bus != to.bus && *to.bus < zone.owned_bus_count && zone.buses[*to.bus].is_energized;
}

inline bool is_injection(const grid::PlanSensor& sensor) {
  return sensor.kind == grid::SensorKind::kNodePower || sensor.kind == grid::SensorKind::kAppliancePower;
}

Id get_object_id(const grid::ZonePlan& zone, const grid::PlanSensor& sensor);

grid::FeederPlan remove_calibration(grid::FeederPlan plan);

// Returns the IDs and entries of the energized elements that the feeder calibrates.
Proposal extract_calibration(const grid::FeederPlan& plan);

// Returns `plan` with its entries for proposal.element_ids replaced.
grid::FeederPlan replace_calibration(const Proposal& proposal, grid::FeederPlan plan);

}  // namespace gridse::calibration
