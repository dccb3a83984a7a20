#pragma once

// When overload causes consecutive skips, the cluster admits only a part of the feeders and publishes the others as
// stale. The part is in the newest commit record, so gateways and coordinators agree on it, and a node that cannot
// append cannot change it (journal/overload.md).

#include "protocol/cluster.h"
#include "protocol/records.pb.h"

namespace gridse::protocol {

// Returns the state after one outcome. `busy_time` is from the snapshot's time to the last progress of its work.
LoadShedding update_load_shedding(LoadShedding state, bool is_published, Duration busy_time, const Cutoffs& cutoffs);

// The admitted feeders are a cyclic range of at least one, which starts at a different feeder in each snapshot.
bool is_feeder_shed(const LoadShedding& state, SnapshotId snapshot_id, int feeder_index, int feeder_count);

}  // namespace gridse::protocol
