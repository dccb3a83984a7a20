#pragma once

// Finds an opening that no switch has reported by what one snapshot cannot show: loads can be idle, or balanced by
// generators, but they do not stop together (docs/alarms.md#unreported-openings).

#include "alarms/generator_stops.h"
#include "alarms/observation.h"
#include "alarms/scope.h"

namespace gridse::alarms {

// A feeder in which a section may be cut off.
struct Interruption {
  std::int64_t snapshot_id = 0;
  Id node_id = 0;
  // Its ZoneResult::zero_sensors that the previous estimate did not list.
  SensorKeys sensors;
  // The elements of the open alarms.
  std::set<Id> branch_ids;
};

// Returns the feeder's readings from when one of interruption.sensors was last far from zero, in its last
// reading before the interruption. The search ends at a snapshot that cannot be read.
protocol::Future<EarlierReadings> find_earlier_readings(const FeederLoader& load_feeders,
                                                        const Interruption& interruption);

// Returns the branches beyond which the running sensors of `earlier` have stopped, and what is known of `tracked_ids`.
// The value is 1 if a sensor beyond the branch shows a supply, and otherwise 0.
std::vector<Observation> observe_openings(const calibration::PublishedFeeders& feeders, const EarlierReadings& earlier,
                                          const std::set<Id>& tracked_ids);

}  // namespace gridse::alarms
