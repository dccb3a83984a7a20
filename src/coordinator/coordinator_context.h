#pragma once

// The state that the parts of one coordinator share.
//
// The coordinator is level-triggered. A message or completion only records a fact and schedules `trigger`; each part's
// idempotent advance method then compares the facts with the time and starts whatever is due.

#include <unordered_map>

#include "cluster/broadcaster.h"
#include "cluster/cluster_clock.h"
#include "cluster/density_monitor.h"
#include "cluster/schema/messages.pb.h"
#include "coordinator/commit/freshness_tracker.h"
#include "coordinator/commit/omission_tracker.h"
#include "coordinator/commit/stream_monitor.h"
#include "coordinator/maintenance/gap_scanner.h"
#include "coordinator/maintenance/retention_tracker.h"
#include "coordinator/placement/store_monitor.h"
#include "records/cluster_view.h"
#include "reduction/hedge_delay.h"

namespace gridse::protocol {

struct CoordinatorContext {
  CoordinatorContext(Environment& environment, ClusterDescription description, const std::string& node_name,
                     Callback advance);

  // Valid once `clock` has a time; the coordinator advances nothing before that. While that time is unconfirmed, the
  // result stays at the last decided snapshot, so that nothing final rests on the clocks alone.
  [[nodiscard]] std::int64_t get_time_ms() const;
  // Whether `clock` is within kUnconfirmedTimeLimit of the logs or of `newest_frame_id`.
  [[nodiscard]] bool is_time_confirmed() const;
  // If the cluster time is earlier than `time_ms`, returns false and schedules `trigger` for that time.
  bool check_time_reached(std::int64_t time_ms);
  // The configured cutoffs, adjusted to the measured duration of an attempt.
  [[nodiscard]] Cutoffs get_cutoffs() const;
  // To the peers and the gateways.
  void broadcast_notice(const Envelope& notice) const;

  Environment& environment;
  ClusterDescription cluster;
  StorePool stores;
  // The stores whose clocks define the cluster time.
  std::vector<std::string> clock_stores;
  // The other coordinators.
  std::vector<std::string> peers;
  Broadcaster broadcaster{environment, cluster};
  // Monotonic, by sender.
  std::unordered_map<std::string, Duration> last_message_times;
  HedgeDelay hedge_delay{cluster, kHedgeDelay};
  Trigger trigger;
  BlobClient blobs;
  StoreMonitor store_monitor{environment, cluster, blobs, broadcaster};
  ClusterClock clock;
  // The newest snapshot of which a frame is known.
  SnapshotId newest_frame_id = 0;
  ClusterView view;
  FreshnessTracker freshness;
  StreamMonitor streams{cluster};
  DensityMonitor density{environment, cluster};
  RetentionTracker retention{environment, cluster};
  GapScanner gap_scanner{cluster, view.get_log_reader()};
  OmissionTracker omissions{environment};
};

}  // namespace gridse::protocol
