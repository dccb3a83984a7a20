#pragma once

// The state that all ranges on one host share. A host is a coordinator or an area node.
//
// A host is level-triggered. A message or completion only records a fact and schedules a trigger; each part's
// idempotent advance method then compares the facts with the time and starts whatever is due.

#include "area/planning_service.h"
#include "area/previous_estimate.h"
#include "area/stream_monitor.h"
#include "cluster/cluster_clock.h"
#include "cluster/density_monitor.h"
#include "cluster/node_tree.h"
#include "reduction/correction_hedge.h"

namespace gridse::protocol {

class HostContext {
 public:
  using MessageHandler = std::function<void(const std::string& sender, const Envelope&)>;

  // `on_own_message` receives the messages that the host sends to itself.
  HostContext(Environment& environment, ClusterDescription description, MessageHandler on_own_message,
              Callback advance);
  virtual ~HostContext() = default;

  // Valid once `clock` has a time; a host advances nothing before that.
  [[nodiscard]] virtual std::int64_t get_time_ms() const { return clock.get_time_ms().value_or(0); }
  // Otherwise get_time_ms() stands still.
  [[nodiscard]] virtual bool is_time_confirmed() const { return true; }
  [[nodiscard]] virtual std::set<std::string> get_unwritable_stores() const = 0;

  // If the cluster time is earlier than `time_ms`, returns false and schedules a trigger for that time.
  bool check_time_reached(std::int64_t time_ms, Trigger& waiting_trigger) const;
  bool check_time_reached(std::int64_t time_ms) { return check_time_reached(time_ms, trigger); }
  // The configured cutoffs, adjusted to the measured duration of an attempt.
  [[nodiscard]] Cutoffs get_cutoffs() const;
  [[nodiscard]] Cutoffs get_latest_cutoffs() const;

  // Returns those of an edge of the tree. A coordinator that runs all ranges hears only its own.
  [[nodiscard]] std::vector<std::string> list_hosts(AreaRange range, Index area_count) const;
  void send_to_host(const std::string& name, const Envelope& message);
  [[nodiscard]] std::vector<std::string> list_area_gateways(Index area) const;
  // The same for every snapshot, so that the connections are open.
  [[nodiscard]] std::vector<std::string> select_manifest_stores(AreaRange range, Index area_count) const;

  // Loads what this host's areas will need, and opens their connections. Returns whether all is loaded.
  bool prepare_areas();
  // A gateway announces each frame once, which may have been before this host's start.
  void request_earlier_frames(const std::string& gateway);
  // Without the cluster time and the probe.
  [[nodiscard]] Envelope make_heartbeat_reply(SnapshotId expired_snapshot_id) const;
  void fill_report(NodeReport& report) const;

  Environment& environment;
  ClusterDescription cluster;
  StorePool stores = cluster.get_store_pool();
  NodeTree tree{cluster};
  MessageTimes last_message_times;
  HedgeDelay hedge_delay{cluster, kHedgeDelay};
  // Advances everything on the host.
  Trigger trigger;
  BlobClient blobs{environment};
  ClusterClock clock{environment, 1};
  ClusterView view{environment, cluster, blobs, [this] { trigger.schedule_run(); }};
  PreviousEstimate previous{environment, blobs, view, [this] { trigger.schedule_run(); }};
  PlanningService planning{
      environment, stores, blobs, view.get_layouts(), std::bind_front(&HostContext::send_to_host, this), [this] {
        trigger.schedule_run();
      }};
  StreamMonitor streams{cluster};
  DensityMonitor density{environment, cluster};

 private:
  void select_own_ranges(Index area_count);
  void open_area_connections(Index area, const Layout& layout);

  MessageHandler on_own_message_;
  std::vector<NodeDescription> gateways_ = cluster.get_nodes(NodeRole::kGateway);
  // The newest that prepare_areas has found, and the areas that this host runs under it, ascending.
  PlannedTopology topology_;
  std::vector<Index> own_areas_;
  std::vector<std::shared_ptr<const Layout>> own_layouts_;
  // For which the connections are open.
  std::int64_t placement_revision_ = 0;
  std::set<std::string> queried_gateways_;
};

}  // namespace gridse::protocol
