#include "protocol/coordinator/committer.h"

#include <spdlog/spdlog.h>

#include "protocol/coordinator/log_writer.h"
#include "protocol/load_shedding.h"

namespace gridse::protocol {
namespace {

constexpr Duration kRetryDelay{10};
// Longer than the interval at which the etcd client repeats a transaction.
constexpr Duration kTwinTimeout{40};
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

}  // namespace

void Committer::record_message(const std::string& sender, const Envelope& message) {
  context_.last_message_times[sender] = context_.environment.get_monotonic_time();
  if (SnapshotRound* round = find_or_add_round(message.frame_notice().snapshot_id())) {
    round->add_frame(sender, message.frame_notice());
  }
  for (const FactorReport& report : message.factor_batch().reports()) {
    if (SnapshotRound* round = find_or_add_round(report.snapshot_id())) {
      round->add_factor(sender, report);
    }
  }
  for (const ShardReport& report : message.shard_batch().reports()) {
    if (SnapshotRound* round = find_or_add_round(report.snapshot_id())) {
      round->add_shard(report);
    }
  }
  if (SnapshotRound* round = find_or_add_round(message.attempt_notice().snapshot_id())) {
    round->add_twin_attempt(sender, message.attempt_notice());
  }
  if (message.has_skippable_snapshot_id()) {
    twin_skippable_ids_[sender] = std::max(twin_skippable_ids_[sender], message.skippable_snapshot_id());
    context_.trigger.schedule_run();
  }
}

void Committer::record_write_progress() {
  for (auto& [snapshot_id, round] : rounds_) {
    round.record_progress();
  }
}

void Committer::record_delivery_wait(const std::string& gateway, Duration wait) {
  for (auto& [snapshot_id, round] : rounds_) {
    round.add_delivery_wait(gateway, wait);
  }
}

SnapshotRound* Committer::find_or_add_round(SnapshotId snapshot_id) {
  if (snapshot_id <= get_expired_snapshot_id()) {
    return nullptr;
  }
  context_.trigger.schedule_run();
  return &rounds_.try_emplace(snapshot_id, context_, snapshot_id).first->second;
}

SnapshotId Committer::get_expired_snapshot_id() const {
  const SnapshotId overdue_id =
      context_.cluster.round_down_to_snapshot(context_.get_time_ms() - context_.cluster.cutoffs.commit.count());
  return std::max({context_.view.get_decided_snapshot_id(), overdue_id,
                   pending_skips_.empty() ? 0 : pending_skips_.rbegin()->first});
}

void Committer::advance_committer() {
  const SnapshotId decided_id = context_.view.get_decided_snapshot_id();
  rounds_.erase(rounds_.begin(), rounds_.upper_bound(decided_id));
  pending_skips_.erase(pending_skips_.begin(), pending_skips_.upper_bound(decided_id));
  while (!rounds_.empty() &&
         context_.check_time_reached(rounds_.begin()->first + context_.cluster.cutoffs.commit.count())) {
    const auto round = rounds_.extract(rounds_.begin());
    add_pending_skip(round.key(), round.mapped().describe_failure());
    expired_round_progress_ = round.mapped().get_progress_times();
  }
  for (auto& [snapshot_id, round] : rounds_) {
    round.advance_round();
  }
  if (std::optional<CommitRecord> record = is_append_in_flight_ ? std::nullopt : prepare_record()) {
    is_append_in_flight_ = true;
    *record->mutable_load_shedding() = compute_load_shedding(*record);
    append_commit(context_, std::move(*record), [this] {
      is_append_in_flight_ = false;
      context_.trigger.schedule_run(kRetryDelay);
    });
  }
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

LoadShedding Committer::compute_load_shedding(const CommitRecord& record) const {
  ProgressTimes progress = pending_skips_.contains(record.snapshot_id()) ? expired_round_progress_ : ProgressTimes();
  if (const auto round = rounds_.find(record.snapshot_id()); round != rounds_.end()) {
    progress = round->second.get_progress_times();
  }
  if (const std::optional<CommitEntry>& head = context_.view.get_heads().commit; head && is_published(head->record)) {
    progress.previous_manifest = Duration(head->record.last_publication().statistics().manifest_ms());
  } else {
    progress.delivery_wait = Duration(0);  // It may be that of a proposal that was too late for its commit.
  }
  return update_load_shedding(context_.view.get_load_shedding(), is_published(record), progress,
                              context_.cluster.cutoffs);
}

std::optional<CommitRecord> Committer::prepare_record() {
  const std::optional<CommitEntry>& head = context_.view.get_heads().commit;
  if (!head) {
    const SnapshotId snapshot_id =
        context_.cluster.round_down_to_snapshot(context_.get_time_ms() - context_.cluster.cutoffs.skip.count());
    return make_record(snapshot_id, snapshot_id, {NO_FRAMES, "the cluster had not started"});
  }
  if (head->record.has_last_publication()) {
    context_.freshness.track_publication(head->record.last_publication());
  }
  const SnapshotId snapshot_id = head->record.snapshot_id() + context_.cluster.period.count();
  if (std::optional<Publication> publication = prepare_publication(snapshot_id)) {
    CommitRecord record = make_record(snapshot_id, snapshot_id, {NOT_SKIPPED});
    *record.mutable_last_publication() = std::move(*publication);
    return record;
  }
  std::optional<CommitRecord> record = prepare_skip(snapshot_id);
  if (record && head->record.has_last_publication()) {
    *record->mutable_last_publication() = head->record.last_publication();
  }
  return record ? limit_skip_to_agreed_range(std::move(*record)) : std::nullopt;
}

// A coordinator that has restarted or is cut off may not know of a twin's attempt, so a skip before the commit cutoff
// needs every twin's agreement. The exception is a snapshot without a round that delays the attempt of a later one.
std::optional<CommitRecord> Committer::limit_skip_to_agreed_range(CommitRecord skip) {
  if (skip.snapshot_id() > skippable_id_) {
    skippable_id_ = skip.snapshot_id();
    Envelope message;
    message.set_skippable_snapshot_id(skippable_id_);
    broadcast_message(context_.environment, context_.twins, message);
  }
  if (!rounds_.empty() && rounds_.begin()->first > skip.snapshot_id() && rounds_.begin()->second.has_attempts()) {
    start_twin_timeout(skip.snapshot_id());
  }
  for (const std::string& twin : context_.twins) {
    skip.set_snapshot_id(std::min(
        skip.snapshot_id(), std::max({twin_skippable_ids_[twin], twin_timeout_passed_id_, get_expired_snapshot_id()})));
  }
  if (skip.snapshot_id() < skip.first_snapshot_id()) {
    context_.check_time_reached(skip.first_snapshot_id() + context_.cluster.cutoffs.commit.count());
    return std::nullopt;
  }
  return skip;
}

// The timeout starts once etcd has answered, so that a twin's commit that waited for an election goes first.
void Committer::start_twin_timeout(SnapshotId last_skipped_id) {
  if (last_skipped_id <= twin_timeout_started_id_) {
    return;
  }
  twin_timeout_started_id_ = last_skipped_id;
  context_.view.get_log_reader().read_heads([this, last_skipped_id](const std::optional<LogHeads>&) {
    context_.environment.set_timer(kTwinTimeout, [this, last_skipped_id] {
      twin_timeout_passed_id_ = std::max(twin_timeout_passed_id_, last_skipped_id);
      context_.trigger.schedule_run();
    });
  });
}

// A switch that precedes the snapshot and is about to be appended would make the estimate wrong, so it goes first.
std::optional<Publication> Committer::prepare_publication(SnapshotId snapshot_id) {
  if (!rounds_.contains(snapshot_id) ||
      (topology_writer_.has_pending_change(snapshot_id) &&
       !context_.check_time_reached(snapshot_id + context_.cluster.cutoffs.shards.count()))) {
    return std::nullopt;
  }
  return rounds_.at(snapshot_id).prepare_publication();
}

std::optional<CommitRecord> Committer::prepare_skip(SnapshotId snapshot_id) {
  const std::int64_t skip_cutoff_ms = context_.cluster.cutoffs.skip.count();
  if (!context_.check_time_reached(snapshot_id + skip_cutoff_ms)) {
    return std::nullopt;
  }
  // One record covers all overdue snapshots up to the first that has a reason of its own.
  std::int64_t last_time_ms = context_.get_time_ms() - skip_cutoff_ms;
  if (!pending_skips_.empty()) {
    const CommitRecord& skip = pending_skips_.begin()->second;
    if (skip.first_snapshot_id() <= snapshot_id) {
      return make_record(snapshot_id, skip.snapshot_id(), {skip.skip_cause(), skip.skip_reason()});
    }
    last_time_ms = std::min(last_time_ms, skip.first_snapshot_id() - 1);
  }
  if (!rounds_.empty()) {
    const auto& [round_id, round] = *rounds_.begin();
    if (round_id == snapshot_id) {
      return round.has_attempts() ? std::nullopt
                                  : std::optional(make_record(snapshot_id, snapshot_id, round.describe_failure()));
    }
    last_time_ms = std::min(last_time_ms, round_id - 1);
  }
  return make_record(snapshot_id, context_.cluster.round_down_to_snapshot(last_time_ms),
                     {NO_FRAMES, "no frame reached a coordinator before the cutoff"});
}

}  // namespace gridse::protocol
