#include "coordinator/commit/snapshot_round.h"

#include <ranges>

#include "area/cutoff_adjustment.h"
#include "cluster/areas.h"
#include "cluster/record_codec.h"
#include "cluster/round_trip.h"

namespace gridse::protocol {
namespace {

// Of the areas if any is missing, else of the zones if any is stale, and otherwise of the slices.
double compute_gap_share(const OfferStatus& status, Index area_count) {
  if (status.missing_area_count() > 0) {
    return static_cast<double>(status.missing_area_count()) / area_count;
  }
  const bool has_stale_zone = status.stale_zone_count() > 0;
  return (has_stale_zone ? status.stale_zone_count() : status.missing_slice_count()) /
         std::max<double>(has_stale_zone ? status.zone_count() : status.slice_count(), 1);
}

}  // namespace

void SnapshotRound::add_peer_attempt(const std::string& peer, const AttemptNotice& notice) {
  if (std::int64_t& newest_time_ms = peer_notice_times_ms_[peer]; notice.time_ms() >= newest_time_ms) {
    newest_time_ms = notice.time_ms();
    peer_gaps_[notice.topology_version()][peer] = get_gaps(notice.status());
  }
}

void SnapshotRound::record_activity() {
  if (RangeRound* root = rounds_.find_root()) {
    root->get_context().record_activity();
  }
}

void SnapshotRound::record_busy_worker() {
  area_loads_.record_busy_worker();
  if (RangeRound* root = rounds_.find_root()) {
    RoundContext& round = root->get_context();
    round.record_activity();
    round.busy_duration = std::max(round.busy_duration, context_.cluster.cutoffs.commit / 2);
  }
}

std::vector<Attempt*> SnapshotRound::list_attempts() {
  RangeRound* root = rounds_.find_root();
  return root != nullptr ? root->list_attempts() : std::vector<Attempt*>();
}

void SnapshotRound::advance_round() {
  if (const std::optional<PlannedTopology> topology = context_.view.find_planned_topology(snapshot_id_)) {
    rounds_.find_or_add_round(topology->model_version, {0, static_cast<Index>(topology->index->areas_size())});
  }
  rounds_.advance_rounds();
  RangeRound* root = rounds_.find_root();
  if (const TopologyVersion version = root != nullptr ? root->get_context().topology.version : 0;
      std::exchange(topology_version_, version) != version) {
    proposal_scope_.cancel_pending_work();
    proposals_.clear();
    manifest_writes_.clear();
    speculative_digest_.clear();
    announced_digest_.clear();
  }
  if (root != nullptr) {
    announce_attempt(*root);
  }
}

void SnapshotRound::announce_attempt(RangeRound& root) {
  const std::vector<Attempt*> attempts = root.list_attempts();
  if (attempts.empty() || attempts.back()->get_offer().digest() == announced_digest_) {
    return;
  }
  if (std::exchange(announced_digest_, attempts.back()->get_offer().digest()).empty()) {
    upward_duration_ = root.get_context().busy_duration;
  }
  Envelope message;
  AttemptNotice& notice = *message.mutable_attempt_notice();
  notice.set_snapshot_id(snapshot_id_);
  notice.set_topology_version(topology_version_);
  *notice.mutable_status() = attempts.back()->assess_gaps();
  notice.set_time_ms(context_.get_time_ms());
  broadcast_message(context_.environment, context_.peers, message);
  // Two coordinators that can publish both reach a majority of the clock stores, so one of those connects them.
  if (get_gaps(notice.status()) != Gaps() || attempts.size() > 1) {
    notice.mutable_relay_recipients()->Assign(context_.peers.begin(), context_.peers.end());
    broadcast_message(context_.environment, context_.clock_stores, message);
  }
}

std::optional<Publication> SnapshotRound::prepare_publication(PeerTimeout& peer_timeout) {
  RangeRound* root = rounds_.find_root();
  const std::optional<LoadedTopology> topology = context_.view.find_topology(snapshot_id_);
  if (root == nullptr || !topology || topology->version != topology_version_) {
    return std::nullopt;
  }
  if (const Attempt* attempt = root->find_speculative_attempt()) {
    store_speculative_manifest(*topology, *attempt);
  }
  std::map<Gaps, Publication> publications;
  for (const Attempt* attempt : root->list_attempts()) {
    const OfferStatus status = root->assess_attempt(*attempt);
    const Duration delay = get_publication_delay(status);
    const bool is_due = delay == Duration(0) ? context_.check_time_reached(snapshot_id_)
                                             : peer_timeout.check_ended(snapshot_id_ + delay.count());
    const Draft* draft = attempt->find_draft();
    if (draft == nullptr || draft->certificate.border().has_mismatched_bus_id()) {
      continue;
    }
    const auto [entry, is_new] = proposals_.try_emplace(attempt->get_offer().digest());
    if (is_new) {
      store_manifest(*topology, *attempt, *draft);
    } else if (std::optional<Publication> publication = entry->second.publication; publication && is_due) {
      publication->mutable_statistics()->set_frames_ms(root->get_context().frame_time.count());
      publications.emplace(get_gaps(status), *publication);
    }
  }
  return publications.empty() ? std::nullopt : std::optional(publications.begin()->second);
}

void SnapshotRound::add_manifest_blob(const LoadedTopology& topology, Draft& draft) const {
  Manifest& manifest = *draft.certificate.mutable_manifest();
  manifest.set_snapshot_id(snapshot_id_);
  manifest.set_topology_version(topology.version);
  *manifest.mutable_layout() = topology.layout_reference;
  manifest.set_solve_digest(draft.solve_digest);
  context_.switch_doubts.fill_manifest(topology.model_version, manifest);
  draft.blobs.push_back(
      make_blob(encode_record(manifest), snapshot_id_, context_.store_monitor.select_stores(kManifestKey)));
}

void SnapshotRound::write_manifest(std::vector<Blob> blobs, Callback on_durable) {
  const auto [entry, is_new] = manifest_writes_.try_emplace(blobs.back().reference().SerializeAsString());
  const auto record_result = [this, entry](bool is_durable) {
    entry->second.is_durable = is_durable;
    if (!is_durable) {
      manifest_writes_.erase(entry);
    } else if (entry->second.on_durable) {
      entry->second.on_durable();
    }
  };
  entry->second.on_durable = std::move(on_durable);
  if (is_new) {
    context_.blobs.put_blobs(std::move(blobs), context_.cluster.get_frame_lead_limit(),
                             proposal_scope_.guard_callback(record_result));
  } else if (entry->second.is_durable) {
    record_result(true);
  }
}

void SnapshotRound::store_speculative_manifest(const LoadedTopology& topology, const Attempt& attempt) {
  if (attempt.get_offer().digest() == speculative_digest_) {
    return;
  }
  if (std::optional<Draft> draft = attempt.predict_draft();
      draft && !draft->certificate.border().has_mismatched_bus_id()) {
    speculative_digest_ = attempt.get_offer().digest();
    add_manifest_blob(topology, *draft);
    write_manifest(std::move(draft->blobs), nullptr);
  }
}

void SnapshotRound::store_manifest(const LoadedTopology& topology, const Attempt& attempt, Draft draft) {
  add_manifest_blob(topology, draft);
  const Blob& blob = draft.blobs.back();
  context_.blobs.cache_blob(blob.content());

  Envelope message;
  message.mutable_proposed_publication()->set_manifest(blob.content());
  Publication& publication = *message.mutable_proposed_publication()->mutable_publication();
  publication.set_snapshot_id(snapshot_id_);
  publication.set_topology_version(topology.version);
  if (topology.too_late_for) {
    *publication.mutable_too_late_for() = *topology.too_late_for;
  }
  *publication.mutable_manifest() = blob.reference();
  *publication.mutable_layout() = topology.layout_reference;

  PublicationStatistics statistics = attempt.get_statistics();
  statistics.set_stale_zone_count(draft.certificate.stale_zone_count());
  statistics.set_missing_stream_count(draft.certificate.manifest().missing_streams_size());
  const std::int64_t wait_ms = context_.get_time_ms() - snapshot_id_ - statistics.shards_ms();
  auto on_durable = [this, digest = attempt.get_offer().digest(), publication, statistics, wait_ms,
                     speculative_duration = attempt.find_speculative_solve_duration()]() mutable {
    statistics.set_manifest_ms(context_.get_time_ms() - snapshot_id_);
    *publication.mutable_statistics() = statistics;
    // The results of a speculative attempt may have awaited its confirmation, so its duration is a lower bound.
    const Duration duration = speculative_duration.value_or(Duration(statistics.solve_ms() - statistics.factors_ms())) +
                              Duration(statistics.manifest_ms() - statistics.solve_ms() - wait_ms);
    const bool is_timed = !speculative_duration || !is_within_cutoffs(duration, context_.get_cutoffs());
    proposals_[digest] = {publication, is_timed ? std::optional(duration) : std::nullopt};
    context_.trigger.schedule_run();
  };
  write_manifest(std::move(draft.blobs), std::move(on_durable));
  context_.send_to_role(NodeRole::kGateway, message);
  context_.freshness.add_proposal(publication, *topology.network, draft.certificate);
}

// The ranks divide the time from the factor cutoff to the commit cutoff, so they order the attempts of coordinators
// that cannot reach each other. Within a rank, the share of the gaps adds up to a quarter of one.
Duration SnapshotRound::get_publication_delay(const OfferStatus& status) {
  constexpr int kRankCount = 3;
  const Gaps gaps = get_gaps(status);
  const std::map<std::string, Gaps>& peer_gaps = peer_gaps_[topology_version_];
  const bool is_better_known = status.is_better_known() ||
                               std::ranges::any_of(peer_gaps, [gaps](const auto& peer) { return peer.second < gaps; });
  const bool are_gaps_confirmed =
      status.confirmation() == OfferStatus::REGISTRIES ||
      (status.confirmation() == OfferStatus::TWINS && (context_.peers.empty() || !peer_gaps.empty()));
  if (gaps == Gaps() || (!is_better_known && are_gaps_confirmed)) {
    return Duration(0);
  }
  const int rank = gaps.has_stale_zone() ? 2 : static_cast<int>(is_better_known);
  const Cutoffs& configured = context_.cluster.cutoffs;
  const Duration rank_duration =
      std::max(configured.commit - configured.factors - compute_commit_duration(context_.cluster.round_trip),
               (configured.commit - configured.factors) / 2) /
      kRankCount;
  const double gap_share = compute_gap_share(status, rounds_.find_root()->get_context().get_area_count());
  // A slow attempt would outlast an earlier delay, and then win against the better one that started just after it.
  return (rank == 0 ? context_.get_cutoffs() : configured).factors + (rank_duration * rank) +
         std::chrono::round<Duration>(rank_duration * gap_share / 4);
}

SnapshotLoad SnapshotRound::measure_load() {
  RangeRound* root = rounds_.find_root();
  if (root == nullptr) {
    return {};
  }
  const RoundContext& round = root->get_context();
  SnapshotLoad load{.busy_duration = round.busy_duration};
  const std::vector<Attempt*> attempts = root->list_attempts();
  for (const Attempt* attempt : attempts) {
    if (const auto entry = proposals_.find(attempt->get_offer().digest());
        entry != proposals_.end() && entry->second.publication) {
      load.attempt_duration = entry->second.duration;
      load.busy_duration =
          std::max(round.busy_duration, upward_duration_ + load.attempt_duration.value_or(Duration(0)));
      return load;
    }
  }
  const Duration idle_duration(context_.get_time_ms() - round.activity_time_ms);
  load.is_unfinished = !attempts.empty() || root->has_unfinished_child();
  load.was_interrupted = load.is_unfinished && idle_duration < 2 * round.get_resend_interval();
  // No cutoff would have saved an attempt without the stores.
  if (load.was_interrupted && !attempts.empty() && !context_.store_monitor.describe_outage()) {
    load.attempt_duration = Duration(round.get_elapsed_ms() - attempts.front()->get_statistics().factors_ms());
  }
  return load;
}

void SnapshotRound::report_evidence(ToleranceUpdater& updater) {
  const std::vector<Attempt*> attempts = list_attempts();
  for (const Attempt* attempt : std::views::reverse(attempts)) {
    if (const Draft* draft = attempt->find_draft()) {
      estimation::Evidence evidence;
      std::ranges::transform(evidence.sums, draft->certificate.evidence(), evidence.sums.begin(), std::plus());
      updater.add_snapshot(rounds_.find_root()->get_context().topology.tolerances, evidence);
      return;
    }
  }
}

SkipReason SnapshotRound::describe_failure() {
  SkipReason reason = describe_last_stage();
  if (const std::optional<std::string> outage = context_.store_monitor.describe_outage()) {
    reason.text += "; " + *outage;
  }
  return reason;
}

SkipReason SnapshotRound::describe_last_stage() {
  const RangeRound* root = rounds_.find_root();
  if (root == nullptr || !context_.view.find_topology(snapshot_id_)) {
    return {NO_FACTORS, "the plans of the snapshot's topology version were not stored and loaded before the cutoff"};
  }
  if (const std::vector<Attempt*> attempts = list_attempts(); !attempts.empty()) {
    return attempts.back()->describe_failure();
  }
  return {NO_FACTORS, root->has_results() ? "no feeder had a usable result before the cutoff"
                                          : "no worker reported a result before the cutoff"};
}

}  // namespace gridse::protocol
