#include "protocol/coordinator/worker_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/log_keys.h"

namespace gridse::protocol {
namespace {

// Feeders move between live workers only if the peak load falls below this fraction.
constexpr double kRebalanceThreshold = 0.9;

}  // namespace

WorkerPool::WorkerPool(CoordinatorContext& context)
    : context_(context), missed_limit_(context.cluster.get_missed_heartbeat_limit()) {
  for (const std::string& name : context.cluster.get_node_names(NodeRole::kWorker)) {
    workers_.try_emplace(name);
  }
}

void WorkerPool::record_heartbeat(const std::string& sender, const Heartbeat& heartbeat) {
  if (const auto entry = workers_.find(sender); entry != workers_.end()) {
    WorkerState& worker = entry->second;
    worker.missed_count = worker.shared_missed_count = 0;
    worker.has_been_heard = true;
    worker.has_loaded_plans = heartbeat.has_loaded_plans();
    if (!worker.assignment.digest().empty() && worker.assignment.digest() != heartbeat.assignment_digest()) {
      send_assignment(sender);
    }
  }
  for (const std::string& name : heartbeat.live_workers()) {
    if (workers_.contains(name)) {
      workers_[name].shared_missed_count = 0;
      workers_[name].has_been_heard = true;
    }
  }
}

void WorkerPool::start_interval() {
  const auto increment_count = [this](int& count) { count = std::min(count + 1, missed_limit_ + 1); };
  increment_count(intervals_since_placement_);
  Envelope message;
  Heartbeat& heartbeat = *message.mutable_heartbeat();
  for (auto& [name, worker] : workers_) {
    if (worker.has_been_heard && worker.missed_count == 0) {
      heartbeat.add_live_workers(name);
    }
    increment_count(worker.missed_count);
    increment_count(worker.shared_missed_count);
  }
  broadcast_message(context_.environment, context_.twins, message);

  if (const std::optional<Topology> topology = context_.view.find_newest_topology()) {
    update_placement(*topology->layout);
    is_ready_ = std::ranges::all_of(topology->layout->feeders(), [this](const FeederLayout& feeder) {
      return std::ranges::any_of(context_.view.get_workers(feeder.feeder_id()), [this](const std::string& name) {
        return workers_.contains(name) && workers_[name].has_loaded_plans &&
               workers_[name].missed_count <= missed_limit_;
      });
    });
  }
}

void WorkerPool::advance_pool() {
  const std::optional<Topology> topology = context_.view.find_newest_topology();
  const std::int64_t revision = context_.view.get_placement_revision();
  if (!topology || revision == 0 || assignment_basis_ == std::pair(revision, topology->version)) {
    return;
  }
  if (revision != assignment_basis_.first) {
    intervals_since_placement_ = 0;
  }
  assignment_basis_ = {revision, topology->version};
  update_assignments(*topology->layout);
}

void WorkerPool::update_assignments(const Layout& layout) {
  std::map<std::string, Assignment> assignments;
  for (const FeederLayout& feeder : layout.feeders()) {
    for (const std::string& name : context_.view.get_workers(feeder.feeder_id())) {
      *assignments[name].add_plans() = feeder.plan();
    }
  }
  for (auto& [name, worker] : workers_) {
    Assignment& assignment = assignments[name];
    assignment.set_digest(compute_digest(assignment.SerializeAsString()));
    if (assignment.digest() != worker.assignment.digest()) {
      worker.assignment = std::move(assignment);
      send_assignment(name);
    }
  }
}

void WorkerPool::send_assignment(const std::string& worker) {
  Envelope message;
  *message.mutable_assignment() = workers_.at(worker).assignment;
  context_.environment.send_message(worker, message);
}

// Until the first failure timeout, a worker that has not been heard keeps the status that the placement gives it.
std::vector<NodeDescription> WorkerPool::get_live_workers() const {
  const auto& placed_names = context_.view.get_placement().workers();
  const std::set<std::string_view> placed_workers(placed_names.begin(), placed_names.end());
  std::vector<NodeDescription> live_workers = context_.cluster.get_nodes(NodeRole::kWorker);
  std::erase_if(live_workers, [&](const NodeDescription& node) {
    const WorkerState& worker = workers_.at(node.name);
    return worker.shared_missed_count > missed_limit_ ||
           (!worker.has_been_heard && !placed_workers.contains(node.name));
  });
  return live_workers;
}

void WorkerPool::update_placement(const Layout& layout) {
  const Placement& current = context_.view.get_placement();
  const std::vector<NodeDescription> live_workers = get_live_workers();
  const bool has_settled = intervals_since_placement_ > missed_limit_;
  const bool is_starting = current.workers().empty() && live_workers.size() < workers_.size() && !has_settled;
  // A coordinator that hears no majority of the stores is itself cut off, and must not evict the other workers.
  if (is_writing_placement_ || live_workers.empty() || is_starting || !context_.clock.has_quorum()) {
    return;
  }
  const bool is_outdated = !std::ranges::equal(current.workers(), live_workers, {}, {}, &NodeDescription::name) ||
                           !std::ranges::equal(current.feeders(), layout.feeders(), {}, &FeederPlacement::feeder_id,
                                               &FeederLayout::feeder_id);
  if (!is_outdated && !has_settled) {
    return;
  }
  intervals_since_placement_ = 0;
  Placement proposal = compute_placement(layout, live_workers, current);
  if (is_outdated || static_cast<double>(compute_peak_load(layout, proposal)) <
                         kRebalanceThreshold * static_cast<double>(compute_peak_load(layout, current))) {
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
                                         broadcast_message(context_.environment, context_.notice_recipients, message);
                                         context_.view.apply_notice(message);
                                       });
}

}  // namespace gridse::protocol
