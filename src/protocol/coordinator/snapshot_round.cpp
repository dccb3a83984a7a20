#include "protocol/coordinator/snapshot_round.h"

#include <algorithm>

namespace gridse::protocol {

void SnapshotRound::add_frame(const std::string& gateway, const FrameNotice& notice) {
  if (!admit_model(notice.model_version())) {
    return;
  }
  if (!std::ranges::all_of(notice.pending_streams(), std::bind_front(&FactorSlots::has_frame, &slots_))) {
    postpone_cutoff(context_.cluster.cutoffs.frames);
  }
  if (slots_.add_frames(gateway, notice.frames())) {
    record_progress();
    if (attempts_.empty()) {
      frame_time_ = busy_time_;
    }
    postpone_cutoff(context_.cluster.cutoffs.frames);
  }
}

void SnapshotRound::add_factor(const std::string& worker, const FactorReport& report) {
  if (!admit_model(report.model_version()) || !slots_.add_factor(worker, report) || !topology_.layout) {
    return;
  }
  record_progress();
  // Waiting is useful only if, at the rate so far, the last factor leaves time for the downward pass.
  const Cutoffs& cutoffs = context_.cluster.cutoffs;
  const Duration expected_end =
      Duration(context_.get_time_ms() - snapshot_id_) * topology_.layout->feeders_size() / slots_.get_slot_count();
  if (expected_end <= cutoffs.shards) {
    postpone_cutoff(cutoffs.feeders);
  }
}

bool SnapshotRound::admit_model(TopologyVersion model_version) {
  if (model_version > model_version_) {
    model_version_ = model_version;
    slots_ = {};
    topology_ = {};
    attempts_.clear();
  }
  return model_version == model_version_;
}

// Moves all cutoffs so that `cutoff` is at least one stage timeout away.
void SnapshotRound::postpone_cutoff(Duration cutoff) {
  const Cutoffs& cutoffs = context_.cluster.cutoffs;
  const Duration required_delay =
      Duration(context_.get_time_ms() - snapshot_id_) + cutoffs.get_stage_timeout() - cutoff;
  // The skip cutoff does not apply to a round that a switch has restarted after an attempt.
  const Duration delay_limit =
      cutoffs.get_delay_limit() + (has_attempts_ ? cutoffs.commit - cutoffs.skip : Duration(0));
  cutoff_delay_ = std::max(cutoff_delay_, std::min(required_delay, delay_limit));
}

void SnapshotRound::add_shard(const ShardReport& report) {
  for (Attempt& attempt : attempts_) {
    if (attempt.add_shard(report)) {
      record_progress();
    }
  }
}

void SnapshotRound::add_twin_attempt(const std::string& twin, const AttemptNotice& notice) {
  has_attempts_ = true;
  twin_missing_counts_[notice.topology_version()][twin] = notice.missing_count();
}

void SnapshotRound::advance_round() {
  if (Topology topology = context_.view.find_topology(snapshot_id_).value_or(Topology());
      topology.version != topology_.version && (!topology.layout || admit_model(topology.model_version))) {
    adopt_topology(std::move(topology));
  }
  if (!topology_.layout) {
    return;
  }
  admitted_feeders_.clear();
  for (const std::shared_ptr<const Layout>& area : topology_.network->areas) {
    admitted_feeders_.push_back(select_admitted_feeders(context_.view.get_load_shedding(), snapshot_id_, *area));
  }
  request_omitted_factors();
  const Cutoffs& cutoffs = context_.cluster.cutoffs;
  // While reports keep arriving, the missing ones may be in this coordinator's own sockets.
  const std::int64_t idle_time_ms = snapshot_id_ + (busy_time_ + context_.cluster.get_notice_linger()).count();
  while (
      context_.check_time_reached(std::max({next_request_time_ms_, get_cutoff_time(cutoffs.frames), idle_time_ms}))) {
    request_factors();
    std::ranges::for_each(attempts_, &Attempt::send_corrections);
    next_request_time_ms_ = context_.get_time_ms() + cutoffs.get_stage_timeout().count();
  }
  const bool is_attempt_due =
      attempts_.empty()
          ? are_all_feeders_settled() || context_.check_time_reached(get_cutoff_time(cutoffs.feeders))
          : exclude_overdue_factors() || (attempts_.back().get_missing_count() > 0 && are_all_feeders_settled());
  if (is_attempt_due) {
    start_attempt();
  }
}

// The slots are kept: the factors of the feeders that the new version leaves unchanged are still valid.
void SnapshotRound::adopt_topology(Topology topology) {
  topology_ = std::move(topology);
  attempts_.clear();
  unsettled_index_ = 0;
  if (!topology_.layout) {
    return;
  }
  postpone_cutoff(context_.cluster.cutoffs.frames);
  start_feeders_without_sensors();
}

void SnapshotRound::start_feeders_without_sensors() {
  for (const FeederLayout& feeder : topology_.layout->feeders()) {
    if (feeder.streams().empty()) {
      Envelope message;
      message.mutable_slice_batch()->set_snapshot_id(snapshot_id_);
      message.mutable_slice_batch()->set_model_version(model_version_);
      *message.mutable_slice_batch()->add_entries()->mutable_feeder() = feeder;
      broadcast_message(context_.environment, context_.view.get_workers(feeder.feeder_id()), message);
    }
  }
}

bool SnapshotRound::is_shed(int feeder_index) const {
  const FeederLayout& feeder = topology_.layout->feeders(feeder_index);
  return admitted_feeders_.at(feeder.area()).is_shed(feeder.index_in_area());
}

// If the only worker with a complete pass delivers no shard, the second attempt needs whatever its twin can compute.
bool SnapshotRound::needs_factor_request(const FeederLayout& feeder) const {
  const std::shared_ptr<const Factor> factor = slots_.select_factor(feeder);
  return count_missing_parts(feeder, factor.get()) > 0 ||
         (factor->workers.size() == 1 && !attempts_.empty() && !attempts_.back().has_shard(feeder.feeder_id()));
}

void SnapshotRound::request_factors() {
  std::map<std::string, Envelope> messages;
  for (int index = 0; index < topology_.layout->feeders_size(); ++index) {
    const FeederLayout& feeder = topology_.layout->feeders(index);
    if (is_shed(index) || !needs_factor_request(feeder)) {
      continue;
    }
    FactorRequest::Entry entry;
    *entry.mutable_feeder() = feeder;
    for (const Index stream : feeder.streams()) {
      for (const std::string& gateway : slots_.get_gateways(stream)) {
        FactorRequest::FrameSource& source = *entry.add_sources();
        source.set_stream(stream);
        source.set_gateway(gateway);
      }
    }
    for (const std::string& worker : context_.view.get_workers(feeder.feeder_id())) {
      *messages[worker].mutable_factor_request()->add_entries() = entry;
    }
  }
  send_factor_requests(std::move(messages));
}

// Until every feeder has a report, a late primary delays nothing.
void SnapshotRound::request_omitted_factors() {
  if (slots_.get_slot_count() < topology_.layout->feeders_size()) {
    return;
  }
  const std::map<Digest, std::string> backups = slots_.take_omitted_factors();
  if (backups.empty()) {
    return;
  }
  std::map<std::string, Envelope> messages;
  for (const FeederLayout& feeder : topology_.layout->feeders()) {
    if (const auto backup = backups.find(feeder.plan().digest()); backup != backups.end()) {
      *messages[backup->second].mutable_factor_request()->add_entries()->mutable_feeder() = feeder;
    }
  }
  send_factor_requests(std::move(messages));
}

void SnapshotRound::send_factor_requests(std::map<std::string, Envelope> messages) {
  for (auto& [worker, message] : messages) {
    message.mutable_factor_request()->set_snapshot_id(snapshot_id_);
    message.mutable_factor_request()->set_model_version(model_version_);
    context_.environment.send_message(worker, message);
  }
}

// After the first attempt only complete factors count, so that a trickle of late factors cannot restart the solve.
bool SnapshotRound::is_settled(const FeederLayout& feeder) const {
  const std::shared_ptr<const Factor> factor = slots_.select_factor(feeder);
  return factor &&
         (count_missing_parts(feeder, factor.get()) == 0 ||
          (attempts_.empty() && slots_.has_all_known_frames(feeder, *factor) &&
           std::ranges::all_of(context_.view.get_workers(feeder.feeder_id()),
                               [&factor](const std::string& worker) { return factor->workers.contains(worker); })));
}

bool SnapshotRound::are_all_feeders_settled() {
  const int feeder_count = topology_.layout->feeders_size();
  for (int checked_count = 0; checked_count < feeder_count; ++checked_count) {
    if (!is_shed(unsettled_index_) && !is_settled(topology_.layout->feeders(unsettled_index_))) {
      return false;
    }
    unsettled_index_ = (unsettled_index_ + 1) % feeder_count;
  }
  return true;
}

bool SnapshotRound::exclude_overdue_factors() {
  const FactorSelection factors =
      attempts_.back().take_overdue_factors(get_cutoff_time(context_.cluster.cutoffs.shards));
  for (const std::shared_ptr<const Factor>& factor : factors) {
    slots_.exclude_pass(factor->report.pass_digest());
  }
  return !factors.empty();
}

void SnapshotRound::start_attempt() {
  FactorSelection selection(topology_.layout->feeders_size());
  std::size_t missing_count = 0;
  lacks_announced_frame_ = false;
  for (int index = 0; index < std::ssize(selection); ++index) {
    if (is_shed(index)) {
      continue;
    }
    const FeederLayout& feeder = topology_.layout->feeders(index);
    selection[index] = slots_.select_factor(feeder);
    const Factor* factor = selection[index].get();
    missing_count += count_missing_parts(feeder, factor);
    lacks_announced_frame_ |= factor != nullptr && !slots_.has_all_known_frames(feeder, *factor);
  }
  if (std::ranges::all_of(selection,
                          [](const auto& factor) { return !factor || factor->report.frames().streams().empty(); })) {
    admits_no_sensor_ = missing_count == 0;
    return;
  }
  attempts_.emplace_back(context_, snapshot_id_, topology_, std::move(selection), missing_count);
  has_attempts_ = true;

  Envelope message;
  message.mutable_attempt_notice()->set_snapshot_id(snapshot_id_);
  message.mutable_attempt_notice()->set_topology_version(topology_.version);
  message.mutable_attempt_notice()->set_missing_count(missing_count);
  broadcast_message(context_.environment, context_.twins, message);
}

std::optional<Publication> SnapshotRound::prepare_publication() {
  std::map<std::size_t, Publication> publications;
  for (Attempt& attempt : attempts_) {
    if (std::optional<Publication> publication = attempt.prepare_publication(slots_);
        publication && context_.check_time_reached(snapshot_id_ + get_publication_delay(attempt).count())) {
      publication->mutable_statistics()->set_frames_ms(frame_time_.count());
      publications.emplace(attempt.get_missing_count(), *publication);
    }
  }
  return publications.empty() ? std::nullopt : std::optional(publications.begin()->second);
}

// These delays ignore `cutoff_delay_`, which differs between coordinators that receive different messages.
Duration SnapshotRound::get_publication_delay(const Attempt& attempt) {
  const std::size_t missing_count = attempt.get_missing_count();
  const std::map<std::string, std::size_t>& twin_counts = twin_missing_counts_[topology_.version];
  const bool is_outranked =
      attempts_.back().get_missing_count() < missing_count ||
      std::ranges::any_of(twin_counts, [missing_count](const auto& twin) { return twin.second < missing_count; });
  if (missing_count == 0 || (!is_outranked && (context_.twins.empty() || !twin_counts.empty()))) {
    return Duration(0);
  }
  const Cutoffs& cutoffs = context_.cluster.cutoffs;
  if (missing_count >= kStaleZoneWeight) {
    return cutoffs.commit - cutoffs.get_stage_timeout();
  }
  return is_outranked || lacks_announced_frame_ ? cutoffs.skip - (2 * cutoffs.get_stage_timeout()) : cutoffs.shards;
}

ProgressTimes SnapshotRound::get_progress_times() const {
  if (admits_no_sensor_ && !has_attempts_) {
    return {};
  }
  // Shedding makes the solve longer, because undetermined buses take more iterations.
  const Duration solve_duration = attempts_.empty() ? Duration(0) : attempts_.front().get_solve_duration();
  return {frame_time_, std::max(busy_time_ - solve_duration, frame_time_),
          find_delivery_wait(delivery_waits_, context_.cluster)};
}

SkipReason SnapshotRound::describe_failure() const {
  if (!attempts_.empty()) {
    return attempts_.back().describe_failure();
  }
  return {NO_FACTORS, slots_.get_slot_count() > 0 ? "no feeder had a usable result before the cutoff"
                                                  : "no worker reported a result before the cutoff"};
}

}  // namespace gridse::protocol
