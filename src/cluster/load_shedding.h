#pragma once

// A saturated area admits only a part of its feeders and publishes the others as stale. The part is in the newest
// commit record, so gateways and coordinators agree on it, and a node that cannot append cannot change it
// (journal/overload.md).

#include "cluster/cluster.h"
#include "cluster/schema/records.pb.h"
#include "grid/types.h"

namespace gridse::protocol {

// What one snapshot shows of the load of the cluster, or of one area.
struct SnapshotLoad {
  // The time during which its work made progress, since its last restart.
  Duration busy_duration{0};
  // For one area of several: the part that was not its own work, which its shedding does not shorten.
  Duration tree_duration{0};
  // It was decided before its work had ended, so it shows no spare capacity.
  bool is_unfinished = false;
  // The commit cutoff ended work that was still making progress. An outage stops the work earlier.
  bool was_interrupted = false;
  // From the start of an attempt to its durable manifest, or to the interruption.
  std::optional<Duration> attempt_duration;
};

// Returns the state after one outcome.
LoadShedding update_load_shedding(const LoadShedding& state, const SnapshotLoad& load, const Cutoffs& cutoffs);

// Returns the entry of head.area_shedding for `area`, or else head.load_shedding.
const LoadShedding& select_area_shedding(const CommitRecord& head, Index area);

// A cyclic range of the feeder indices of one area.
struct AdmittedFeeders {
  int first_index = 0;
  int admitted_count = 0;
  int feeder_count = 0;

  [[nodiscard]] bool is_shed(int feeder_index) const {
    return (feeder_index - first_index + feeder_count) % feeder_count >= admitted_count;
  }
};

// Returns at least one feeder, and otherwise at most the admitted fraction of the area's cost. The range starts at a
// different feeder in each snapshot.
AdmittedFeeders select_admitted_feeders(double shed_fraction, SnapshotId snapshot_id, const Layout& area);

}  // namespace gridse::protocol
