#include "area/heartbeat_collector.h"

#include "cluster/membership/membership.h"

namespace gridse::protocol {

HeartbeatCollector::HeartbeatCollector(Environment& environment, const ClusterDescription& cluster)
    : environment_(environment), index_(cluster) {
  environment.get_membership().add_observer([this, &cluster] { index_ = WorkerIndex(cluster); });
}

// An unchanged heartbeat is forwarded now and then, because a coordinator learns only so that an Assignment was lost.
void HeartbeatCollector::add_worker_heartbeat(const std::string& worker, const Heartbeat& heartbeat) {
  index_.add_worker(worker, *summary_.mutable_heard_workers());
  if (heartbeat.has_loaded_plans()) {
    index_.add_worker(worker, *summary_.mutable_loaded_workers());
  }
  add_snapshot_ids(heartbeat);
  forward_if_new(worker, heartbeat, kCacheIdleTimeout);
}

void HeartbeatCollector::add_summary(const Heartbeat& summary) {
  index_.add_workers(summary.heard_workers(), *summary_.mutable_heard_workers());
  index_.add_workers(summary.loaded_workers(), *summary_.mutable_loaded_workers());
  add_snapshot_ids(summary);
  std::ranges::for_each(summary.changed_stores(), std::bind_front(&HeartbeatCollector::add_changed_store, this));
  for (const auto& [worker, heartbeat] : summary.worker_heartbeats()) {
    forward_if_new(worker, heartbeat, kCacheIdleTimeout / 2);
  }
}

void HeartbeatCollector::add_changed_store(const std::string& store) {
  if (std::ranges::count(summary_.changed_stores(), store) == 0) {
    summary_.add_changed_stores(store);
  }
}

void HeartbeatCollector::add_snapshot_ids(const Heartbeat& heartbeat) {
  const auto add_new_ids = [](const auto& snapshot_ids, auto& summary_ids) {
    for (const SnapshotId snapshot_id : snapshot_ids) {
      if (std::ranges::count(summary_ids, snapshot_id) == 0) {
        summary_ids.Add(snapshot_id);
      }
    }
  };
  add_new_ids(heartbeat.busy_snapshot_ids(), *summary_.mutable_busy_snapshot_ids());
  add_new_ids(heartbeat.announced_snapshot_ids(), *summary_.mutable_announced_snapshot_ids());
}

void HeartbeatCollector::forward_if_new(const std::string& worker, const Heartbeat& heartbeat,
                                        Duration repeat_interval) {
  ForwardedState& state = forwarded_[worker];
  const Duration time = environment_.get_monotonic_time();
  const std::string costs = heartbeat.has_costs() ? heartbeat.costs().SerializeAsString() : state.costs;
  if (!heartbeat.has_loaded_plans() || heartbeat.assignment_digest() != state.assignment_digest ||
      costs != state.costs || state.time <= time - repeat_interval) {
    state = {heartbeat.assignment_digest(), costs, time};
    (*summary_.mutable_worker_heartbeats())[worker] = heartbeat;
  }
}

}  // namespace gridse::protocol
