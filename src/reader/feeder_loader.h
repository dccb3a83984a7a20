#pragma once

// Loads some feeders of a published estimate, with all that is needed to estimate them again.

#include "calibration/lost_readings.h"
#include "reader/reader.h"

namespace gridse::protocol {

// Returns the feeders that own `node_ids`, those within `border_count` borders, and their groups. Returns none if the
// snapshot has expired or was not published.
Future<calibration::PublishedFeeders> load_published_feeders(Reader& reader, SnapshotId snapshot_id,
                                                             std::set<Id> node_ids, int border_count);

}  // namespace gridse::protocol
