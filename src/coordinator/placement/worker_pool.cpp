#include "coordinator/placement/worker_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/log_keys.h"
#include "cluster/membership/membership.h"
#include "coordinator/placement/feeder_bundles.h"

namespace gridse::protocol {
namespace {

constexpr int kMissedHeartbeatsBeforeRelay = 2;

// Whether the placement lists no dead worker, and every live one that is not draining.
bool has_current_workers(const Placement& placement, std::span<const NodeDescription> live_workers) {
  std::set<std::string_view> unmatched(placement.workers().begin(), placement.workers().end());
  const auto match_worker = [&](const NodeDescription& node) {
    return unmatched.erase(node.name) > 0 || node.is_draining();
  };
  return std::ranges::all_of(live_workers, match_worker) && unmatched.empty();
}

bool has_draining_worker(const Placement& placement, std::span<const NodeDescription> live_workers) {
  return std::ranges::any_of(live_workers, [&](const NodeDescription& node) {
    return node.is_draining() && std::ranges::count(placement.workers(), node.name) > 0;
  });
}

}  // namespace

WorkerPool::WorkerPool(CoordinatorContext& context) : context_(context) {
  update_workers();
  context.environment.get_membership().add_observer([this] { update_workers(); });
}

void WorkerPool::update_workers() {
  auto previous_workers = std::exchange(workers_, {});
  for (const std::string& name : context_.cluster.get_node_names(NodeRole::kWorker)) {
    workers_[name] = std::move(previous_workers[name]);
  }
  index_ = WorkerIndex(context_.cluster);
  assigned_revision_ = 0;
}

void WorkerPool::record_heartbeat(const std::string& sender, const Heartbeat& heartbeat) {
  peer_missed_counts_.erase(sender);
  if (const auto entry = workers_.find(sender); entry != workers_.end()) {
    WorkerState& worker = entry->second;
    if (worker.has_been_heard && heartbeat.has_loaded_plans()) {
      eviction_timeout_.record_silence(worker.shared_missed_count);
    }
    worker.missed_count = worker.shared_missed_count = 0;
    worker.has_been_heard = true;
    worker.has_loaded_plans = heartbeat.has_loaded_plans();
    costs_.add_report(sender, heartbeat.costs(), context_.view.get_placement());
    if (!worker.assignment.digest().empty() && worker.assignment.digest() != heartbeat.assignment_digest()) {
      send_assignment(sender);
    }
  }
  index_.visit_workers(heartbeat.loaded_workers(), [this](const std::string& name) {
    WorkerState& worker = workers_.at(name);
    worker.has_loaded_plans = true;
    if (worker.has_been_heard) {
      eviction_timeout_.record_silence(worker.shared_missed_count);
    }
  });
  const bool is_from_peer = !heartbeat.has_loaded_workers();
  index_.visit_workers(heartbeat.heard_workers(), [&](const std::string& name) {
    WorkerState& worker = workers_.at(name);
    worker.missed_count = is_from_peer ? worker.missed_count : 0;
    worker.shared_missed_count = 0;
    worker.has_been_heard = true;
  });
  // The order of a protobuf map differs between runs.
  for (const auto& [name, forwarded] :
       std::map<std::string, Heartbeat>(heartbeat.worker_heartbeats().begin(), heartbeat.worker_heartbeats().end())) {
    record_heartbeat(name, forwarded);
  }
}

void WorkerPool::start_interval() {
  const auto increment_count = [](int& count) { count = std::min(count + 1, EvictionTimeout::kMaxLimit + 1); };
  eviction_timeout_.start_interval();
  increment_count(intervals_since_placement_);
  intervals_with_quorum_ =
      context_.clock.has_quorum() ? std::min(intervals_with_quorum_ + 1, kMissedHeartbeatLimit) : 0;
  Envelope message;
  Heartbeat& heartbeat = *message.mutable_heartbeat();
  for (auto& [name, worker] : workers_) {
    if (worker.has_been_heard && worker.missed_count == 0) {
      index_.add_worker(name, *heartbeat.mutable_heard_workers());
    }
    increment_count(worker.missed_count);
    increment_count(worker.shared_missed_count);
  }
  broadcast_message(context_.environment, context_.peers, message);
  relay_to_silent_peers(std::move(message));

  is_placement_check_due_ = true;
  if (const std::optional<LoadedTopology> topology = context_.view.find_newest_topology()) {
    const Placement& placement = context_.view.get_placement();
    std::vector<bool> are_ready;
    for (const std::string& name : placement.workers()) {
      const auto worker = workers_.find(name);
      are_ready.push_back(worker != workers_.end() && worker->second.has_loaded_plans &&
                          worker->second.missed_count <= kMissedHeartbeatLimit);
    }
    is_ready_ = std::ranges::all_of(topology->layout->feeders(), [&](const FeederLayout& feeder) {
      const FeederPlacement* placed = context_.view.find_placement(feeder.feeder_id());
      return placed != nullptr &&
             std::ranges::any_of(placed->workers(), [&](Index worker) { return are_ready.at(worker); });
    });
  }
}

// If only the link between two sites is cut, each coordinator would otherwise evict the workers of the other site. Two
// coordinators that may write a placement both reach a majority of the clock stores, so one of those connects them.
void WorkerPool::relay_to_silent_peers(Envelope heartbeat) {
  for (const std::string& peer : context_.peers) {
    if (int& count = peer_missed_counts_[peer]; count < kMissedHeartbeatsBeforeRelay) {
      ++count;
    } else {
      heartbeat.mutable_heartbeat()->add_relay_recipients(peer);
    }
  }
  if (!heartbeat.heartbeat().relay_recipients().empty()) {
    broadcast_message(context_.environment, context_.clock_stores, heartbeat);
  }
}

void WorkerPool::advance_pool() {
  const std::optional<LoadedTopology> topology = context_.view.find_newest_topology();
  if (!topology) {
    return;
  }
  const bool has_placement = context_.view.get_placement_revision() > 0;
  if (has_placement) {
    update_assignments(topology->layout);
    assign_calibration(topology->model_version, context_.view.get_tolerances());
  }
  if (is_placement_check_due_ &&
      (!has_placement || !is_ready_ || !context_.is_time_confirmed() || check_idle_phase())) {
    is_placement_check_due_ = false;
    if (std::exchange(bundled_layout_, topology->layout) != topology->layout) {
      bundles_ = bundle_feeders(*topology->layout);
    }
    update_placement(bundles_);
  }
}

// A move makes gateways route again and workers compile plans, so it waits until no snapshot is normally in flight,
// and beyond that for a slow one.
bool WorkerPool::check_idle_phase() {
  const ClusterDescription& cluster = context_.cluster;
  const std::int64_t busy_time_ms = std::min(cluster.period, kDefaultPeriod).count() / 2;
  const SnapshotId snapshot_id = cluster.round_down_to_snapshot(context_.get_time_ms() + (busy_time_ms / 4));
  const bool is_decided = context_.view.get_decided_snapshot_id() >= snapshot_id;
  return context_.check_time_reached(snapshot_id + (is_decided ? busy_time_ms : busy_time_ms * 3 / 2));
}

// A switch updates only the assignments that contain a changed plan.
void WorkerPool::update_assignments(const std::shared_ptr<const Layout>& layout) {
  const std::int64_t revision = context_.view.get_placement_revision();
  const bool is_new_placement = std::exchange(assigned_revision_, revision) != revision;
  const std::shared_ptr<const Layout> previous = std::exchange(assigned_layout_, layout);
  if (is_new_placement) {
    intervals_since_placement_ = 0;
  } else if (previous == layout) {
    return;
  }
  const bool is_rebuilt = is_new_placement || !std::ranges::equal(previous->feeders(), layout->feeders(), {},
                                                                  &FeederLayout::feeder_id, &FeederLayout::feeder_id);
  std::set<std::string> changed_workers;
  if (is_rebuilt) {
    for (auto& [name, worker] : workers_) {
      worker.feeder_indices.clear();
      changed_workers.insert(name);
    }
  }
  for (int index = 0; index < layout->feeders_size(); ++index) {
    // A renewed plan has the same digest, but its previous address expires.
    if (const BlobReference& plan = layout->feeders(index).plan();
        !is_rebuilt && plan.SerializeAsString() == previous->feeders(index).plan().SerializeAsString()) {
      continue;
    }
    for (const std::string& name : context_.view.get_workers(layout->feeders(index).feeder_id())) {
      if (const auto worker = workers_.find(name); worker != workers_.end()) {
        worker->second.feeder_indices.insert(index);
        changed_workers.insert(name);
      }
    }
  }
  std::ranges::for_each(changed_workers, std::bind_front(&WorkerPool::update_assignment, this));
}

void WorkerPool::assign_calibration(TopologyVersion model_version, const ToleranceRecord& tolerances) {
  const std::tuple sources{model_version, tolerances.calibration().digest(), tolerances.load_priors().digest(),
                           tolerances.causes().digest()};
  if (std::exchange(assigned_sources_, sources) != sources) {
    for (const auto& [name, worker] : workers_) {
      update_assignment(name);
    }
  }
}

void WorkerPool::update_assignment(const std::string& worker) {
  WorkerState& state = workers_.at(worker);
  Assignment assignment;
  std::set<std::string> backups;
  for (const int index : state.feeder_indices) {
    const FeederLayout& feeder = assigned_layout_->feeders(index);
    *assignment.add_plans() = feeder.plan();
    assignment.add_areas(feeder.area());
    const std::vector<std::string> twins = context_.view.get_workers(feeder.feeder_id());
    assignment.add_is_primary(twins.at(0) == worker);
    if (twins.front() == worker) {
      backups.insert(twins.begin() + 1, twins.end());
    }
  }
  assignment.mutable_backups()->Assign(backups.begin(), backups.end());
  assignment.set_model_version(context_.view.get_heads().topology.value().record.model_version());
  *assignment.mutable_calibration() = context_.view.get_calibration();
  *assignment.mutable_load_priors() = context_.view.get_tolerances().load_priors();
  *assignment.mutable_causes() = context_.view.get_tolerances().causes();
  assignment.set_digest(compute_digest(assignment.SerializeAsString()));
  if (assignment.digest() != state.assignment.digest()) {
    state.assignment = std::move(assignment);
    send_assignment(worker);
  }
}

void WorkerPool::send_assignment(const std::string& worker) {
  Envelope message;
  *message.mutable_assignment() = workers_.at(worker).assignment;
  context_.environment.send_message(worker, message);
}

std::set<std::string_view> WorkerPool::list_uncovered_workers() const {
  const Placement& placement = context_.view.get_placement();
  std::vector<bool> are_silent;
  for (const std::string& name : placement.workers()) {
    const auto worker = workers_.find(name);
    are_silent.push_back(worker == workers_.end() || worker->second.shared_missed_count > kMissedHeartbeatLimit);
  }
  std::set<std::string_view> names;
  for (const FeederPlacement& feeder : placement.feeders()) {
    if (std::ranges::all_of(feeder.workers(), [&](Index worker) { return are_silent.at(worker); })) {
      for (const Index worker : feeder.workers()) {
        names.insert(placement.workers(static_cast<int>(worker)));
      }
    }
  }
  return names;
}

// Until the first failure timeout, a worker that has not been heard keeps the status that the placement gives it.
std::vector<NodeDescription> WorkerPool::get_live_workers() const {
  const auto& placed_names = context_.view.get_placement().workers();
  const std::set<std::string_view> placed_workers(placed_names.begin(), placed_names.end());
  const std::set<std::string_view> uncovered_workers = list_uncovered_workers();
  std::vector<NodeDescription> live_workers = context_.cluster.get_nodes(NodeRole::kWorker);
  std::erase_if(live_workers, [&](const NodeDescription& node) {
    const WorkerState& worker = workers_.at(node.name);
    return placed_workers.contains(node.name)
               ? eviction_timeout_.is_expired(worker.shared_missed_count, !uncovered_workers.contains(node.name))
               : !worker.has_been_heard || worker.shared_missed_count > kMissedHeartbeatLimit;
  });
  return live_workers;
}

// A coordinator that hears only its own machine's workers may be the one that is cut off. A silent worker of another
// machine then remains as their twin, so that no feeder depends on this machine alone.
void WorkerPool::retain_remote_worker(std::vector<NodeDescription>& live_workers) const {
  const std::vector<NodeDescription>& nodes = context_.cluster.nodes;
  const auto self = std::ranges::find(nodes, context_.environment.get_node_name(), &NodeDescription::name);
  const auto is_remote = [&self](const NodeDescription& node) {
    return node.machine != self->machine && !node.is_draining();
  };
  if (std::ranges::any_of(live_workers, is_remote)) {
    return;
  }
  const auto worker = std::ranges::find_if(nodes, [&](const NodeDescription& node) {
    return is_remote(node) && std::ranges::count(context_.view.get_placement().workers(), node.name) > 0;
  });
  if (worker != nodes.end()) {
    live_workers.push_back(*worker);
  }
}

void WorkerPool::update_placement(const Layout& layout) {
  const Placement& current = context_.view.get_placement();
  std::vector<NodeDescription> live_workers = get_live_workers();
  const bool has_settled = intervals_since_placement_ > kMissedHeartbeatLimit;
  const bool is_starting = current.workers().empty() && live_workers.size() < workers_.size() && !has_settled;
  // A coordinator that hears no majority of the stores is itself cut off, and must not evict the other workers.
  // After a partition, the workers may reconnect up to 700 ms later than the stores.
  const bool is_cut_off = !context_.clock.has_quorum() ||
                          (!current.workers().empty() && intervals_with_quorum_ < kMissedHeartbeatLimit / 2);
  if (is_writing_placement_ || std::ranges::all_of(live_workers, &NodeDescription::is_draining) || is_starting ||
      is_cut_off) {
    return;
  }
  retain_remote_worker(live_workers);
  const bool is_outdated = !has_current_workers(current, live_workers) ||
                           !std::ranges::equal(current.feeders(), layout.feeders(), {}, &FeederPlacement::feeder_id,
                                               &FeederLayout::feeder_id);
  if (!is_outdated && !has_settled) {
    return;
  }
  intervals_since_placement_ = 0;
  const Duration time = context_.environment.get_monotonic_time();
  const std::size_t twin_count = context_.cluster.get_quorums().twin_count;
  const bool is_required = is_outdated || has_draining_worker(current, live_workers) ||
                           !has_separate_twins(current, live_workers, twin_count);
  const bool may_rebalance = rebalance_backoff_.is_due(time);
  if (!is_required && !may_rebalance) {
    return;
  }
  // A model without reports yields the stored costs, so only what must move does.
  const CostModel stored_costs;
  PlacementProblem problem = (may_rebalance ? costs_ : stored_costs).make_problem(layout, live_workers, current);
  problem.twin_count = twin_count;
  Placement proposal = compute_placement(problem, current);
  const bool should_write = is_required || is_worth_moving(problem, current, proposal);
  if (!is_required) {
    rebalance_backoff_.record_check(time, should_write);
  }
  if (should_write) {
    write_placement(std::move(proposal));
  }
}

void WorkerPool::write_placement(Placement placement) {
  const int worker_count = placement.workers_size();
  const std::string bytes = encode_record(std::move(placement));
  is_writing_placement_ = true;
  context_.environment.run_transaction({.comparisons = {{kPlacementKey, context_.view.get_placement_revision()}},
                                        .on_success = {PutOperation{kPlacementKey, bytes}}},
                                       [this, bytes, worker_count](const std::optional<TransactionResult>& result) {
                                         is_writing_placement_ = false;
                                         if (!result || !result->succeeded) {
                                           context_.view.refresh_view();
                                           return;
                                         }
                                         spdlog::info("placed the feeders on {} of {} workers", worker_count,
                                                      workers_.size());
                                         Envelope message;
                                         message.mutable_placement_notice()->set_record(bytes);
                                         message.mutable_placement_notice()->set_revision(result->revision);
                                         context_.broadcast_notice(message);
                                         context_.view.apply_notice(message);
                                       });
}

}  // namespace gridse::protocol
