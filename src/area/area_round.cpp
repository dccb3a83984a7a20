#include "area/area_round.h"

#include "area/child_link.h"
#include "area/cutoff_adjustment.h"
#include "blob_store/store_selection.h"
#include "cluster/frame_registry.h"

namespace gridse::protocol {

void AreaRound::add_frames(const std::string& gateway, const FrameNotice& notice) {
  if (inputs_.slots.add_frames(gateway, notice)) {
    round_.record_progress();
    round_.ingest_duration = round_.busy_duration;
    last_frame_time_ms_ = round_.host.get_time_ms();
    if (attempts_.empty()) {
      round_.frame_time = Duration(round_.get_elapsed_ms());
    }
  }
  round_.schedule_advance();
}

void AreaRound::add_registry_reply(const std::string& registry, const FrameNotice& reply) {
  inputs_.slots.add_frames(registry, reply);
  answering_registries_.insert(registry);
  std::erase_if(unconfirmed_areas_, [this](Index area) {
    const std::vector<std::string> registries = select_frame_registries(round_.host.stores, {area});
    return 2 * std::ranges::count_if(registries,
                                     [this](const std::string& name) { return answering_registries_.contains(name); }) >
           std::ssize(registries);
  });
  round_.schedule_advance();
}

void AreaRound::add_factor(const std::string& worker, const FactorReport& report) {
  if (inputs_.slots.add_factor(worker, report)) {
    round_.record_progress();
    load_meter_.record_result();
  }
  round_.schedule_advance();
}

// A twin with the same pass would fail too.
void AreaRound::exclude_failed_factor(const ShardReport& failure) {
  for (const AreaAttempt& attempt : list_running_attempts()) {
    if (const Factor* factor = attempt.find_failed_factor(failure);
        factor != nullptr && failed_pass_digests_.insert(factor->report.pass_digest()).second) {
      inputs_.slots.exclude_pass(factor->report.pass_digest());
      failure_time_ms_ = round_.host.get_time_ms();
      round_.schedule_advance();
    }
  }
}

// The worker repeats the pass of a group without the feeder that has failed, which takes only the group's reduction.
bool AreaRound::check_failed_factors_replaced() {
  bool has_failure = false;
  bool are_all_replaced = true;
  for (const FeederLayout* feeder :
       failed_pass_digests_.empty() ? std::span<const FeederLayout*>() : admitted_feeders_) {
    if (const auto entry = attempts_.back().get_factors().find(feeder->feeder_id());
        entry != attempts_.back().get_factors().end() &&
        failed_pass_digests_.contains(entry->second->report.pass_digest())) {
      has_failure = true;
      are_all_replaced &= inputs_.slots.select_factor(*feeder) != nullptr;
    }
  }
  const std::int64_t timeout_ms = failure_time_ms_ + (round_.get_resend_interval() / 3).count();
  return has_failure &&
         (are_all_replaced || round_.check_time_reached(std::max(timeout_ms, round_.get_factor_cutoff_time_ms())));
}

void AreaRound::add_shard(const ShardReport& report) {
  if (!report.has_shard()) {
    exclude_failed_factor(report);
    return;
  }
  for (AreaAttempt& attempt : list_running_attempts()) {
    if (attempt.add_shard(report)) {
      round_.record_progress();
      load_meter_.record_result();
      round_.schedule_advance();
    }
  }
}

void AreaRound::add_eligible_frames(const FrameList& frames) {
  inputs_.slots.add_eligible_frames(frames);
  has_outer_conflict_ |= !frames.streams().empty();
}

std::vector<Attempt*> AreaRound::list_attempts() {
  std::vector<Attempt*> attempts;
  std::ranges::transform(attempts_, std::back_inserter(attempts), [](AreaAttempt& attempt) { return &attempt; });
  return attempts;
}

bool AreaRound::has_unfinished_child() const {
  return std::ranges::any_of(admitted_feeders_, [this](const FeederLayout* feeder) { return lacks_pass(*feeder); });
}

bool AreaRound::lacks_pass(const FeederLayout& feeder) const {
  const std::shared_ptr<const Factor> factor = inputs_.slots.select_factor(feeder);
  return !factor || !inputs_.slots.has_all_known_frames(feeder, *factor);
}

bool AreaRound::is_pass_due(const FeederLayout& feeder) const {
  return has_passed_input_cutoff_ || is_speculating_ || is_substitute() ||
         std::ranges::none_of(feeder.streams(), std::bind_front(&AreaRound::is_awaited, this));
}

void AreaRound::report_load() {
  const std::list<AreaAttempt>& attempts = list_running_attempts();
  const auto awaits_pass = [this](const FeederLayout* feeder) { return is_pass_due(*feeder) && lacks_pass(*feeder); };
  LoadMeter::Awaited awaited = LoadMeter::Awaited::kNothing;
  if (attempts.empty() && std::ranges::any_of(admitted_feeders_, awaits_pass)) {
    awaited = LoadMeter::Awaited::kPasses;
  } else if (const auto newest =
                 std::ranges::find_if(attempts.rbegin(), attempts.rend(), &AreaAttempt::has_sent_corrections);
             newest != attempts.rend() && (newest->awaits_shards() || newest->is_storing_draft())) {
    awaited = LoadMeter::Awaited::kShards;
  }
  load_meter_.advance_meter(awaited, [this] { return has_unfinished_child(); });
}

// The slots are kept: the factors of the feeders that the new version leaves unchanged are still valid.
bool AreaRound::adopt_topology() {
  const PlannedTopology& topology = round_.topology;
  attempts_.clear();
  speculative_attempts_.clear();
  withdrawn_feeder_ids_.clear();
  shedding_.reset();
  admitted_feeders_.clear();
  has_passed_input_cutoff_ = are_notices_overdue_ = has_outer_conflict_ = is_speculating_ = false;
  inputs_.layout =
      topology.index ? round_.host.view.get_layouts().find_area(*topology.index, round_.range.first) : nullptr;
  if (inputs_.layout) {
    inputs_.slots.set_topology(*inputs_.layout, topology.tolerances.version());
    round_.host.streams.record_topology(topology);
    streams_.clear();
    for (const FeederLayout& feeder : inputs_.layout->feeders()) {
      streams_.insert(streams_.end(), feeder.streams().begin(), feeder.streams().end());
    }
    std::ranges::sort(streams_);
  }
  return inputs_.layout != nullptr;
}

bool AreaRound::is_substitute() const {
  const std::vector<std::string>& hosts = round_.host.tree.get_hosts(round_.range, round_.get_area_count());
  return std::ranges::count(hosts, round_.host.environment.get_node_name()) == 0;
}

void AreaRound::advance_selection() {
  update_expectations();
  send_due_requests();
  // An attempt in the middle of a burst of frames would only compete with the better one that follows.
  have_frames_ended_ = inputs_.has_registry_quorum &&
                       round_.check_time_reached(last_frame_time_ms_ + (round_.get_resend_interval() / 2).count());
  if (attempts_.empty() ? are_all_feeders_settled() || check_factor_cutoff_reached() : check_next_attempt_due()) {
    start_attempt();
  } else if (attempts_.empty()) {
    advance_speculation();
  }
}

// An attempt that cannot finish would only take the cores from the one that can.
bool AreaRound::has_time_for_attempt() const {
  const HostContext& host = round_.host;
  const std::optional<CommitEntry>& head = host.view.get_heads().commit;
  return !head || round_.is_root() || host.get_time_ms() <= round_.get_latest_factor_cutoff_time_ms() ||
         Duration(round_.get_elapsed_ms()) + get_attempt_duration(head->record) <= host.cluster.cutoffs.commit;
}

bool AreaRound::check_next_attempt_due() {
  if (check_failed_factors_replaced() || withdraw_slow_feeders() || exclude_unwritable_factors() ||
      exclude_overdue_factors()) {
    return true;
  }
  const AreaAttempt& current = attempts_.back();
  if (has_outer_conflict_ && !std::ranges::all_of(current.get_factors(), [this](const auto& entry) {
        return inputs_.slots.has_eligible_frames(entry.second->report);
      })) {
    return are_all_feeders_settled() || round_.check_time_reached(round_.get_factor_cutoff_time_ms());
  }
  const OfferStatus status = current.assess_gaps();
  return (status.stale_zone_count() > 0 || status.is_better_known()) && has_time_for_attempt() &&
         are_all_feeders_settled();
}

// A worker starts a pass by itself once it has a slice of every stream. Any other pass needs a request.
void AreaRound::update_expectations() {
  HostContext& host = round_.host;
  const LoadShedding& shedding = host.view.get_area_shedding(round_.range.first);
  if (const Manifest& previous = host.previous.get_manifest();
      !shedding_ || inputs_.previous_absences.snapshot_id() != previous.snapshot_id()) {
    inputs_.previous_absences = select_absent_streams(previous, *round_.topology.directory, streams_);
  }
  StreamSet silent_streams =
      host.streams.find_silent_streams(inputs_.previous_absences, round_.topology, round_.snapshot_id);
  std::erase_if(silent_streams, [this](Index stream) { return !std::ranges::binary_search(streams_, stream); });
  const bool has_same_feeders = shedding_ && shedding_->shed_fraction() == shedding.shed_fraction();
  if (has_same_feeders && inputs_.silent_streams == silent_streams) {
    return;
  }
  shedding_ = shedding;
  const StreamSet earlier_streams = std::exchange(inputs_.silent_streams, std::move(silent_streams));
  inputs_.admitted = select_admitted_feeders(shedding.shed_fraction(), round_.snapshot_id, *inputs_.layout);
  admitted_feeders_.clear();
  unsettled_index_ = 0;
  for (const FeederLayout& feeder : inputs_.layout->feeders()) {
    if (inputs_.is_admitted(feeder)) {
      admitted_feeders_.push_back(&feeder);
    }
  }
  const auto needs_request = [&](const FeederLayout& feeder) {
    return (!has_same_feeders && (is_substitute() || feeder.streams().empty())) ||
           std::ranges::any_of(feeder.streams(), [&](Index stream) {
             return inputs_.silent_streams.contains(stream) && !(has_same_feeders && earlier_streams.contains(stream));
           });
  };
  // The slices of the frames that have just been announced are still in flight.
  request_factors(needs_request, /*names_sources=*/false);
}

std::int64_t AreaRound::estimate_overdue_time_ms(Duration delay_limit) const {
  Duration overdue_delay{0};
  for (const FeederLayout* feeder : admitted_feeders_) {
    for (const Index stream : feeder->streams()) {
      if (!is_awaited(stream)) {
        continue;
      }
      if (const std::optional<Duration> peak = round_.host.streams.find_peak_delay(round_.topology, stream); !peak) {
        overdue_delay = std::max(overdue_delay, round_.host.cluster.cutoffs.get_freeze_cutoff());
      } else if (*peak <= delay_limit) {
        overdue_delay = std::max(overdue_delay, (*peak * 5 / 4) + (round_.get_resend_interval() / 2));
      }
    }
  }
  return round_.snapshot_id + overdue_delay.count();
}

// A cluster with slow attempts usually has a slow ingest too, which its early cutoff must not interrupt.
bool AreaRound::check_input_cutoff_reached() {
  const std::int64_t earliest_ms = round_.snapshot_id + round_.host.get_cutoffs().inputs.count();
  if (!round_.check_time_reached(earliest_ms)) {
    return false;
  }
  const Duration latest = round_.host.get_latest_cutoffs().inputs;
  input_cutoff_time_ms_ =
      std::max(earliest_ms, std::min(estimate_overdue_time_ms(latest), round_.snapshot_id + latest.count()));
  return round_.check_time_reached(input_cutoff_time_ms_);
}

// An attempt with stale zones would compete with the passes that it lacks, and then with the complete attempt.
bool AreaRound::check_factor_cutoff_reached() {
  if (!round_.check_time_reached(round_.get_factor_cutoff_time_ms())) {
    return false;
  }
  const bool lacks_factor = std::ranges::any_of(
      admitted_feeders_, [this](const FeederLayout* feeder) { return !inputs_.slots.select_factor(*feeder); });
  const std::int64_t start_ms = std::max(input_cutoff_time_ms_, lacks_factor ? round_.activity_time_ms : 0);
  return round_.check_time_reached(
      std::min(start_ms + round_.get_resend_interval().count(), round_.get_latest_factor_cutoff_time_ms()));
}

void AreaRound::send_due_requests() {
  const auto is_due = [this](const FeederLayout& feeder) { return is_pass_due(feeder); };
  if (!has_passed_input_cutoff_ && check_input_cutoff_reached()) {
    has_passed_input_cutoff_ = true;
    unconfirmed_areas_ = find_areas_with_absent_frames();
    round_.record_activity(round_.get_resend_interval());  // The wait must not count toward the passes that start now.
    request_factors(is_due);
  }
  // By then a gateway has decoded and announced a frame that reached it at the cutoff.
  if (has_passed_input_cutoff_ && !are_notices_overdue_ &&
      round_.check_time_reached(input_cutoff_time_ms_ + (round_.get_resend_interval() / 6).count())) {
    are_notices_overdue_ = true;
    query_registries();
  }
  while (round_.check_time_reached(round_.resend_time_ms)) {
    std::ranges::for_each(list_running_attempts(), &AreaAttempt::resend_corrections);
    request_factors(is_due);
    query_registries();
    round_.resend_time_ms = round_.host.get_time_ms() + round_.get_response_timeout().count();
  }
  inputs_.has_registry_quorum = has_passed_input_cutoff_ && unconfirmed_areas_.empty();
}

void AreaRound::query_registries() {
  if (are_notices_overdue_ && !unconfirmed_areas_.empty()) {
    Envelope message;
    message.mutable_frame_query()->set_snapshot_id(round_.snapshot_id);
    message.mutable_frame_query()->set_model_version(round_.topology.model_version);
    message.mutable_frame_query()->add_areas(round_.range.first);
    broadcast_message(round_.host.environment, select_frame_registries(round_.host.stores, unconfirmed_areas_),
                      message);
  }
}

std::set<Index> AreaRound::find_areas_with_absent_frames() const {
  std::set<Index> areas;
  for (const FeederLayout& feeder : inputs_.layout->feeders()) {
    for (const Index stream : feeder.streams()) {
      if (!inputs_.slots.has_frame(stream)) {
        areas.insert(round_.topology.directory->stream_areas(static_cast<int>(stream)));
      }
    }
  }
  return areas;
}

// If the only worker with a complete pass delivers no shard, the second attempt needs whatever its twin can compute.
bool AreaRound::needs_factor_request(const FeederLayout& feeder) const {
  const std::shared_ptr<const Factor> factor = inputs_.slots.select_factor(feeder);
  return !factor || !factor->report.stale_zone_ids().empty() || !inputs_.slots.has_all_known_frames(feeder, *factor) ||
         (factor->workers.size() == 1 && !attempts_.empty() && attempts_.back().is_overdue(feeder.feeder_id()));
}

void AreaRound::request_factors(const FeederPredicate& is_selected, bool names_sources) {
  std::map<std::string, Envelope> messages;
  for (const FeederLayout* feeder : admitted_feeders_) {
    if (!is_selected(*feeder) || !needs_factor_request(*feeder)) {
      continue;
    }
    FactorRequest::Entry entry;
    *entry.mutable_feeder() = *feeder;
    for (const Index stream : feeder->streams()) {
      if (has_passed_input_cutoff_ || inputs_.silent_streams.contains(stream) ||
          (is_speculating_ && !inputs_.slots.has_frame(stream))) {
        entry.add_optional_streams(stream);
      }
      for (const std::string& gateway : names_sources ? inputs_.slots.get_gateways(stream) : std::set<std::string>()) {
        FactorRequest::FrameSource& source = *entry.add_sources();
        source.set_stream(stream);
        source.set_gateway(gateway);
      }
    }
    for (const std::string& worker : round_.host.view.get_workers(feeder->feeder_id())) {
      *messages[worker].mutable_factor_request()->add_entries() = entry;
    }
  }
  for (auto& [worker, message] : messages) {
    FactorRequest& request = *message.mutable_factor_request();
    request.set_snapshot_id(round_.snapshot_id);
    request.set_model_version(round_.topology.model_version);
    request.set_area_count(round_.get_area_count());
    *request.mutable_tolerances() = round_.topology.tolerances;
    round_.host.environment.send_message(worker, message);
  }
}

bool AreaRound::is_settled(const FeederLayout& feeder) const {
  const std::shared_ptr<const Factor> factor = inputs_.slots.select_factor(feeder);
  return factor && (inputs_.slots.count_gaps(feeder, factor.get(), inputs_.silent_streams) == Gaps() ||
                    (have_frames_ended_ && factor->report.stale_zone_ids().empty() &&
                     inputs_.slots.has_all_known_frames(feeder, *factor)));
}

bool AreaRound::are_all_feeders_settled() {
  for (std::size_t checked_count = 0; checked_count < admitted_feeders_.size(); ++checked_count) {
    if (!is_settled(*admitted_feeders_[unsettled_index_])) {
      return false;
    }
    unsettled_index_ = (unsettled_index_ + 1) % admitted_feeders_.size();
  }
  return true;
}

bool AreaRound::exclude_overdue_factors() {
  const FactorSelection factors = attempts_.back().take_overdue_factors(round_.get_factor_cutoff_time_ms());
  for (const auto& [feeder_id, factor] : factors) {
    inputs_.slots.exclude_pass(factor->report.pass_digest());
  }
  return !factors.empty();
}

// The first attempt includes them all the same, because only the coordinator may be cut off from their stores.
bool AreaRound::exclude_unwritable_factors() {
  const std::set<std::string> unwritable_stores = round_.host.get_unwritable_stores();
  if (unwritable_stores.empty() ||
      !round_.check_time_reached(round_.snapshot_id + round_.host.get_cutoffs().factors.count())) {
    return false;
  }
  bool has_excluded = false;
  for (const FeederLayout* feeder : admitted_feeders_) {
    if (!attempts_.back().lacks_shard(feeder->feeder_id()) ||
        !lacks_majority(select_stores(round_.host.stores, feeder->feeder_id()), unwritable_stores)) {
      continue;
    }
    while (const std::shared_ptr<const Factor> factor = inputs_.slots.select_factor(*feeder)) {
      inputs_.slots.exclude_pass(factor->report.pass_digest());
      has_excluded = true;
    }
  }
  return has_excluded;
}

// Shards that wait in a queue until the commit cutoff would cost all areas the snapshot. So the last attempt omits the
// feeders whose shards would not fit into it, and those that share a worker with them. A slow tree has no time for that
// attempt, but in an overloaded area the recent attempts do not show the speed of the tree.
bool AreaRound::withdraw_slow_feeders() {
  const HostContext& host = round_.host;
  const Duration interval = round_.get_resend_interval();
  const std::optional<CommitEntry>& head = host.view.get_heads().commit;
  const bool is_tree_slow = head && get_attempt_duration(head->record) > interval &&
                            !host.view.get_area_shedding(round_.range.first).is_overloaded();
  if (round_.is_root() || !withdrawn_feeder_ids_.empty() || is_tree_slow ||
      !round_.check_time_reached(round_.snapshot_id + (host.cluster.cutoffs.commit - interval).count())) {
    return false;
  }
  std::set<Id> slow_ids;
  for (const AreaAttempt& attempt : attempts_) {
    attempt.add_slow_feeders(interval * 2 / 3, slow_ids);
  }
  if (slow_ids.empty()) {
    return false;
  }
  std::set<std::string> slow_workers;
  for (const Id feeder_id : slow_ids) {
    std::ranges::copy(host.view.get_workers(feeder_id), std::inserter(slow_workers, slow_workers.end()));
  }
  for (const FeederLayout* feeder : admitted_feeders_) {
    const Id feeder_id = feeder->feeder_id();
    const std::vector<std::string> workers = host.view.get_workers(feeder_id);
    if (slow_ids.contains(feeder_id) || !attempts_.back().get_factors().contains(feeder_id) ||
        std::ranges::find_first_of(workers, slow_workers) != workers.end()) {
      withdrawn_feeder_ids_.insert(feeder_id);
    }
  }
  load_meter_.report_withdrawal();
  return true;
}

FactorSelection AreaRound::select_factors() const {
  FactorSelection selection;
  for (const FeederLayout* feeder : admitted_feeders_) {
    if (std::shared_ptr<const Factor> factor = inputs_.slots.select_factor(*feeder);
        factor && !withdrawn_feeder_ids_.contains(feeder->feeder_id())) {
      selection[feeder->feeder_id()] = std::move(factor);
    }
  }
  return selection;
}

void AreaRound::start_attempt() {
  FactorSelection selection = select_factors();
  if (RangeOffer offer = describe_selection(round_, selection); offer.has_frames() || !round_.is_root()) {
    select_attempt(attempts_, speculative_attempts_, std::move(offer), inputs_, std::move(selection));
  }
}

// A frame or a switch that arrives later wastes a downward pass and its shards. So only a deep or slow tree starts
// before the freeze cutoff.
bool AreaRound::check_speculation_due() {
  const Cutoffs& configured = round_.host.cluster.cutoffs;
  const Duration lead = std::max(configured.inputs - configured.get_freeze_cutoff(),
                                 count_levels({0, round_.get_area_count()}) * round_.get_resend_interval());
  const std::int64_t margin_ms = (round_.get_resend_interval() / 2).count();
  return round_.check_time_reached(std::max(round_.snapshot_id + (round_.host.get_cutoffs().inputs - lead).count(),
                                            last_frame_time_ms_ + margin_ms)) &&
         round_.check_time_reached(estimate_overdue_time_ms());
}

// A group has many streams, so nearly all groups lack one. They start earlier if a frame may arrive at the cutoff. Each
// later frame repeats a pass, so a cluster with early cutoffs has no time for this.
bool AreaRound::check_early_passes_due() {
  const std::int64_t cutoff_ms = round_.snapshot_id + round_.host.cluster.cutoffs.inputs.count();
  const std::int64_t interval_ms = round_.get_resend_interval().count();
  return round_.get_area_count() > 1 && round_.check_time_reached(cutoff_ms - (2 * interval_ms)) &&
         (estimate_overdue_time_ms() >= cutoff_ms + interval_ms || round_.check_time_reached(cutoff_ms - interval_ms));
}

// An overloaded cluster has no time for wasted work. An overloaded area among several speculates all the same, because
// the ranges above cannot without it.
void AreaRound::advance_speculation() {
  if (round_.host.view.get_load_shedding().is_overloaded() ||
      (!speculative_attempts_.empty() && !speculative_attempts_.front().lacks_known_frame())) {
    return;
  }
  const bool is_due = check_speculation_due();
  if (!is_speculating_ && (is_due || check_early_passes_due())) {
    is_speculating_ = true;
    round_.record_activity(round_.get_resend_interval());
    const auto needs_request = [this](const FeederLayout& feeder) {
      return std::ranges::any_of(feeder.streams(), std::bind_front(&AreaRound::is_awaited, this));
    };
    request_factors(needs_request, /*names_sources=*/false);
  }
  if (!is_due || has_unfinished_child()) {
    return;
  }
  FactorSelection selection = select_factors();
  if (RangeOffer offer = describe_selection(round_, selection); offer.has_frames() || !round_.is_root()) {
    speculative_attempts_.clear();
    speculative_attempts_.emplace_back(round_, std::move(offer), inputs_, std::move(selection));
    round_.record_progress();
  }
}

}  // namespace gridse::protocol
