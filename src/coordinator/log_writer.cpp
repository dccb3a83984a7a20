#include "coordinator/log_writer.h"

#include "cluster/log_keys.h"
#include "common/invariant.h"

namespace gridse::protocol {
namespace {

template <typename Record>
struct Log {
  LogKeys keys;
  std::optional<LogEntry<Record>> LogHeads::* head;
  RecordNotice* (Envelope::*get_notice)();
};

template <typename Record>
Comparison compare_head(const LogKeys& keys, const std::optional<LogEntry<Record>>& head) {
  return {keys.get_head_key(), head ? head->revision : 0};
}

template <typename Record>
void announce_head(CoordinatorContext& context, const Log<Record>& log, const LogEntry<Record>& head,
                   RecordNotice notice) {
  notice.set_record(head.record.SerializeAsString());
  notice.set_revision(head.revision);
  if constexpr (std::is_same_v<Record, TopologyRecord>) {
    const std::string* index = context.blobs.find_cached_blob(head.record.base_layout());
    if (index != nullptr && get_base_layout_version(head.record) == head.record.version()) {
      notice.set_root_blob(*index);
    }
  }
  Envelope message;
  *(message.*log.get_notice)() = std::move(notice);
  context.broadcast_notice(message);
  context.view.apply_notice(message);
}

// `transaction` must compare the commit head of the view.
void add_freshness_writes(const CoordinatorContext& context, const CommitRecord& record, Transaction& transaction) {
  if (is_published(record)) {
    const std::optional<CommitEntry>& head = context.view.get_heads().commit;
    const Publication& previous = head ? head->record.last_publication() : Publication::default_instance();
    std::ranges::move(context.freshness.make_freshness_writes(previous, record.last_publication()),
                      std::back_inserter(transaction.on_success));
  }
}

// `heads` are those that the append compares, so the last check before etcd covers what etcd will hold.
void check_successor(const ClusterDescription& cluster, const LogHeads& heads, const CommitRecord& record) {
  const CommitRecord& previous = heads.commit ? heads.commit->record : CommitRecord::default_instance();
  check_invariant(!heads.commit || record.first_snapshot_id() == previous.snapshot_id() + cluster.period.count(),
                  "the outcome of snapshot {} follows that of {}", record.first_snapshot_id(), previous.snapshot_id());
  check_invariant(record.first_snapshot_id() <= record.snapshot_id() &&
                      (!is_published(record) || record.first_snapshot_id() == record.snapshot_id()),
                  "an outcome covers the snapshots {} to {}", record.first_snapshot_id(), record.snapshot_id());
  const Publication& publication = record.last_publication();
  check_invariant(publication.snapshot_id() ==
                      (is_published(record) ? record.snapshot_id() : previous.last_publication().snapshot_id()),
                  "the outcome of snapshot {} names {} as the newest estimate", record.snapshot_id(),
                  publication.snapshot_id());
  check_invariant(publication.topology_version() >= previous.last_publication().topology_version() &&
                      record.first_retained_snapshot_id() >= previous.first_retained_snapshot_id(),
                  "the topology version or the expiry decreases at snapshot {}", record.snapshot_id());
  if (is_published(record)) {
    const TopologyRecord& newest = heads.topology ? heads.topology->record : TopologyRecord::default_instance();
    check_invariant(newest.effective_snapshot_id() > record.snapshot_id()
                        ? publication.topology_version() < newest.version()
                        : publication.topology_version() == newest.version(),
                    "snapshot {} is published under version {}, but version {} starts at {}", record.snapshot_id(),
                    publication.topology_version(), newest.version(), newest.effective_snapshot_id());
    check_invariant(get_expiry_id(publication.layout()) >= record.snapshot_id(),
                    "the layout of snapshot {} expires with {}", record.snapshot_id(),
                    publication.layout().snapshot_id());
  }
}

void check_successors(const LogHeads& heads, std::span<const TopologyRecord> records) {
  const TopologyRecord* previous = heads.topology ? &heads.topology->record : &TopologyRecord::default_instance();
  // The view may have a commit before the initial version, whose append then fails its comparison.
  const SnapshotId decided_id = heads.commit && heads.topology ? heads.commit->record.snapshot_id() : -1;
  for (const TopologyRecord& record : records) {
    check_invariant(record.version() == previous->version() + 1 && record.model_version() >= previous->model_version(),
                    "version {} of model {} follows version {} of model {}", record.version(), record.model_version(),
                    previous->version(), previous->model_version());
    check_invariant(record.effective_snapshot_id() >= previous->effective_snapshot_id() &&
                        record.effective_snapshot_id() > decided_id,
                    "version {} starts at snapshot {}, but the previous one at {}, and {} is decided", record.version(),
                    record.effective_snapshot_id(), previous->effective_snapshot_id(), decided_id);
    previous = &record;
  }
}

template <typename Record>
void append_records(CoordinatorContext& context, const Log<Record>& log, std::vector<Record> records,
                    bool compares_topology, Callback callback) {
  const LogHeads known_heads = context.view.get_heads();
  Transaction transaction{.comparisons = {compare_head(kCommitLog, known_heads.commit)},
                          .on_failure = make_head_reads()};
  if constexpr (std::is_same_v<Record, TopologyRecord>) {
    context.omissions.add_comparison(transaction);
  }
  transaction.on_failure.emplace_back(RangeOperation{kRetentionKey});
  if (compares_topology) {
    transaction.comparisons.push_back(compare_head(kTopologyLog, known_heads.topology));
  }
  RecordNotice notice;
  Digest digest = known_heads.*log.head ? (known_heads.*log.head)->digest : Digest();
  for (Record& record : records) {
    record.set_previous_digest(digest);
    std::string& bytes = &record == &records.back() ? *notice.mutable_record() : *notice.add_earlier_records();
    bytes = encode_record(record);
    digest = compute_digest(bytes);
    transaction.on_success.emplace_back(PutOperation{log.keys.get_record_key(get_position(record)), bytes});
  }
  transaction.on_success.emplace_back(PutOperation{log.keys.get_head_key(), notice.record()});
  if constexpr (std::is_same_v<Record, CommitRecord>) {
    add_freshness_writes(context, records.back(), transaction);
    if (context.cluster.retention) {
      transaction.comparisons.push_back(context.retention.get_comparison());
    }
  }
  auto apply_result = [&context, log, known_heads, notice = std::move(notice),
                       callback = std::move(callback)](const std::optional<TransactionResult>& result) {
    if (result) {
      LogHeads heads = result->succeeded ? known_heads : decode_heads(*result);
      std::optional<LogEntry<Record>>& head = heads.*log.head;
      if (result->succeeded) {
        head = decode_entry<Record>(notice.record(), result->revision);
      } else {
        context.retention.apply_read(result->ranges.back());
        context.omissions.apply_read(*result);
      }
      check_no_record_lost(known_heads, heads);
      // The loser of a race notifies too, because the winner may have failed before it could.
      if (head) {
        announce_head(context, log, *head, result->succeeded ? notice : RecordNotice());
      }
      context.view.apply_heads(heads);
    }
    callback();
  };
  context.environment.run_transaction(std::move(transaction), std::move(apply_result));
}

// Returns false while a topology record is loading.
bool add_late_changes(ClusterView& view, CommitRecord& skip) {
  const std::vector<const TopologyRecord*> versions =
      view.find_topology_records(skip.first_snapshot_id(), skip.snapshot_id());
  for (const TopologyRecord* version : versions) {
    if (version->effective_snapshot_id() >= skip.first_snapshot_id() && version->has_combined_too_late_for()) {
      extend_range(*skip.mutable_too_late_for(), version->combined_too_late_for());
    }
  }
  return !versions.empty();
}

}  // namespace

void append_commit(CoordinatorContext& context, CommitRecord record, Callback callback) {
  if (!is_published(record) && !add_late_changes(context.view, record)) {
    callback();
    return;
  }
  const std::optional<CommitEntry>& head = context.view.get_heads().commit;
  CommitRecord previous = head ? head->record : CommitRecord();
  const Retention retention = context.retention.get_retention();
  if (retention) {
    context.gap_scanner.complete_gaps(previous);
  }
  context.omissions.apply_expiry(previous);
  advance_expiry(context.cluster, retention, previous, record, context.retention.get_expiry_limit());
  check_successor(context.cluster, context.view.get_heads(), record);
  const std::optional<TopologyEntry>& topology = context.view.get_heads().topology;
  const bool compares_topology = !topology || topology->record.effective_snapshot_id() <= record.snapshot_id();
  append_records<CommitRecord>(context, {kCommitLog, &LogHeads::commit, &Envelope::mutable_commit_notice},
                               {std::move(record)}, compares_topology, std::move(callback));
}

void append_topologies(CoordinatorContext& context, std::vector<TopologyRecord> records, Callback callback) {
  check_successors(context.view.get_heads(), records);
  append_records<TopologyRecord>(context, {kTopologyLog, &LogHeads::topology, &Envelope::mutable_topology_notice},
                                 std::move(records), /*compares_topology=*/true, std::move(callback));
}

}  // namespace gridse::protocol
