#pragma once

// A saturated cluster admits only a part of the feeders and publishes the others as stale. The part is in the newest
// commit record, so gateways and coordinators agree on it, and a node that cannot append cannot change it
// (journal/overload.md).

#include "cluster/cluster.h"
#include "cluster/schema/records.pb.h"

namespace gridse::protocol {

// What one snapshot shows of the cluster's load.
struct SnapshotLoad {
  // The time during which its work made progress, since its last restart.
  Duration busy_duration{0};
  // With several areas and no saturated worker: the part after the last frame, which shedding hardly shortens.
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
AdmittedFeeders select_admitted_feeders(const LoadShedding& state, SnapshotId snapshot_id, const Layout& area);

}  // namespace gridse::protocol
