#include "coordinator/coordinator_context.h"

#include "cluster/membership/membership.h"
#include "cluster/placement/placement.h"

namespace gridse::protocol {

CoordinatorContext::CoordinatorContext(Environment& environment, ClusterDescription description,
                                       MessageHandler on_own_message, Callback advance)
    : HostContext(environment, std::move(description), std::move(on_own_message), std::move(advance)),
      peers(cluster.get_node_names(NodeRole::kCoordinator)),
      area_children(tree.list_area_children(environment.get_node_name())) {
  const auto update_clock_stores = [this] {
    clock_stores = list_node_names(select_clock_stores(stores));
    clock.set_quorum_size(get_majority_count(clock_stores.size()));
  };
  update_clock_stores();
  environment.get_membership().add_observer(update_clock_stores);
  std::erase(peers, environment.get_node_name());
}

std::int64_t CoordinatorContext::get_time_ms() const {
  return is_time_confirmed() ? clock.get_time_ms().value_or(0) : view.get_decided_snapshot_id();
}

bool CoordinatorContext::is_time_confirmed() const {
  const LogHeads& heads = view.get_heads();
  if (!heads.commit) {
    return true;
  }
  // A notice can supply the commit head alone.
  const SnapshotId version_start_id = heads.topology ? heads.topology->record.effective_snapshot_id() : 0;
  const SnapshotId confirmed_id = std::max({heads.commit->record.snapshot_id(), version_start_id, newest_frame_id});
  return Duration(clock.get_time_ms().value_or(0) - confirmed_id) <=
         cluster.period + cluster.cutoffs.commit + kUnconfirmedTimeLimit;
}

void CoordinatorContext::record_heartbeat(const std::string& sender, const Heartbeat& heartbeat) {
  std::ranges::for_each(heartbeat.changed_stores(), std::bind_front(&StoreMonitor::request_probe, &store_monitor));
  if (!tree.has_area_nodes() || std::ranges::count(area_children, sender) + std::ranges::count(peers, sender) > 0) {
    return;
  }
  const auto [entry, is_new] = adopted_nodes_.try_emplace(sender);
  if (const auto node = is_new ? std::ranges::find(cluster.nodes, sender, &NodeDescription::name) : cluster.nodes.end();
      node != cluster.nodes.end()) {
    entry->second.role = node->role;
  }
  entry->second.heartbeat_time = environment.get_monotonic_time();
}

void CoordinatorContext::send_to_role(NodeRole role, const Envelope& message) const {
  broadcast_message(environment, tree.has_area_nodes() ? area_children : cluster.get_node_names(role), message);
  for (const auto& [name, node] : adopted_nodes_) {
    if ((node.role == role || node.role == NodeRole::kArea) &&
        environment.get_monotonic_time() - node.heartbeat_time <= kFailureTimeout) {
      environment.send_message(name, message);
    }
  }
}

void CoordinatorContext::broadcast_notice(const Envelope& notice) const {
  send_to_role(NodeRole::kGateway, notice);
  broadcast_message(environment, peers, notice);
}

}  // namespace gridse::protocol
