#pragma once

// Reads the aggregates of all areas. Switching can move an element between areas within an interval.

#include "aggregates/block_store.h"

namespace gridse::aggregates {

struct QueryResult {
  // The intervals that start before this time are complete. `rows` has no other.
  std::int64_t complete_time_ms = 0;
  // They are not normalized.
  SharedRows rows;
};

// Includes all that was saved before the call.
Future<QueryResult> query_aggregates(protocol::Reader& reader, BlockStore& blocks, BlockQuery query);

}  // namespace gridse::aggregates
