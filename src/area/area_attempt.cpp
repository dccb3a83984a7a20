#include "area/area_attempt.h"

#include <ranges>

#include "common/invariant.h"

namespace gridse::protocol {
namespace {

std::vector<estimation::Boundaries> list_factor_boundaries(const FactorSelection& factors) {
  std::vector<estimation::Boundaries> boundaries;
  for (const auto& [feeder_id, factor] : factors) {
    boundaries.push_back(estimation::describe_leaf(factor->content, /*area=*/0).boundaries);
  }
  return boundaries;
}

}  // namespace

RangeOffer describe_selection(const RoundContext& round, const FactorSelection& factors) {
  RangeOffer offer;
  offer.set_has_factor(!factors.empty());
  std::string identity;
  Fingerprints fingerprints;
  for (const auto& [feeder_id, factor] : factors) {
    identity += factor->report.pass_digest();
    add_fingerprints(factor->report.frames(), fingerprints);
  }
  offer.set_digest(compute_digest(identity));
  offer.set_has_frames(!fingerprints.empty());
  if (!round.is_root()) {
    set_boundaries(estimation::join_boundaries(list_factor_boundaries(factors)), offer);
    round.set_shared_frames(std::move(fingerprints), offer);
  }
  return offer;
}

AreaAttempt::AreaAttempt(RoundContext& round, RangeOffer offer, const AreaInputs& inputs, FactorSelection factors)
    : Attempt(round, std::move(offer)), inputs_(inputs), factors_(std::move(factors)) {
  for (const FeederLayout& feeder : inputs.layout->feeders()) {
    const auto entry = factors_.find(feeder.feeder_id());
    const Factor* factor = entry == factors_.end() ? nullptr : entry->second.get();
    check_invariant(factor == nullptr || (factor->report.plan_digest() == feeder.plan().digest() &&
                                          factor->report.snapshot_id() == round.snapshot_id),
                    "feeder {} has the pass of another plan or snapshot", feeder.feeder_id());
    if (factor == nullptr || !factor->report.stale_zone_ids().empty() ||
        factor->report.frames().streams_size() < feeder.streams_size()) {
      partial_feeders_.push_back({&feeder, factor});
    }
  }
}

OfferStatus AreaAttempt::assess_gaps() const {
  OfferStatus status;
  for (const auto& [feeder, factor] : partial_feeders_) {
    if (inputs_.is_admitted(*feeder)) {
      add_gaps(inputs_.slots.count_gaps(*feeder, factor, inputs_.silent_streams), status);
    }
  }
  for (const FeederLayout& feeder : inputs_.layout->feeders()) {
    if (inputs_.is_admitted(feeder)) {
      status.set_zone_count(status.zone_count() + feeder.zone_ids_size());
      status.set_slice_count(status.slice_count() + feeder.streams_size());
    }
  }
  status.set_is_better_known(lacks_known_frame());
  status.set_has_conflict(!inputs_.slots.get_conflicting_streams().empty());
  status.set_confirmation(status.stale_zone_count() == 0 && inputs_.has_registry_quorum ? OfferStatus::REGISTRIES
                                                                                        : OfferStatus::TWINS);
  return status;
}

bool AreaAttempt::lacks_known_frame() const {
  return std::ranges::any_of(partial_feeders_, [this](const PartialFeeder& partial) {
    return partial.factor != nullptr && !inputs_.slots.has_all_known_frames(*partial.feeder, *partial.factor);
  });
}

bool AreaAttempt::may_finish() const {
  HostContext& host = get_round().host;
  const auto is_alive = [&](const std::string& worker) {
    return host.environment.get_monotonic_time() - host.last_message_times[worker] < get_round().get_resend_interval();
  };
  return newest_solve_ == nullptr || std::ranges::all_of(factors_, [&](const auto& entry) {
           return !lacks_shard(entry.first) || std::ranges::any_of(entry.second->workers, is_alive);
         });
}

std::optional<ChildFactors> AreaAttempt::collect_factors(const std::vector<Id>& /*stale_bus_ids*/) {
  ChildFactors factors;
  for (const auto& [feeder_id, factor] : factors_) {
    factors.emplace_back(factor, &factor->content);
  }
  return factors;
}

std::vector<std::string> AreaAttempt::list_workers(Id feeder_id) const {
  const std::set<std::string>& holders = factors_.at(feeder_id)->workers;
  std::vector<std::string> workers = get_round().host.view.get_workers(feeder_id);
  std::ranges::copy_if(holders, std::back_inserter(workers),
                       [&](const std::string& holder) { return std::ranges::count(workers, holder) == 0; });
  std::ranges::stable_partition(workers, [&](const std::string& worker) { return holders.contains(worker); });
  return workers;
}

void AreaAttempt::send_corrections(const Solution& solution, SolveState& solve) {
  check_invariant(solution.corrections.size() == factors_.size(), "{} feeders have {} corrections", factors_.size(),
                  solution.corrections.size());
  HostContext& host = get_round().host;
  CorrectionBatch batch;
  batch.set_snapshot_id(get_round().snapshot_id);
  batch.set_solve_digest(solution.solve_digest);
  std::vector<Id> feeder_ids;
  for (const auto& [feeder_id, factor] : factors_) {
    CorrectionBatch::Entry& entry = *batch.add_entries();
    entry.set_plan_digest(factor->report.plan_digest());
    entry.set_pass_digest(factor->report.pass_digest());
    entry.set_correction(solution.corrections[feeder_ids.size()]);
    feeder_ids.push_back(feeder_id);
  }
  solve.corrections = std::make_unique<CorrectionSender>(
      host.environment, feeder_ids, std::move(batch),
      [this, feeder_ids](std::size_t index) { return list_workers(feeder_ids[index]); });
  solve.start_time_ms = host.get_time_ms();
  newest_solve_ = &solve;
}

void AreaAttempt::resend_corrections() {
  for (auto& [solve_digest, solve] : solves_) {
    solve.corrections->resend_corrections();
  }
}

bool AreaAttempt::add_shard(const ShardReport& report) {
  const auto entry = solves_.find(report.solve_digest());
  if (entry == solves_.end() || !entry->second.corrections->record_shard(report)) {
    return false;
  }
  check_invariant(report.shard().snapshot_id() == get_round().snapshot_id, "snapshot {} takes a shard of snapshot {}",
                  get_round().snapshot_id, report.shard().snapshot_id());
  SolveState& solve = entry->second;
  solve.shards.emplace(report.feeder_id(), report);
  solve.border_check.add_report(report.border());
  solve.shard_time_ms = get_round().host.get_time_ms();
  solve.shard_durations.emplace(report.feeder_id(), solve.shard_time_ms - solve.start_time_ms);
  record_child_result();
  return true;
}

const Factor* AreaAttempt::find_failed_factor(const ShardReport& failure) const {
  const auto solve = solves_.find(failure.solve_digest());
  const auto factor = factors_.find(failure.feeder_id());
  return solve != solves_.end() && factor != factors_.end() && !solve->second.shards.contains(failure.feeder_id())
             ? factor->second.get()
             : nullptr;
}

void AreaAttempt::add_slow_feeders(Duration duration, std::set<Id>& feeder_ids) const {
  for (const auto& [solve_digest, solve] : solves_) {
    if (!get_round().check_time_reached(solve.start_time_ms + duration.count())) {
      continue;
    }
    for (const Id feeder_id : std::views::keys(factors_)) {
      if (const auto entry = solve.shard_durations.find(feeder_id);
          entry == solve.shard_durations.end() || entry->second > duration) {
        feeder_ids.insert(feeder_id);
      }
    }
  }
}

bool AreaAttempt::is_overdue(Id feeder_id) const {
  return newest_solve_ != nullptr && lacks_shard(feeder_id) && newest_solve_->corrections->find_hedge_time(feeder_id);
}

FactorSelection AreaAttempt::take_overdue_factors(std::int64_t cutoff_ms) {
  RoundContext& round = get_round();
  if (has_timed_out_ || newest_solve_ == nullptr || !round.check_time_reached(cutoff_ms)) {
    return {};
  }
  auto pending = factors_ | std::views::filter([this](const auto& entry) { return lacks_shard(entry.first); });
  std::int64_t start_ms = newest_solve_->start_time_ms;
  for (const auto& [feeder_id, factor] : pending) {
    if (inputs_.slots.has_substitute(*factor)) {
      continue;
    }
    const std::optional<Duration> hedge_time = newest_solve_->corrections->find_hedge_time(feeder_id);
    if (!hedge_time) {
      return {};
    }
    const Duration hedge_age = round.host.environment.get_monotonic_time() - *hedge_time;
    start_ms = std::max({start_ms, newest_solve_->shard_time_ms, round.host.get_time_ms() - hedge_age.count()});
  }
  has_timed_out_ = round.check_time_reached(start_ms + round.get_resend_interval().count());
  return has_timed_out_ ? FactorSelection(pending.begin(), pending.end()) : FactorSelection();
}

std::optional<Draft> AreaAttempt::collect_results(const Solution& solution, bool is_speculative) {
  SolveState& solve = solves_[solution.solve_digest];
  if (!solve.corrections) {
    send_corrections(solution, solve);
  }
  const RoundContext& round = get_round();
  if (!is_speculative) {
    solve.corrections->start_hedge(round.host.last_message_times, round.host.hedge_delay,
                                   round.host.cluster.round_trip);
  }
  if (solve.shards.size() < factors_.size()) {
    return std::nullopt;
  }
  Draft draft;
  if (const std::optional<Id> bus_id = solve.border_check.get_mismatched_bus_id()) {
    draft.certificate.mutable_border()->set_mismatched_bus_id(*bus_id);
    return draft;
  }
  if (!round.add_area_manifest(round.range.first, *inputs_.layout, build_manifest(solve), draft)) {
    return std::nullopt;
  }
  if (!round.is_root()) {
    *draft.certificate.mutable_border() =
        solve.border_check.make_report(list_enclosed_buses(list_factor_boundaries(factors_)));
  }
  auto& sums = *draft.certificate.mutable_evidence();
  for (const auto& [feeder_id, report] : solve.shards) {
    sums.Resize(std::max(sums.size(), report.evidence_size()), 0);
    std::ranges::transform(sums, report.evidence(), sums.begin(), std::plus());
  }
  // The next snapshot reads it.
  round.host.blobs.cache_blob(draft.blobs.front().content());
  Envelope copy;
  copy.set_manifest_copy(draft.blobs.front().content());
  broadcast_message(round.host.environment, round.host.list_area_gateways(round.range.first), copy);
  return draft;
}

AreaManifest AreaAttempt::build_manifest(const SolveState& solve) const {
  AreaManifest manifest = make_stale_manifest(*inputs_.layout);
  for (FeederManifest& entry : *manifest.mutable_feeders()) {
    if (const auto report = solve.shards.find(entry.feeder_id()); report != solve.shards.end()) {
      *entry.mutable_shard() = report->second.shard();
      for (const Id zone_id : report->second.unestimated_zone_ids()) {
        entry.add_unestimated_zones()->set_zone_id(zone_id);
      }
      entry.clear_stale_zones();
      for (const Id zone_id : factors_.at(entry.feeder_id())->report.stale_zone_ids()) {
        entry.add_stale_zones()->set_zone_id(zone_id);
      }
    }
  }
  return manifest;
}

bool AreaAttempt::add_streams(Manifest& manifest) const {
  const RoundContext& round = get_round();
  StreamSet missing_streams;
  StreamSet frameless_streams;
  for (const auto& [feeder, factor] : partial_feeders_) {
    if (factor != nullptr) {
      std::ranges::set_difference(feeder->streams(), factor->report.frames().streams(),
                                  std::inserter(missing_streams, missing_streams.end()));
    }
    std::ranges::remove_copy_if(feeder->streams(), std::inserter(frameless_streams, frameless_streams.end()),
                                std::bind_front(&FactorSlots::has_frame, &inputs_.slots));
  }
  if (!frameless_streams.empty() && !round.is_oldest_undecided()) {
    return false;
  }
  const bool is_shedding = round.host.view.get_area_shedding(round.range.first).shed_fraction() > 0;
  round.host.streams.add_absent_streams(inputs_.previous_absences, round.topology, frameless_streams,
                                        is_shedding ? missing_streams : frameless_streams, manifest);
  const Directory& directory = *round.topology.directory;
  for (const Index stream : missing_streams) {
    manifest.add_missing_streams(directory.stream_names(static_cast<int>(stream)));
  }
  for (const Index stream : inputs_.slots.get_conflicting_streams()) {
    if (std::cmp_less(stream, directory.stream_names_size())) {
      manifest.add_conflicting_streams(directory.stream_names(static_cast<int>(stream)));
    }
  }
  return true;
}

std::string AreaAttempt::describe_missing_results() const {
  const std::size_t count = factors_.size() - (newest_solve_ == nullptr ? 0 : newest_solve_->shards.size());
  return count == 0 ? "" : fmt::format("{} of {} feeders", count, factors_.size());
}

}  // namespace gridse::protocol
