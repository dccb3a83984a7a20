#pragma once

// Reads the aggregates of all areas. Switching can move an element between areas within an interval.

#include "aggregates/scrubber.h"

namespace gridse::aggregates {

struct QueryResult {
  // The intervals that start before this time are complete. `rows` has no other.
  std::int64_t complete_time_ms = 0;
  // Of the intervals that start now.
  std::int64_t interval_ms = 0;
  // Earlier rows may be of release 0.4.0, which had no channel after Channel::kLoading.
  std::int64_t legacy_end_ms = 0;
  // They are not normalized.
  SharedRows rows;
};

// Includes all that was saved before the call.
Future<QueryResult> query_aggregates(protocol::Reader& reader, BlockStore& blocks, Scrubber& scrubber,
                                     BlockQuery query);

}  // namespace gridse::aggregates
