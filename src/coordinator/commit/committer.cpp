#include "coordinator/commit/committer.h"

#include <spdlog/spdlog.h>

#include "area/cutoff_adjustment.h"
#include "cluster/load_shedding.h"
#include "cluster/timeouts.h"
#include "coordinator/log_writer.h"

namespace gridse::protocol {
namespace {

// Bounds the memory that an outage of etcd takes.
constexpr std::size_t kPendingSkipLimit = 16;

CommitRecord make_record(SnapshotId first_snapshot_id, SnapshotId last_snapshot_id, const SkipReason& reason) {
  CommitRecord record;
  record.set_first_snapshot_id(first_snapshot_id);
  record.set_snapshot_id(last_snapshot_id);
  record.set_skip_cause(reason.cause);
  record.set_skip_reason(reason.text);
  return record;
}

CommitRecord make_frameless_skip(SnapshotId first_snapshot_id, SnapshotId last_snapshot_id) {
  return make_record(first_snapshot_id, last_snapshot_id,
                     {NO_FRAMES, "no frame reached a coordinator before the cutoff"});
}

AreaNodes list_overloaded_area_nodes(ClusterView& view) {
  AreaNodes nodes;
  const std::optional<LoadedTopology> topology =
      view.get_heads().commit.value().record.area_shedding().empty() ? std::nullopt : view.find_newest_topology();
  for (const FeederLayout& feeder : (topology ? *topology->layout : Layout::default_instance()).feeders()) {
    if (view.get_area_shedding(feeder.area()).is_overloaded()) {
      std::set<std::string>& names = nodes[feeder.area()];
      std::ranges::copy(view.get_workers(feeder.feeder_id()), std::inserter(names, names.end()));
      names.insert(feeder.plan().stores().begin(), feeder.plan().stores().end());
    }
  }
  return nodes;
}

}  // namespace

void Committer::record_message(const std::string& sender, const Envelope& message) {
  dispatch_round_message(context_, sender, message, [this](SnapshotId snapshot_id) {
    SnapshotRound* round = find_or_add_round(snapshot_id);
    return round != nullptr ? &round->get_rounds() : nullptr;
  });
  if (SnapshotRound* round = find_or_add_round(message.attempt_notice().snapshot_id())) {
    const AttemptNotice& notice = message.attempt_notice();
    round->add_peer_attempt(notice.origin().empty() ? sender : notice.origin(), notice);
    context_.trigger.schedule_run();
  }
  if (const auto round = rounds_.find(message.area_load().snapshot_id()); round != rounds_.end()) {
    round->second.get_area_loads().add_load(sender, message.area_load());
  }
}

void Committer::record_heartbeat(const Heartbeat& heartbeat) {
  for (const SnapshotId snapshot_id : heartbeat.announced_snapshot_ids()) {
    find_or_add_round(snapshot_id);
  }
  for (auto& [snapshot_id, round] : rounds_) {
    if (std::ranges::count(heartbeat.busy_snapshot_ids(), snapshot_id) > 0) {
      round.record_busy_worker();
    }
  }
}

void Committer::start_interval() {
  const Duration time = context_.environment.get_monotonic_time();
  if (time - std::exchange(interval_start_time_, time) > kHeartbeatInterval + kHedgeDelay) {
    for (auto& [snapshot_id, round] : rounds_) {
      round.record_activity();
    }
  }
}

SnapshotRound* Committer::find_or_add_round(SnapshotId snapshot_id) {
  context_.newest_frame_id = std::max(context_.newest_frame_id, snapshot_id);
  if (snapshot_id <= get_expired_snapshot_id()) {
    return nullptr;
  }
  const auto [entry, is_new] = rounds_.try_emplace(snapshot_id, context_, snapshot_id);
  if (is_new) {
    context_.trigger.schedule_run();
  }
  return &entry->second;
}

SnapshotId Committer::get_expired_snapshot_id() const {
  // Gateways and workers keep the largest result, and without the log nothing has confirmed the time.
  if (!context_.view.get_heads().commit) {
    return 0;
  }
  const SnapshotId overdue_id =
      context_.cluster.round_down_to_snapshot(context_.get_time_ms() - context_.cluster.cutoffs.commit.count());
  return std::max({context_.view.get_decided_snapshot_id(), overdue_id,
                   pending_skips_.empty() ? 0 : pending_skips_.rbegin()->first});
}

// A finished estimate that only etcd has held up is better late than skipped. Its round lasts until the next
// snapshot's commit cutoff, so that it can be appended again after an election.
std::int64_t Committer::get_expiry_time_ms(SnapshotId snapshot_id) const {
  const Duration extension = snapshot_id == appended_publication_id_ ? context_.cluster.period : Duration(0);
  return snapshot_id + (context_.cluster.cutoffs.commit + extension).count();
}

void Committer::advance_committer() {
  const SnapshotId decided_id = context_.view.get_decided_snapshot_id();
  if (const std::optional<CommitEntry>& head = context_.view.get_heads().commit;
      head && is_published(head->record) && rounds_.contains(decided_id)) {
    rounds_.at(decided_id).report_evidence(tolerance_updater_);
  }
  rounds_.erase(rounds_.begin(), rounds_.upper_bound(decided_id));
  pending_skips_.erase(pending_skips_.begin(), pending_skips_.upper_bound(decided_id));
  while (!rounds_.empty() && context_.check_time_reached(get_expiry_time_ms(rounds_.begin()->first))) {
    const auto round = rounds_.extract(rounds_.begin());
    add_pending_skip(round.key(), describe_skip(round.key(), round.mapped()));
    expired_round_load_ = model_upgrader_.uses_outdated_model(round.key())
                              ? RoundLoad()
                              : RoundLoad{round.mapped().measure_load(), round.mapped().get_area_loads()};
  }
  for (auto& [snapshot_id, round] : rounds_) {
    round.advance_round();
  }
  if (std::optional<CommitRecord> record = is_append_in_flight_ ? std::nullopt : prepare_record()) {
    is_append_in_flight_ = true;
    add_load_feedback(*record);
    append_commit(context_, std::move(*record), [this] {
      is_append_in_flight_ = false;
      context_.trigger.schedule_run(kRetryDelay);
    });
  }
}

SkipReason Committer::describe_skip(SnapshotId snapshot_id, SnapshotRound& round) const {
  if (model_upgrader_.uses_outdated_model(snapshot_id)) {
    return {NO_FACTORS, "the network model of an earlier release was still being upgraded"};
  }
  return round.describe_failure();
}

void Committer::add_pending_skip(SnapshotId snapshot_id, const SkipReason& reason) {
  spdlog::warn("snapshot {} passed its commit cutoff: {}", snapshot_id, reason.text);
  if (pending_skips_.size() < kPendingSkipLimit) {
    pending_skips_[snapshot_id] = make_record(snapshot_id, snapshot_id, reason);
  } else {
    const SnapshotId first_id = pending_skips_.extract(std::prev(pending_skips_.end())).mapped().first_snapshot_id();
    pending_skips_[snapshot_id] =
        make_record(first_id, snapshot_id, {COMMIT_TIMEOUT, "the commit log was unavailable"});
  }
}

void Committer::add_load_feedback(CommitRecord& record) {
  const std::optional<CommitEntry>& head = context_.view.get_heads().commit;
  if (!head) {
    return;
  }
  RoundLoad load = pending_skips_.contains(record.snapshot_id()) ? expired_round_load_ : RoundLoad();
  if (const auto round = rounds_.find(record.snapshot_id()); round != rounds_.end()) {
    load = {round->second.measure_load(), round->second.get_area_loads()};
  }
  const Cutoffs& cutoffs = context_.cluster.cutoffs;
  const std::optional<PlannedTopology> topology = context_.view.find_newest_planned_topology();
  if (const Index area_count = topology ? topology->index->areas_size() : 0; area_count > 1) {
    load.areas.update_shedding(head->record, load.root, area_count, cutoffs, list_overloaded_area_nodes(context_.view),
                               record);
  } else {
    *record.mutable_load_shedding() = update_load_shedding(head->record.load_shedding(), load.root, cutoffs);
  }
  record_attempt_duration(head->record, load.root, record);
}

std::optional<CommitRecord> Committer::prepare_record() {
  const std::optional<CommitEntry>& head = context_.view.get_heads().commit;
  if (!head) {
    const SnapshotId snapshot_id = context_.cluster.round_down_to_snapshot(
        context_.get_time_ms() - context_.cluster.cutoffs.get_skip_cutoff().count());
    return make_record(snapshot_id, snapshot_id, {NO_FRAMES, "the cluster had not started"});
  }
  const SnapshotId snapshot_id = head->record.snapshot_id() + context_.cluster.period.count();
  if (std::optional<Publication> publication = prepare_publication(snapshot_id)) {
    CommitRecord record = make_record(snapshot_id, snapshot_id, {NOT_SKIPPED});
    *record.mutable_last_publication() = std::move(*publication);
    appended_publication_id_ = snapshot_id;
    return record;
  }
  std::optional<CommitRecord> record = prepare_skip(snapshot_id);
  if (record && head->record.has_last_publication()) {
    *record->mutable_last_publication() = head->record.last_publication();
  }
  return record;
}

// At a short period, a snapshot without a frame would delay several later ones until its commit cutoff.
std::optional<CommitRecord> Committer::prepare_early_skip(SnapshotId snapshot_id) {
  const Cutoffs& cutoffs = context_.cluster.cutoffs;
  // A coordinator that has restarted or is cut off may not know of a peer's attempt. That attempt gets at most half of
  // the time from its factor cutoff to the commit cutoff of the next snapshot, which needs the other half.
  const std::int64_t delay_ms = std::min(cutoffs.get_skip_cutoff() + cutoffs.get_resend_interval(),
                                         (cutoffs.factors + context_.cluster.period + cutoffs.commit) / 2)
                                    .count();
  if (rounds_.empty() || rounds_.begin()->first == snapshot_id || !pending_skips_.empty() ||
      !rounds_.begin()->second.has_attempts()) {
    return std::nullopt;
  }
  // The frame notices may have been lost. A repeated one starts a round, which lasts until the commit cutoff.
  if (context_.check_time_reached(std::max(snapshot_id + cutoffs.factors.count(), frame_query_time_ms_))) {
    frame_query_time_ms_ = context_.get_time_ms() + cutoffs.get_resend_interval().count();
    Envelope query;
    query.mutable_frame_query();
    broadcast_message(context_.environment, context_.cluster.get_node_names(NodeRole::kGateway), query);
  }
  if (!peer_timeout_.check_ended(snapshot_id + delay_ms)) {
    return std::nullopt;
  }
  return make_frameless_skip(snapshot_id, context_.cluster.round_down_to_snapshot(
                                              std::min(context_.get_time_ms() - delay_ms, rounds_.begin()->first - 1)));
}

// A switch that precedes the snapshot and is about to be appended would make the estimate wrong, so it goes first.
std::optional<Publication> Committer::prepare_publication(SnapshotId snapshot_id) {
  if (!rounds_.contains(snapshot_id) || model_upgrader_.uses_outdated_model(snapshot_id) ||
      (topology_writer_.has_pending_change(snapshot_id) &&
       !context_.check_time_reached(snapshot_id + context_.cluster.cutoffs.get_freeze_cutoff().count()))) {
    return std::nullopt;
  }
  // This also proposes the estimate to the gateways.
  return rounds_.at(snapshot_id).prepare_publication(peer_timeout_);
}

std::optional<CommitRecord> Committer::prepare_skip(SnapshotId snapshot_id) {
  const std::int64_t commit_cutoff_ms = context_.cluster.cutoffs.commit.count();
  // The skip of a long gap delays the frame that has confirmed the time, and a peer must append it first as well.
  if (Duration(context_.get_time_ms() - snapshot_id - commit_cutoff_ms) <= kUnconfirmedTimeLimit &&
      !peer_timeout_.check_ended(snapshot_id + commit_cutoff_ms)) {
    return prepare_early_skip(snapshot_id);
  }
  // One record covers all overdue snapshots up to the first that has a reason of its own.
  std::int64_t last_time_ms = context_.get_time_ms() - commit_cutoff_ms;
  if (!pending_skips_.empty()) {
    const CommitRecord& skip = pending_skips_.begin()->second;
    if (skip.first_snapshot_id() <= snapshot_id) {
      return make_record(snapshot_id, skip.snapshot_id(), {skip.skip_cause(), skip.skip_reason()});
    }
    last_time_ms = std::min(last_time_ms, skip.first_snapshot_id() - 1);
  }
  if (!rounds_.empty()) {
    last_time_ms = std::min(last_time_ms, rounds_.begin()->first - 1);
  }
  // The clock may have passed the cutoff of the first round since advance_committer() checked it.
  if (last_time_ms < snapshot_id) {
    return std::nullopt;
  }
  return make_frameless_skip(snapshot_id, context_.cluster.round_down_to_snapshot(last_time_ms));
}

}  // namespace gridse::protocol
