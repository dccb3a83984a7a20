#pragma once

// The alarm rules of docs/alarms.md, as a pure function of the previous state and one published estimate.
//
// An alarm holds the elements that violated a limit. An element leaves it only when a zone that is neither stale nor
// suspect reports it recovered or de-energized, and the alarm clears when none is left. So missing data cannot clear an
// alarm, even if switching has moved its elements to another feeder.

#include "alarms/foreign_alarms.h"
#include "alarms/input_scope.h"
#include "protocol/reader/estimate.h"

namespace gridse::alarms {

// These keep an AlarmState below etcd's default request limit of 1.5 MiB.
inline constexpr std::size_t kOpenAlarmLimit = 2500;
inline constexpr std::size_t kTrackedElementLimit = 100'000;
inline constexpr std::size_t kDeviationLimit = 4500;
inline constexpr int kClearedAlarmLimit = 200;

// `estimate` must be a result of load_alarm_estimate, and be newer than every estimate that `state` reflects. The
// feeders of other areas raise no alarm; they only update the open ones. Returns the scope of the inputs that
// `estimate` must have for the result to be final. In a feeder that is not `exposed`, a value that is no violation
// counts as missing.
InputScope evaluate_estimate(const protocol::Estimate& estimate, Index area, AlarmState& state,
                             const ForeignAlarms& foreign = {}, const ExposedFeeders& exposed = std::nullopt);

// The same without exposures, so `estimate` needs no inputs. Returns the IDs of the feeders that need them
// nevertheless, because an element joins an alarm or an alarm may end. Unless that is empty, `state` is not final.
std::set<Id> evaluate_violations(const protocol::Estimate& estimate, Index area, AlarmState& state,
                                 const ForeignAlarms& foreign = {});

}  // namespace gridse::alarms
