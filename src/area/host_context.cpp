#include "area/host_context.h"

#include "area/cutoff_adjustment.h"
#include "cluster/areas.h"
#include "cluster/membership/membership.h"

namespace gridse::protocol {

HostContext::HostContext(Environment& environment, ClusterDescription description, MessageHandler on_own_message,
                         Callback advance)
    : environment(environment),
      cluster(std::move(description)),
      trigger(environment, std::move(advance)),
      on_own_message_(std::move(on_own_message)) {
  environment.get_membership().track_nodes(cluster);
  environment.get_membership().add_observer([this] { stores = cluster.get_store_pool(); });
}

bool HostContext::check_time_reached(std::int64_t time_ms, Trigger& waiting_trigger) const {
  const Duration remaining(time_ms - get_time_ms());
  if (remaining > Duration(0) && is_time_confirmed()) {
    waiting_trigger.schedule_run(remaining);
  }
  return remaining <= Duration(0);
}

Cutoffs HostContext::get_cutoffs() const {
  const std::optional<CommitEntry>& head = view.get_heads().commit;
  return head ? adjust_cutoffs(cluster.cutoffs, head->record) : cluster.cutoffs;
}

Cutoffs HostContext::get_latest_cutoffs() const {
  const std::optional<CommitEntry>& head = view.get_heads().commit;
  return head ? compute_latest_cutoffs(cluster.cutoffs, head->record) : cluster.cutoffs;
}

std::vector<std::string> HostContext::list_hosts(AreaRange range, Index area_count) const {
  return tree.has_area_nodes() ? tree.get_hosts(range, area_count) : std::vector{environment.get_node_name()};
}

void HostContext::send_to_host(const std::string& name, const Envelope& message) {
  if (name == environment.get_node_name()) {
    environment.set_timer(Duration(0), [this, name, message] { on_own_message_(name, message); });
  } else {
    environment.send_message(name, message);
  }
}

std::vector<std::string> HostContext::list_area_gateways(Index area) const {
  std::vector<std::string> names;
  for (const std::size_t index : select_area_gateways(gateways_, area, cluster.get_quorums().twin_count)) {
    names.push_back(gateways_[index].name);
  }
  return names;
}

std::vector<std::string> HostContext::select_manifest_stores(AreaRange range, Index area_count) const {
  const bool is_on_area_nodes = tree.has_area_nodes() && range.count < area_count;
  return select_stores(stores, is_on_area_nodes ? get_area_key(range.first) : kManifestKey, get_unwritable_stores());
}

bool HostContext::prepare_areas() {
  if (std::optional<PlannedTopology> newest = view.find_newest_planned_topology();
      newest && newest->index != topology_.index) {
    if (newest->model_version != topology_.model_version) {
      select_own_ranges(newest->index->areas_size());
    }
    topology_ = *std::move(newest);
    own_layouts_.assign(own_areas_.size(), nullptr);
  }
  const bool has_moved = placement_revision_ != view.get_placement_revision();
  placement_revision_ = view.get_placement_revision();
  for (std::size_t index = 0; index < own_areas_.size(); ++index) {
    if (std::shared_ptr<const Layout>& layout = own_layouts_[index]; !layout || has_moved) {
      layout = view.get_layouts().find_area(*topology_.index, own_areas_[index]);
      open_area_connections(own_areas_[index], layout ? *layout : Layout::default_instance());
    }
  }
  previous.track_publication(own_areas_);
  const std::optional<TopologyEntry>& head = view.get_heads().topology;
  const bool has_planners = head && head->record.model_version() == topology_.model_version &&
                            planning.prepare_planners(head->record.model(), topology_.index->directory(), own_areas_);
  planning.advance_service();
  return has_planners && std::ranges::count(own_layouts_, nullptr) == 0;
}

void HostContext::select_own_ranges(Index area_count) {
  own_areas_.clear();
  for (const AreaRange range : list_ranges(area_count)) {
    if (std::ranges::count(tree.get_hosts(range, area_count), environment.get_node_name()) == 0) {
      continue;
    }
    if (range.count == 1) {
      own_areas_.push_back(range.first);
    }
    std::vector<std::string> parents = list_hosts(find_parent_range(range, area_count), area_count);
    std::erase(parents, environment.get_node_name());
    open_connections(environment, parents);
  }
  std::ranges::sort(own_areas_);
}

// Every node connects to the coordinators anyway.
void HostContext::open_area_connections(Index area, const Layout& layout) {
  if (tree.has_area_nodes()) {
    open_connections(environment, list_area_gateways(area));
    open_connections(environment, select_stores(stores, get_area_key(area)));
    for (const FeederLayout& feeder : layout.feeders()) {
      open_connections(environment, view.get_workers(feeder.feeder_id()));
    }
  }
}

void HostContext::request_earlier_frames(const std::string& gateway) {
  if (queried_gateways_.insert(gateway).second) {
    Envelope query;
    query.mutable_frame_query();
    environment.send_message(gateway, query);
  }
}

Envelope HostContext::make_heartbeat_reply(SnapshotId expired_snapshot_id) const {
  Envelope message;
  HeartbeatReply& reply = *message.mutable_heartbeat_reply();
  reply.set_expired_snapshot_id(expired_snapshot_id);
  reply.set_decided_snapshot_id(view.get_decided_snapshot_id());
  reply.set_topology_version(view.get_topology_version());
  reply.set_layout_revision(view.get_layout_revision());
  reply.set_placement_revision(view.get_placement_revision());
  return message;
}

void HostContext::fill_report(NodeReport& report) const {
  density.fill_report(report);
  if (topology_.index) {
    streams.fill_report(topology_, own_areas_, view.get_decided_snapshot_id(), get_cutoffs().inputs, report);
  }
}

}  // namespace gridse::protocol
