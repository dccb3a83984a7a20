#include "coordinator/commit/snapshot_round.h"

#include <algorithm>
#include <ranges>

#include "cluster/frame_registry.h"
#include "cluster/placement/placement.h"
#include "cluster/round_trip.h"

namespace gridse::protocol {

void SnapshotRound::add_frame(const std::string& gateway, const FrameNotice& notice) {
  if (admit_model(notice.model_version()) && slots_.add_frames(gateway, notice)) {
    record_progress();
    last_frame_time_ms_ = context_.get_time_ms();
    if (attempts_.empty()) {
      frame_time_ = Duration(last_frame_time_ms_ - snapshot_id_);
    }
  }
}

void SnapshotRound::add_registry_reply(const std::string& registry, const FrameNotice& reply) {
  if (reply.model_version() == model_version_) {
    slots_.add_frames(registry, reply);
    answering_registries_.insert(registry);
    std::erase_if(unconfirmed_areas_, [this](Index area) {
      const std::vector<std::string> registries = select_frame_registries(context_.stores, {area});
      return 2 * std::ranges::count_if(
                     registries, [this](const std::string& name) { return answering_registries_.contains(name); }) >
             std::ssize(registries);
    });
  }
}

void SnapshotRound::add_factor(const std::string& worker, const FactorReport& report) {
  if (admit_model(report.model_version()) && slots_.add_factor(worker, report)) {
    record_progress();
  }
}

bool SnapshotRound::admit_model(TopologyVersion model_version) {
  if (model_version > model_version_) {
    model_version_ = model_version;
    slots_ = {};
    answering_registries_.clear();
    topology_ = {};
    attempts_.clear();
  }
  return model_version == model_version_;
}

void SnapshotRound::add_subtree_factors(const std::string& worker, const SubtreeFactorBatch& batch) {
  for (Attempt& attempt : attempts_) {
    attempt.add_subtree_factors(worker, batch);
  }
}

void SnapshotRound::add_missing_passes(const MissingPasses& notice) {
  for (Attempt& attempt : attempts_) {
    attempt.add_missing_passes(notice);
  }
  if (!attempts_.empty()) {
    request_factors([&](const FeederLayout& feeder) {
      const std::shared_ptr<const Factor> factor = slots_.select_factor(feeder);
      return factor && std::ranges::count(notice.pass_digests(), factor->report.pass_digest()) > 0;
    });
  }
}

void SnapshotRound::add_shard(const ShardReport& report) {
  for (Attempt& attempt : attempts_) {
    if (attempt.add_shard(report)) {
      record_progress();
    }
  }
}

void SnapshotRound::add_peer_attempt(const std::string& peer, const AttemptNotice& notice) {
  if (std::int64_t& newest_time_ms = peer_notice_times_ms_[peer]; notice.time_ms() >= newest_time_ms) {
    newest_time_ms = notice.time_ms();
    peer_gaps_[notice.topology_version()][peer] = {notice.stale_zone_count(), notice.missing_slice_count()};
  }
}

void SnapshotRound::add_heartbeat(const Heartbeat& heartbeat) {
  if (std::ranges::count(heartbeat.busy_snapshot_ids(), snapshot_id_) > 0) {
    record_activity();
  }
}

void SnapshotRound::record_activity(Duration interval_limit) {
  const std::int64_t time_ms = context_.get_time_ms();
  const Duration interval(time_ms - std::exchange(activity_time_ms_, time_ms));
  busy_duration_ += interval <= interval_limit ? interval : Duration(0);
}

// A long interval without activity was spent waiting for a source or a cutoff.
void SnapshotRound::record_progress() {
  record_activity(get_resend_interval());
  resend_time_ms_ = activity_time_ms_ + (get_resend_interval() + context_.cluster.get_notice_linger()).count();
}

void SnapshotRound::advance_round() {
  if (LoadedTopology topology = context_.view.find_topology(snapshot_id_).value_or(LoadedTopology());
      topology.version != topology_.version && (!topology.layout || admit_model(topology.model_version))) {
    adopt_topology(std::move(topology));
  }
  if (!topology_.layout) {
    return;
  }
  if (!std::ranges::all_of(attempts_, &Attempt::is_solved)) {
    record_activity();
  }
  if (std::ranges::any_of(attempts_, &Attempt::is_solving)) {
    record_progress();
  }
  update_expectations();
  send_due_requests();
  // An attempt in the middle of a burst of frames would only compete with the better one that follows.
  have_frames_ended_ = has_passed_input_cutoff_ && has_registry_quorum() &&
                       context_.check_time_reached(last_frame_time_ms_ + (get_resend_interval() / 2).count());
  const bool is_attempt_due =
      attempts_.empty()
          ? are_all_feeders_settled() || context_.check_time_reached(get_factor_cutoff_time_ms())
          : exclude_unwritable_factors() || exclude_overdue_factors() ||
                ((count_gaps(attempts_.back()).stale_zone_count > 0 || lacks_known_frame(attempts_.back())) &&
                 are_all_feeders_settled());
  if (is_attempt_due) {
    start_attempt();
  }
}

// The slots are kept: the factors of the feeders that the new version leaves unchanged are still valid.
void SnapshotRound::adopt_topology(LoadedTopology topology) {
  topology_ = std::move(topology);
  slots_.set_topology(topology_);
  attempts_.clear();
  shedding_.reset();
  admitted_feeders_.clear();
  if (topology_.layout) {
    context_.streams.record_topology(topology_);
  }
  has_passed_input_cutoff_ = false;
  adoption_time_ms_ = context_.get_time_ms();
  record_progress();
  busy_duration_ = Duration(0);
}

// A worker starts a pass by itself once it has a slice of every stream. Any other pass needs a request.
void SnapshotRound::update_expectations() {
  const LoadShedding& shedding = context_.view.get_load_shedding();
  StreamSet silent_streams =
      context_.streams.find_silent_streams(context_.freshness.get_previous_manifest(), topology_, snapshot_id_);
  if (shedding_ && shedding_->shed_fraction() == shedding.shed_fraction() && silent_streams_ == silent_streams) {
    return;
  }
  shedding_ = shedding;
  silent_streams_ = std::move(silent_streams);
  admitted_ranges_.clear();
  for (const std::shared_ptr<const Layout>& area : topology_.network->areas) {
    admitted_ranges_.push_back(select_admitted_feeders(shedding, snapshot_id_, *area));
  }
  admitted_feeders_.clear();
  unsettled_index_ = 0;
  for (const FeederLayout& feeder : topology_.layout->feeders()) {
    if (is_admitted(feeder)) {
      admitted_feeders_.push_back(&feeder);
    }
  }
  request_factors([this](const FeederLayout& feeder) {
    return feeder.streams().empty() ||
           std::ranges::any_of(feeder.streams(), [this](Index stream) { return silent_streams_.contains(stream); });
  });
}

void SnapshotRound::send_due_requests() {
  const auto is_pass_due = [this](const FeederLayout& feeder) {
    return has_passed_input_cutoff_ || std::ranges::all_of(feeder.streams(), [this](Index stream) {
             return slots_.has_frame(stream) || silent_streams_.contains(stream);
           });
  };
  if (!has_passed_input_cutoff_ && context_.check_time_reached(snapshot_id_ + context_.get_cutoffs().inputs.count())) {
    has_passed_input_cutoff_ = true;
    unconfirmed_areas_ = find_areas_with_absent_frames();
    record_activity(get_resend_interval());  // The wait must not count toward the passes that start now.
    request_factors(is_pass_due);
    query_registries();
  }
  while (context_.check_time_reached(resend_time_ms_)) {
    std::ranges::for_each(attempts_, &Attempt::send_corrections);
    request_factors(is_pass_due);
    query_registries();
    resend_time_ms_ = context_.get_time_ms() + get_resend_interval().count();
  }
}

void SnapshotRound::query_registries() {
  if (has_passed_input_cutoff_ && !has_registry_quorum()) {
    Envelope message;
    message.mutable_frame_query()->set_snapshot_id(snapshot_id_);
    message.mutable_frame_query()->set_model_version(model_version_);
    broadcast_message(context_.environment, select_frame_registries(context_.stores, unconfirmed_areas_), message);
  }
}

std::set<Index> SnapshotRound::find_areas_with_absent_frames() const {
  std::set<Index> areas;
  for (Index stream = 0; const Index area : topology_.network->directory->stream_areas()) {
    if (!slots_.has_frame(stream++)) {
      areas.insert(area);
    }
  }
  return areas;
}

// If the only worker with a complete pass delivers no shard, the second attempt needs whatever its twin can compute.
bool SnapshotRound::needs_factor_request(const FeederLayout& feeder) const {
  const std::shared_ptr<const Factor> factor = slots_.select_factor(feeder);
  return !factor || slots_.count_gaps(feeder, factor.get(), silent_streams_) != Gaps() ||
         (factor->workers.size() == 1 && !attempts_.empty() && attempts_.back().is_overdue(feeder.feeder_id()));
}

void SnapshotRound::request_factors(const FeederPredicate& is_selected) {
  std::map<std::string, Envelope> messages;
  for (const FeederLayout* feeder : admitted_feeders_) {
    if (!is_selected(*feeder) || !needs_factor_request(*feeder)) {
      continue;
    }
    FactorRequest::Entry entry;
    *entry.mutable_feeder() = *feeder;
    for (const Index stream : feeder->streams()) {
      if (has_passed_input_cutoff_ || silent_streams_.contains(stream)) {
        entry.add_optional_streams(stream);
      }
      for (const std::string& gateway : slots_.get_gateways(stream)) {
        FactorRequest::FrameSource& source = *entry.add_sources();
        source.set_stream(stream);
        source.set_gateway(gateway);
      }
    }
    for (const std::string& worker : context_.view.get_workers(feeder->feeder_id())) {
      *messages[worker].mutable_factor_request()->add_entries() = entry;
    }
  }
  for (auto& [worker, message] : messages) {
    message.mutable_factor_request()->set_snapshot_id(snapshot_id_);
    message.mutable_factor_request()->set_model_version(model_version_);
    *message.mutable_factor_request()->mutable_tolerances() = topology_.tolerances;
    context_.environment.send_message(worker, message);
  }
}

bool SnapshotRound::is_settled(const FeederLayout& feeder) const {
  const std::shared_ptr<const Factor> factor = slots_.select_factor(feeder);
  return factor && (slots_.count_gaps(feeder, factor.get(), silent_streams_) == Gaps() ||
                    (have_frames_ended_ && factor->report.stale_zone_ids().empty() &&
                     slots_.has_all_known_frames(feeder, *factor)));
}

bool SnapshotRound::are_all_feeders_settled() {
  for (std::size_t checked_count = 0; checked_count < admitted_feeders_.size(); ++checked_count) {
    if (!is_settled(*admitted_feeders_[unsettled_index_])) {
      return false;
    }
    unsettled_index_ = (unsettled_index_ + 1) % admitted_feeders_.size();
  }
  return true;
}

// An etcd election can delay a topology version beyond the cutoff, and its feeders still need time for one pass.
std::int64_t SnapshotRound::get_factor_cutoff_time_ms() const {
  const Cutoffs cutoffs = context_.get_cutoffs();
  const Duration restart_cutoff = Duration(adoption_time_ms_ - snapshot_id_) + (2 * get_resend_interval());
  return snapshot_id_ +
         std::max(cutoffs.factors, std::min(restart_cutoff, cutoffs.commit - get_resend_interval())).count();
}

bool SnapshotRound::exclude_overdue_factors() {
  const FactorSelection factors = attempts_.back().take_overdue_factors(slots_, get_factor_cutoff_time_ms());
  for (const auto& [feeder_id, factor] : factors) {
    slots_.exclude_pass(factor->report.pass_digest());
  }
  return !factors.empty();
}

// The first attempt includes them all the same, because only this coordinator may be cut off from their stores.
bool SnapshotRound::exclude_unwritable_factors() {
  const std::set<std::string>& unwritable_stores = context_.store_monitor.get_unwritable_stores();
  if (unwritable_stores.empty() || attempts_.back().has_all_shards() ||
      !context_.check_time_reached(snapshot_id_ + context_.get_cutoffs().factors.count())) {
    return false;
  }
  bool has_excluded = false;
  for (const FeederLayout* feeder : admitted_feeders_) {
    if (!attempts_.back().lacks_shard(feeder->feeder_id()) ||
        !lacks_majority(select_stores(context_.stores, feeder->feeder_id()), unwritable_stores)) {
      continue;
    }
    while (const std::shared_ptr<const Factor> factor = slots_.select_factor(*feeder)) {
      slots_.exclude_pass(factor->report.pass_digest());
      has_excluded = true;
    }
  }
  return has_excluded;
}

void SnapshotRound::start_attempt() {
  FactorSelection selection;
  bool has_frames = false;
  for (const FeederLayout* feeder : admitted_feeders_) {
    if (std::shared_ptr<const Factor> factor = slots_.select_factor(*feeder)) {
      has_frames |= !factor->report.frames().streams().empty();
      selection[feeder->feeder_id()] = std::move(factor);
    }
  }
  if (!has_frames) {
    return;
  }
  if (attempts_.empty()) {
    upward_duration_ = busy_duration_;
  }
  const Gaps gaps = count_gaps(attempts_.emplace_back(context_, snapshot_id_, topology_, std::move(selection),
                                                      [this](Duration descent_duration) {
                                                        record_progress();
                                                        resend_time_ms_ += descent_duration.count();
                                                      }));
  record_progress();

  Envelope message;
  AttemptNotice& notice = *message.mutable_attempt_notice();
  notice.set_snapshot_id(snapshot_id_);
  notice.set_topology_version(topology_.version);
  notice.set_stale_zone_count(gaps.stale_zone_count);
  notice.set_missing_slice_count(gaps.missing_slice_count);
  notice.set_time_ms(context_.get_time_ms());
  broadcast_message(context_.environment, context_.peers, message);
  // Two coordinators that can publish both reach a majority of the clock stores, so one of those connects them.
  if (gaps != Gaps() || attempts_.size() > 1) {
    notice.mutable_relay_recipients()->Assign(context_.peers.begin(), context_.peers.end());
    broadcast_message(context_.environment, context_.clock_stores, message);
  }
}

// The result grows if a silent stream delivers while the attempt is running.
Gaps SnapshotRound::count_gaps(const Attempt& attempt) const {
  Gaps gaps;
  for (const auto& [feeder, factor] : attempt.get_partial_feeders()) {
    if (is_admitted(*feeder)) {
      gaps += slots_.count_gaps(*feeder, factor, silent_streams_);
    }
  }
  return gaps;
}

std::optional<Publication> SnapshotRound::prepare_publication(PeerTimeout& peer_timeout) {
  std::map<Gaps, Publication> publications;
  for (Attempt& attempt : attempts_) {
    const Duration delay = get_publication_delay(attempt);
    const bool is_due = delay == Duration(0) ? context_.check_time_reached(snapshot_id_)
                                             : peer_timeout.check_ended(snapshot_id_ + delay.count());
    if (std::optional<Publication> publication = attempt.prepare_publication(slots_); publication && is_due) {
      publication->mutable_statistics()->set_frames_ms(frame_time_.count());
      publications.emplace(count_gaps(attempt), *publication);
    }
  }
  return publications.empty() ? std::nullopt : std::optional(publications.begin()->second);
}

bool SnapshotRound::lacks_known_frame(const Attempt& attempt) const {
  return std::ranges::any_of(attempt.get_partial_feeders(), [this](const Attempt::PartialFeeder& partial) {
    return partial.factor != nullptr && !slots_.has_all_known_frames(*partial.feeder, *partial.factor);
  });
}

// The ranks divide the time from the factor cutoff to the commit cutoff, so they order the attempts of coordinators
// that cannot reach each other. Within a rank, the share of the gaps adds up to a quarter of one.
Duration SnapshotRound::get_publication_delay(const Attempt& attempt) {
  constexpr int kRankCount = 3;
  const Gaps gaps = count_gaps(attempt);
  const std::map<std::string, Gaps>& peer_gaps = peer_gaps_[topology_.version];
  const bool is_better_known =
      std::ranges::any_of(attempts_,
                          [this, gaps](const Attempt& other) {
                            return (&other == &attempts_.back() || other.may_finish()) && count_gaps(other) < gaps;
                          }) ||
      std::ranges::any_of(peer_gaps, [gaps](const auto& peer) { return peer.second < gaps; }) ||
      lacks_known_frame(attempt);
  const bool are_gaps_confirmed =
      context_.peers.empty() || !peer_gaps.empty() || (gaps.stale_zone_count == 0 && has_registry_quorum());
  if (gaps == Gaps() || (!is_better_known && are_gaps_confirmed)) {
    return Duration(0);
  }
  const int rank = gaps.stale_zone_count > 0 ? 2 : static_cast<int>(is_better_known);
  const Cutoffs& configured = context_.cluster.cutoffs;
  const Duration rank_duration =
      std::max(configured.commit - configured.factors - compute_commit_duration(context_.cluster.round_trip),
               (configured.commit - configured.factors) / 2) /
      kRankCount;
  return context_.get_cutoffs().factors + (rank_duration * rank) +
         std::chrono::round<Duration>(rank_duration * compute_gap_share(gaps) / 4);
}

// Of the zones if any is stale, and otherwise of the slices.
double SnapshotRound::compute_gap_share(const Gaps& gaps) const {
  const bool has_stale_zone = gaps.stale_zone_count > 0;
  double total_count = 0;
  for (const FeederLayout* feeder : admitted_feeders_) {
    total_count += has_stale_zone ? feeder->zone_ids_size() : feeder->streams_size();
  }
  return (has_stale_zone ? gaps.stale_zone_count : gaps.missing_slice_count) / std::max(total_count, 1.0);
}

SnapshotLoad SnapshotRound::measure_load() const {
  const Duration idle_duration(context_.get_time_ms() - activity_time_ms_);
  SnapshotLoad load{.busy_duration = busy_duration_};
  if (const auto finished = std::ranges::find_if(attempts_, &Attempt::is_finished); finished != attempts_.end()) {
    load.attempt_duration = finished->get_duration();
    load.busy_duration = std::max(busy_duration_, upward_duration_ + *load.attempt_duration);
  } else {
    load.is_unfinished = has_attempts() || std::ranges::any_of(admitted_feeders_, [this](const FeederLayout* feeder) {
                           const std::shared_ptr<const Factor> factor = slots_.select_factor(*feeder);
                           return !factor || !slots_.has_all_known_frames(*feeder, *factor);
                         });
    load.was_interrupted = load.is_unfinished && idle_duration < 2 * get_resend_interval();
    // No cutoff would have saved an attempt without the stores.
    if (load.was_interrupted && has_attempts() && !context_.store_monitor.describe_outage()) {
      load.attempt_duration = attempts_.front().get_duration();
    }
  }
  return load;
}

void SnapshotRound::report_evidence(ToleranceUpdater& updater) const {
  const auto attempts = std::views::reverse(attempts_);
  if (const auto attempt = std::ranges::find_if(attempts, &Attempt::has_all_shards); attempt != attempts.end()) {
    updater.add_snapshot(topology_.tolerances, attempt->sum_evidence());
  }
}

SkipReason SnapshotRound::describe_failure() const {
  SkipReason reason = describe_last_stage();
  if (const std::optional<std::string> outage = context_.store_monitor.describe_outage()) {
    reason.text += "; " + *outage;
  }
  return reason;
}

SkipReason SnapshotRound::describe_last_stage() const {
  if (!attempts_.empty()) {
    return attempts_.back().describe_failure();
  }
  if (!topology_.layout) {
    return {NO_FACTORS, "the plans of the snapshot's topology version were not stored and loaded before the cutoff"};
  }
  return {NO_FACTORS, slots_.get_slot_count() > 0 ? "no feeder had a usable result before the cutoff"
                                                  : "no worker reported a result before the cutoff"};
}

}  // namespace gridse::protocol
