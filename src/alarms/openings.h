#pragma once

// Finds an opening that no switch has reported by what one snapshot cannot show: loads can be idle, or balanced by
// generators, but they do not stop together (docs/alarms.md#unreported-openings).

#include <set>

#include "alarms/observation.h"
#include "calibration/lost_readings.h"

namespace gridse::alarms {

// Whether a current of the zone has fallen so far that its readings are worth a comparison. Both are results of `plan`.
bool has_flow_dropped(const grid::ZonePlan& plan, const estimation::ZoneResult& earlier,
                      const estimation::ZoneResult& later);

// Returns the branches of `feeder` beyond which all sensors have stopped since `earlier`, and what is known of
// `tracked_ids`. The value is 1 if a sensor beyond the branch shows a supply, and otherwise 0.
std::vector<Observation> observe_openings(const calibration::PublishedFeeders& earlier,
                                          const calibration::PublishedFeeder& feeder, const std::set<Id>& tracked_ids);

}  // namespace gridse::alarms
