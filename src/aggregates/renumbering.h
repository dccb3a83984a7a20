#pragma once

// Rows have the element IDs of the model at their interval's start. This reads them under the IDs of one model.

#include "aggregates/query.h"
#include "reader/model_range.h"

namespace gridse::aggregates {

// Empty for all elements.
using ElementIds = std::optional<std::set<Id>>;
// Reads the elements' rows that start in the inclusive range, by their stored IDs.
using RangeReader =
    std::function<Future<QueryResult>(std::int64_t first_ms, std::int64_t last_ms, const ElementIds& ids)>;

struct RenumberedQuery {
  std::int64_t first_ms = 0;
  std::int64_t last_ms = 0;
  protocol::IdConvention convention;
  ElementIds ids;
  // Selects only the removed elements whose IDs the activation after the model of `convention` has given to others. So
  // each element that has no ID in the newest model is selected under one model.
  bool selects_replaced = false;
};

// Omits the rows of an element that has no ID in the model of the query, and those in which release 0.4.0 has mixed two
// elements.
Future<QueryResult> read_renumbered_rows(protocol::Reader& reader, const RenumberedQuery& query,
                                         const RangeReader& read_range);

}  // namespace gridse::aggregates
