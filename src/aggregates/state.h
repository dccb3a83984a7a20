#pragma once

#include "records/aggregates.pb.h"

namespace gridse::aggregates {

// Decodes an AggregateState, and adds the fields that one of release 0.4.0 lacks. Throws InputError.
protocol::AggregateState decode_state(std::string_view bytes, const protocol::AggregateSettings& settings);

// Returns a page with all blocks of the complete intervals.
protocol::AggregatePage make_newest_page(const protocol::AggregateState& state);

}  // namespace gridse::aggregates
