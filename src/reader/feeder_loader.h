#pragma once

// Loads some feeders of a published estimate, with all that is needed to estimate them again.

#include "calibration/lost_readings.h"
#include "reader/reader.h"

namespace gridse::protocol {

// Returns the feeders that own `node_ids`, and those within `border_count` borders, in the last estimate up to
// `time_ms`. Returns none if that has expired. `node_ids` and the result have the IDs of the model of `record`, which
// must not be older than that estimate's.
Future<calibration::PublishedFeeders> load_published_feeders(Reader& reader, const TopologyRecord& record,
                                                             std::int64_t time_ms, std::set<Id> node_ids,
                                                             int border_count);

}  // namespace gridse::protocol
