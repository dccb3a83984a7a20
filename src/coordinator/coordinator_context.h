#pragma once

// The state that the parts of one coordinator share.

#include "area/host_context.h"
#include "coordinator/commit/freshness_writer.h"
#include "coordinator/commit/omission_tracker.h"
#include "coordinator/commit/switch_doubts.h"
#include "coordinator/maintenance/gap_scanner.h"
#include "coordinator/maintenance/retention_tracker.h"
#include "coordinator/placement/store_monitor.h"

namespace gridse::protocol {

struct CoordinatorContext final : HostContext {
  CoordinatorContext(Environment& environment, ClusterDescription description, MessageHandler on_own_message,
                     Callback advance);

  // While the clock's time is unconfirmed, the result stays at the last decided snapshot, so that nothing final rests
  // on the clocks alone.
  [[nodiscard]] std::int64_t get_time_ms() const override;
  // Whether `clock` is within kUnconfirmedTimeLimit of the logs or of `newest_frame_id`.
  [[nodiscard]] bool is_time_confirmed() const override;
  [[nodiscard]] std::set<std::string> get_unwritable_stores() const override {
    return store_monitor.get_unwritable_stores();
  }
  // Adopts a sender whose parents have failed, and passes the changed stores to the monitor.
  void record_heartbeat(const std::string& sender, const Heartbeat& heartbeat);
  // To the gateways or the workers, through the area nodes if there are any.
  void send_to_role(NodeRole role, const Envelope& message) const;
  // To the peers and the gateways.
  void broadcast_notice(const Envelope& notice) const;

  // The stores whose clocks define the cluster time.
  std::vector<std::string> clock_stores;
  // The other coordinators.
  std::vector<std::string> peers;
  std::vector<std::string> area_children;
  StoreMonitor store_monitor{environment, cluster, blobs, tree.has_area_nodes(),
                             [this](const Envelope& notice) { send_to_role(NodeRole::kWorker, notice); }};
  // The newest snapshot of which a frame is known.
  SnapshotId newest_frame_id = 0;
  FreshnessWriter freshness;
  RetentionTracker retention{environment, cluster};
  GapScanner gap_scanner{cluster, view.get_log_reader()};
  OmissionTracker omissions{environment};
  SwitchDoubts switch_doubts{environment};

 private:
  struct AdoptedNode {
    NodeRole role = NodeRole::kWorker;
    Duration heartbeat_time{0};  // monotonic
  };

  // By name.
  std::map<std::string, AdoptedNode> adopted_nodes_;
};

}  // namespace gridse::protocol
