#pragma once

// Rows have the element IDs of the model of their time. This reads them under the IDs of the newest model.

#include "aggregates/query.h"

namespace gridse::aggregates {

// Empty for all elements.
using ElementIds = std::optional<std::set<Id>>;
// Reads the elements' rows that start in the inclusive range, by their stored IDs.
using RangeReader =
    std::function<Future<QueryResult>(std::int64_t first_ms, std::int64_t last_ms, const ElementIds& ids)>;

// Omits the rows of a removed element whose ID another has taken, and those of an interval within which their ID
// passed to another element.
Future<QueryResult> read_renumbered_rows(protocol::Reader& reader, std::int64_t first_ms, std::int64_t last_ms,
                                         const ElementIds& ids, const RangeReader& read_range);

}  // namespace gridse::aggregates
