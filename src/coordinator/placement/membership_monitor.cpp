#include "coordinator/placement/membership_monitor.h"

#include <algorithm>

#include "cluster/membership/membership_change.h"

namespace gridse::protocol {
namespace {

// Advances each node with `role` for which `is_due` holds, unless the record has changed meanwhile.
void advance_nodes(CoordinatorContext& context, NodeRole role,
                   const std::function<bool(const NodeDescription&)>& is_due) {
  std::vector<NodeDescription> due_nodes = context.cluster.get_nodes(role);
  std::erase_if(due_nodes, [&](const NodeDescription& node) { return node.is_active() || !is_due(node); });
  const std::optional<MembershipRecord>& known_record = context.environment.get_membership().get_record();
  if (due_nodes.empty() || !known_record) {
    return;
  }
  change_membership(
      context.environment, [&context, due_nodes, version = known_record->version()](MembershipRecord& record) {
        if (record.version() != version) {
          return;
        }
        for (const NodeDescription& node : due_nodes) {
          const NodeState state = node.state == NodeState::kJoining ? NodeState::kActive : NodeState::kRemoved;
          advance_member(context.cluster, node.name, state, record);
        }
      });
}

void advance_stores(CoordinatorContext& context, const std::map<std::string, StoreStatus>& statuses) {
  const auto is_current = [&](const NodeDescription& store) {
    return statuses.contains(store.name) &&
           statuses.at(store.name).store_version() == context.environment.get_membership().get_store_version();
  };
  const bool have_all_copies = std::ranges::all_of(context.stores.nodes, [&](const NodeDescription& store) {
    return !store.is_active() || (is_current(store) && statuses.at(store.name).unsynchronized_stores().empty());
  });
  advance_nodes(context, NodeRole::kStore, [&](const NodeDescription& store) {
    return store.state == NodeState::kJoining ? is_current(store) : have_all_copies;
  });
}

}  // namespace

void complete_membership_changes(CoordinatorContext& context) {
  advance_nodes(context, NodeRole::kWorker, [&context](const NodeDescription& worker) {
    const bool is_placed = std::ranges::count(context.view.get_placement().workers(), worker.name) > 0;
    return context.view.get_placement_revision() > 0 && is_placed == (worker.state == NodeState::kJoining);
  });
  if (!std::ranges::all_of(context.stores.nodes, &NodeDescription::is_active)) {
    context.blobs.get_store_statuses(context.cluster.get_node_names(NodeRole::kStore), kProbeTimeout,
                                     std::bind_front(advance_stores, std::ref(context)));
  }
}

}  // namespace gridse::protocol
