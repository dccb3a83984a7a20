#include "protocol/coordinator/coordinator_context.h"

#include "protocol/coordinator/cutoff_adjustment.h"
#include "protocol/failure_domains.h"
#include "protocol/membership/membership.h"
#include "protocol/placement.h"

namespace gridse::protocol {
namespace {

constexpr std::size_t kClockStoreCount = 5;

}  // namespace

CoordinatorContext::CoordinatorContext(Environment& environment, ClusterDescription description,
                                       const std::string& node_name, Callback advance)
    : environment(environment),
      cluster(std::move(description)),
      twins(cluster.get_node_names(NodeRole::kCoordinator)),
      trigger(environment, std::move(advance)),
      blobs(environment),
      clock(environment, 1),
      view(environment, cluster, blobs, [this] { trigger.schedule_run(); }),
      freshness(environment, blobs, view.get_layouts(), [this] { trigger.schedule_run(); }) {
  const auto update_stores = [this] {
    stores = cluster.get_nodes(NodeRole::kStore);
    // One per machine, so that no machine holds half of them.
    clock_stores =
        select_nodes(stores, 0, std::clamp(count_machines(stores, NodeRole::kStore), kCopyCount, kClockStoreCount));
    clock.set_quorum_size((clock_stores.size() / 2) + 1);
  };
  update_stores();
  environment.get_membership().track_nodes(cluster);
  environment.get_membership().add_observer(update_stores);
  std::erase(twins, node_name);
}

Cutoffs CoordinatorContext::get_cutoffs() const {
  const std::optional<CommitEntry>& head = view.get_heads().commit;
  return head ? adjust_cutoffs(cluster.cutoffs, head->record) : cluster.cutoffs;
}

void CoordinatorContext::broadcast_notice(const Envelope& notice) const {
  broadcaster.send_to_role(NodeRole::kGateway, notice);
  broadcast_message(environment, twins, notice);
}

bool CoordinatorContext::check_time_reached(std::int64_t time_ms) {
  const Duration remaining(time_ms - get_time_ms());
  if (remaining > Duration(0)) {
    trigger.schedule_run(remaining);
    return false;
  }
  return true;
}

}  // namespace gridse::protocol
