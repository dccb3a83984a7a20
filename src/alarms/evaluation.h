#pragma once

// The alarm rules of docs/alarms.md, as pure functions of the previous state and the published values and sigmas.
//
// An alarm holds the elements that violated a limit. An element leaves it only when a zone that is neither stale nor
// suspect reports it recovered or de-energized, and the alarm clears when none is left. So missing data cannot clear an
// alarm, even if switching has moved its elements to another feeder.

#include "alarms/collector.h"
#include "alarms/foreign_alarms.h"

namespace gridse::alarms {

// These keep an AlarmState below etcd's default request limit of 1.5 MiB.
inline constexpr std::size_t kOpenAlarmLimit = 2500;
inline constexpr std::size_t kTrackedElementLimit = 100'000;
inline constexpr int kClearedAlarmLimit = 200;

// The smallest standard deviation of the violations of an element of `alarm`.
double get_violation_sigma(const Alarm& alarm, Id element_id);

// Whether `observation` takes its element out of `alarm`. `settings` are complete.
bool has_recovered(const Alarm& alarm, const Observation& observation, double violation_sigma,
                   const Settings& settings);

// `observations` must be newer than every estimate that `state` reflects. A new alarm is unconfirmed.
void apply_observations(const Observations& observations, Index area, AlarmState& state,
                        const ForeignAlarms& foreign = {});

}  // namespace gridse::alarms
