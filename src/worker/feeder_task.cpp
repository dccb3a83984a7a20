#include "worker/feeder_task.h"

#include <algorithm>
#include <ranges>

#include "cluster/areas.h"
#include "cluster/readings/frame_list.h"
#include "cluster/stable_hash.h"
#include "common/invariant.h"

namespace gridse::protocol {

void FeederTask::add_slices(const std::string& gateway, const SliceBatch::Entry& entry) {
  gateways_.insert(gateway);
  is_backup_ = entry.workers(0) != context_.environment.get_node_name();
  backups_.assign(is_backup_ ? entry.workers().end() : entry.workers().begin() + 1, entry.workers().end());
  if (is_backup_) {
    queue_.unawaited_tasks.insert(this);
  }
  for (const Slice& slice : entry.slices()) {
    const auto existing = slices_.find(slice.stream());
    if (existing == slices_.end() || slice.frame_digest() < existing->second.frame_digest()) {
      slices_[slice.stream()] = slice;
      failed_zone_ids_.clear();
      have_inputs_changed_ = true;
    }
  }
}

bool FeederTask::has_slice(Index stream, std::uint64_t fingerprint) const {
  const auto entry = slices_.find(stream);
  return entry != slices_.end() && get_frame_fingerprint(entry->second.frame_digest()) <= fingerprint;
}

std::vector<std::string> FeederTask::list_hosts() const {
  std::set<std::string> hosts = requesting_hosts_;
  std::ranges::copy(context_.tree.get_hosts({feeder_.area(), 1}, area_count_), std::inserter(hosts, hosts.end()));
  return {hosts.begin(), hosts.end()};
}

// The gateways of a neighboring area send slices of the streams that it shares, but do not read this shard.
std::set<std::string> FeederTask::list_reading_gateways() const {
  if (area_count_ == 1 || context_.gateways.empty()) {
    return gateways_;
  }
  std::set<std::string> names;
  for (const std::size_t index :
       select_area_gateways(context_.gateways, feeder_.area(), context_.cluster.get_quorums().twin_count)) {
    if (gateways_.contains(context_.gateways[index].name)) {
      names.insert(context_.gateways[index].name);
    }
  }
  return names.empty() ? gateways_ : names;
}

void FeederTask::request_factor(const std::string& host,
                                const google::protobuf::RepeatedField<Index>& optional_streams) {
  requesting_hosts_.insert(host);
  optional_streams_.insert(optional_streams.begin(), optional_streams.end());
  is_pass_requested_ |= queue_.standby.has_primary_reported(compute_input_fingerprint());
  const auto passes = std::views::reverse(passes_);
  if (const auto pass = std::ranges::find_if(passes, &PassExecution::has_factor); pass != passes.end()) {
    pass->report_factor(feeder_.area(), list_hosts());
    context_.factor_reports.flush_items();
  }
  advance_task();
}

void FeederTask::add_correction(const std::string& parent, const Digest& solve_digest,
                                const CorrectionBatch::Entry& correction) {
  pending_corrections_[{parent, solve_digest}] = correction;
  // A hedged correction makes a backup's pass the most urgent work of the snapshot.
  if (is_pass_pending_ &&
      std::erase_if(queue_.waiting_tasks, [this](const auto& entry) { return entry.second == this; }) > 0) {
    start_pass();
  }
  advance_task();
}

void FeederTask::advance_task() {
  const Callback on_computed = [this] {
    if (--queue_.computing_shard_count == 0) {
      context_.shard_writes.flush_items();
    }
  };
  const Callback on_shard = [this] {
    check_invariant(queue_.pending_shard_count > 0, "feeder {} finished a shard that was not pending",
                    feeder_.feeder_id());
    --queue_.pending_shard_count;
    queue_.trigger.schedule_run();
  };
  for (auto entry = pending_corrections_.begin(); entry != pending_corrections_.end();) {
    const auto pass = std::ranges::find(passes_, entry->second.pass_digest(), &PassExecution::get_pass_digest);
    if (pass == passes_.end()) {
      ++entry;
    } else {
      const auto& [parent, solve_digest] = entry->first;
      if (pass->apply_correction(parent, solve_digest, entry->second.correction(), list_reading_gateways(), on_computed,
                                 on_shard)) {
        ++queue_.pending_shard_count;
        ++queue_.computing_shard_count;
      }
      entry = pending_corrections_.erase(entry);
    }
  }
  enqueue_pass_if_due();
}

void FeederTask::enqueue_pass_if_due() {
  if (!estimator_) {
    const ToleranceRecord& tolerances = common_inputs_.tolerances();
    estimator_ = estimators_.find_or_load(feeder_.plan(), {common_inputs_.model_version(), feeder_.area()},
                                          tolerances.calibration(), tolerances.causes(), tolerances.load_priors());
  }
  if (!estimator_) {
    return;
  }
  is_urgent_ |= running_pass_ != nullptr && queue_.waiting_tasks.empty() && are_all_streams_optional();
  // A stalled pass goes on, because its complete factor may still be in time.
  std::vector<Id> zone_ids;
  std::ranges::set_union(context_.stalls.list_stalled_zones(estimator_->get_plan(), is_urgent_), failed_zone_ids_,
                         std::back_inserter(zone_ids));
  const std::vector<Id> previous_zone_ids = std::exchange(stalled_zone_ids_, std::move(zone_ids));
  if (!std::ranges::includes(previous_zone_ids, stalled_zone_ids_)) {
    have_inputs_changed_ = true;
    release_running_pass(/*is_reported=*/false);
  }
  const bool is_due = std::ranges::all_of(
      feeder_.streams(), [&](Index stream) { return has_slice(stream) || optional_streams_.contains(stream); });
  if (is_due && have_inputs_changed_ && !is_pass_pending_ &&
      stalled_zone_ids_.size() < estimator_->get_plan().zones.size() && check_pass_needed()) {
    is_pass_pending_ = true;
    const std::uint64_t rank = queue_.is_overloaded ? context_.environment.generate_random_number() : ~feeder_.cost();
    const bool is_repetition = !is_backup_ && std::ranges::any_of(passes_, &PassExecution::has_factor);
    queue_.waiting_tasks.emplace(std::pair(is_repetition ? TaskPriority::kRepetition : get_priority(), rank), this);
    queue_.trigger.schedule_run();
  }
  if (is_pass_pending_ && have_inputs_changed_ && !is_backup_) {
    queue_.standby.begin_own_pass(feeder_.plan().digest(), compute_input_fingerprint(), backups_);
  }
}

bool FeederTask::are_all_streams_optional() const {
  return std::ranges::includes(optional_streams_, feeder_.streams());
}

bool FeederTask::check_pass_needed() {
  if (!is_on_standby()) {
    return true;
  }
  const InputFingerprint inputs = compute_input_fingerprint();
  return has_passed_input_cutoff() ? !queue_.standby.has_primary_reported(inputs)
                                   : queue_.standby.check_pass_due(feeder_.plan().digest(), inputs);
}

InputFingerprint FeederTask::compute_input_fingerprint() const {
  InputFingerprint fingerprint = hash_bytes(feeder_.plan().digest(), common_inputs_.tolerances().version());
  for (const auto& [stream, slice] : slices_) {
    fingerprint = hash_bytes(slice.frame_digest(), fingerprint + stream);
  }
  return fingerprint;
}

bool FeederTask::start_pass() {
  if (!estimator_ || !check_pass_needed()) {
    is_pass_pending_ = false;
    queue_.standby.end_own_pass(feeder_.plan().digest(), std::nullopt);
    return false;
  }
  running_inputs_ = compute_input_fingerprint();
  if (is_on_standby() && !has_passed_input_cutoff()) {
    queue_.standby.record_hedge_start(running_inputs_);
  }
  check_invariant(is_pass_pending_ && running_pass_ == nullptr, "feeder {} starts a pass out of turn",
                  feeder_.feeder_id());
  check_invariant(estimator_->get_plan().id == feeder_.feeder_id(), "feeder {} has the plan of feeder {}",
                  feeder_.feeder_id(), estimator_->get_plan().id);
  ++queue_.running_count;
  queue_.unawaited_tasks.insert(this);
  have_inputs_changed_ = false;
  FeederInputs inputs = common_inputs_;
  inputs.set_plan_digest(feeder_.plan().digest());
  for (const auto& [stream, slice] : slices_) {
    *inputs.add_slices() = slice;
  }
  const auto passes = std::views::reverse(passes_);
  const auto previous = std::ranges::find_if(passes, &PassExecution::has_factor);
  running_pass_ = &passes_.emplace_back(
      context_, estimator_, std::move(inputs), stalled_zone_ids_, previous != passes.end() ? &*previous : nullptr,
      [this, index = std::ssize(passes_)] { finish_pass(*std::next(passes_.begin(), index)); },
      std::bind_front(&FeederTask::exclude_failed_zones, this));
  return true;
}

void FeederTask::exclude_failed_zones(const grid::PlanView& plan) {
  for (const grid::ZonePlan& zone : plan.zones) {
    failed_zone_ids_.insert(zone.id);
  }
  advance_task();
}

void FeederTask::finish_pass(PassExecution& pass) {
  if (pass.has_factor()) {
    pass.report_factor(feeder_.area(), list_hosts());
    context_.costs.add_pass(feeder_, pass.get_cpu_timer());
    if (!is_backup_) {
      pass.store_inputs();
    }
  }
  if (&pass == running_pass_) {
    have_inputs_changed_ |= !pass.has_factor() && !pass.is_refused();
    release_running_pass(pass.has_factor());
  }
  advance_task();
}

void FeederTask::release_running_pass(bool is_reported) {
  if (std::exchange(running_pass_, nullptr) != nullptr) {
    is_pass_pending_ = false;
    check_invariant(queue_.running_count > 0, "feeder {} finished a pass that was not running", feeder_.feeder_id());
    --queue_.running_count;
    queue_.standby.record_hedge_end(running_inputs_);
    queue_.standby.end_own_pass(feeder_.plan().digest(), is_reported ? std::optional(running_inputs_) : std::nullopt);
    queue_.trigger.schedule_run();
  }
}

}  // namespace gridse::protocol
