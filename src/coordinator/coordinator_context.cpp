#include "coordinator/coordinator_context.h"

#include "cluster/membership/membership.h"
#include "cluster/placement/placement.h"
#include "coordinator/commit/cutoff_adjustment.h"

namespace gridse::protocol {

CoordinatorContext::CoordinatorContext(Environment& environment, ClusterDescription description,
                                       const std::string& node_name, Callback advance)
    : environment(environment),
      cluster(std::move(description)),
      peers(cluster.get_node_names(NodeRole::kCoordinator)),
      trigger(environment, std::move(advance)),
      blobs(environment),
      clock(environment, 1),
      view(environment, cluster, blobs, [this] { trigger.schedule_run(); }),
      freshness(environment, blobs, view.get_layouts(), [this] { trigger.schedule_run(); }) {
  const auto update_stores = [this] {
    stores = cluster.get_store_pool();
    clock_stores = list_node_names(select_clock_stores(stores));
    clock.set_quorum_size(get_majority_count(clock_stores.size()));
  };
  update_stores();
  environment.get_membership().track_nodes(cluster);
  environment.get_membership().add_observer(update_stores);
  std::erase(peers, node_name);
}

std::int64_t CoordinatorContext::get_time_ms() const {
  return is_time_confirmed() ? clock.get_time_ms().value_or(0) : view.get_decided_snapshot_id();
}

bool CoordinatorContext::is_time_confirmed() const {
  const LogHeads& heads = view.get_heads();
  if (!heads.commit || !heads.topology) {
    return true;
  }
  const SnapshotId confirmed_id =
      std::max({heads.commit->record.snapshot_id(), heads.topology->record.effective_snapshot_id(), newest_frame_id});
  return Duration(clock.get_time_ms().value_or(0) - confirmed_id) <=
         cluster.period + cluster.cutoffs.commit + kUnconfirmedTimeLimit;
}

Cutoffs CoordinatorContext::get_cutoffs() const {
  const std::optional<CommitEntry>& head = view.get_heads().commit;
  return head ? adjust_cutoffs(cluster.cutoffs, head->record) : cluster.cutoffs;
}

void CoordinatorContext::broadcast_notice(const Envelope& notice) const {
  broadcaster.send_to_role(NodeRole::kGateway, notice);
  broadcast_message(environment, peers, notice);
}

bool CoordinatorContext::check_time_reached(std::int64_t time_ms) {
  const Duration remaining(time_ms - get_time_ms());
  if (remaining > Duration(0)) {
    if (is_time_confirmed()) {
      trigger.schedule_run(remaining);
    }
    return false;
  }
  return true;
}

}  // namespace gridse::protocol
