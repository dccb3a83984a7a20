#pragma once

// When overload causes consecutive skips or late deliveries, the cluster admits only a part of the feeders and
// publishes the others as stale. The part is in the newest commit record, so gateways and coordinators agree on it, and
// a node that cannot append cannot change it (journal/overload.md).

#include <map>

#include "protocol/cluster.h"
#include "protocol/records.pb.h"

namespace gridse::protocol {

// From a snapshot's time. Zero if there was none.
struct ProgressTimes {
  Duration last_frame{0};
  Duration last_work{0};
  // Both are of the previous estimate.
  Duration delivery_wait{0};
  Duration previous_manifest{0};
};

// Heartbeat.delivery_wait_ms by gateway.
using DeliveryWaits = std::map<std::string, Duration>;

// Returns the shortest, because a reader can use two gateways at once. One faulty gateway must not cause shedding, so
// the result is zero if only one of several has reported.
Duration find_delivery_wait(const DeliveryWaits& waits, const ClusterDescription& cluster);

// Returns the state after one outcome.
LoadShedding update_load_shedding(LoadShedding state, bool is_published, const ProgressTimes& progress,
                                  const Cutoffs& cutoffs);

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
