#pragma once

#include "cluster/key_value.h"
#include "grid/types.h"

namespace gridse::protocol {

inline constexpr const char* kAggregateKeyPrefix = "gridse/aggregates/";
inline constexpr const char* kAggregateCursorPrefix = "gridse/aggregates/cursor/";
inline constexpr const char* kAggregateStatePrefix = "gridse/aggregates/state/";
inline constexpr const char* kAggregateSettingsKey = "gridse/aggregate-settings";
// The newest AggregatePage of an area's alarm log.
inline constexpr const char* kAlarmPagePrefix = "gridse/alarms/page/";

std::string format_aggregate_key(const char* prefix, Index area);
RangeOperation make_prefix_range(const char* prefix);

// Returns the time before which estimates may expire, given all cursors. It is 0 until each area has one.
std::int64_t find_saved_time(const std::vector<KeyValue>& cursors);

}  // namespace gridse::protocol
