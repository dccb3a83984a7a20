#include "protocol/coordinator/log_writer.h"

#include <span>

#include "protocol/log_keys.h"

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

Transaction make_guarded_transaction(const LogHeads& heads) {
  return {.comparisons = {compare_head(kCommitLog, heads.commit), compare_head(kTopologyLog, heads.topology)},
          .on_failure = make_head_reads()};
}

template <typename Record>
void append_record(CoordinatorContext& context, const Log<Record>& log, Record record, Transaction transaction,
                   TransactionCallback callback) {
  const LogHeads compared_heads = context.view.get_heads();
  if (const std::optional<LogEntry<Record>>& head = compared_heads.*log.head) {
    record.set_previous_digest(head->digest);
  }
  const std::string bytes = encode_record(record);
  transaction.on_success.emplace_back(PutOperation{log.keys.get_head_key(), bytes});
  transaction.on_success.emplace_back(PutOperation{log.keys.get_record_key(get_position(record)), bytes});
  context.environment.run_transaction(
      std::move(transaction), [&context, log, compared_heads, bytes,
                               callback = std::move(callback)](const std::optional<TransactionResult>& result) {
        if (result) {
          LogHeads heads = result->succeeded ? compared_heads : decode_heads(*result);
          std::optional<LogEntry<Record>>& head = heads.*log.head;
          if (result->succeeded) {
            head = decode_entry<Record>(bytes, result->revision);
          }
          check_no_record_lost(compared_heads, heads);
          // The loser of a race notifies too, because the winner may have failed before
          // it could.
          if (head) {
            Envelope message;
            (message.*log.get_notice)()->set_record(encode_record(head->record));
            (message.*log.get_notice)()->set_revision(head->revision);
            if constexpr (std::is_same_v<Record, TopologyRecord>) {
              if (const std::string* index = context.blobs.find_cached_blob(head->record.layout())) {
                message.mutable_topology_notice()->set_root_blob(*index);
              }
            }
            context.broadcast_notice(message);
          }
          context.view.apply_heads(heads);
        }
        callback(result);
      });
}

// No clock is involved, so the newest estimate never expires.
SnapshotId compute_first_retained_id(const CoordinatorContext& context, const CommitRecord& record) {
  const std::optional<CommitEntry>& head = context.view.get_heads().commit;
  const SnapshotId previous_id = head ? head->record.first_retained_snapshot_id() : 0;
  if (!context.cluster.retention) {
    return previous_id;
  }
  const std::int64_t oldest_time_ms = record.last_publication().snapshot_id() - context.cluster.retention->count();
  return context.cluster.round_up_to_snapshot(std::max(previous_id, oldest_time_ms));
}

TopologyVersion get_oldest_recognized_version(TopologyVersion version) {
  return std::max<TopologyVersion>(version - kIdempotencyWindow, 0);
}

// The keys under which `request_id` may have been recorded before `version`.
std::array<std::string, 2> list_request_keys(TopologyVersion version, std::string_view request_id) {
  return {get_request_key(get_oldest_recognized_version(version), request_id), get_request_key(version, request_id)};
}

// The last two ranges of `result` are those of list_request_keys.
std::optional<TopologyVersion> decode_existing_version(const TransactionResult& result) {
  for (const std::vector<KeyValue>& range : std::span(result.ranges).last(2)) {
    if (!range.empty()) {
      return std::stoll(range.front().value);
    }
  }
  return std::nullopt;
}

}  // namespace

void append_commit(CoordinatorContext& context, CommitRecord record, Callback callback) {
  record.set_first_retained_snapshot_id(compute_first_retained_id(context, record));
  append_record<CommitRecord>(context, {kCommitLog, &LogHeads::commit, &Envelope::mutable_commit_notice},
                              std::move(record), make_guarded_transaction(context.view.get_heads()),
                              [callback = std::move(callback)](const auto&) { callback(); });
}

void append_topology(CoordinatorContext& context, TopologyRecord record,
                     std::function<void(std::optional<TopologyVersion> existing_version)> callback) {
  const TopologyVersion version = record.version();
  const TopologyVersion oldest_version = get_oldest_recognized_version(version);
  Transaction transaction = make_guarded_transaction(context.view.get_heads());
  for (const std::string& key : list_request_keys(version, record.request_id())) {
    transaction.comparisons.push_back({key, 0});
    transaction.on_failure.emplace_back(RangeOperation{key});
  }
  transaction.on_success.emplace_back(
      PutOperation{get_request_key(version, record.request_id()), std::to_string(version)});
  if (oldest_version >= kIdempotencyWindow) {
    transaction.on_success.emplace_back(DeleteOperation{get_request_prefix(0), get_request_prefix(oldest_version)});
  }
  const auto report_existing_version = [callback =
                                            std::move(callback)](const std::optional<TransactionResult>& result) {
    callback(result && !result->succeeded ? decode_existing_version(*result) : std::nullopt);
  };
  append_record<TopologyRecord>(context, {kTopologyLog, &LogHeads::topology, &Envelope::mutable_topology_notice},
                                std::move(record), std::move(transaction), report_existing_version);
}

void look_up_request(CoordinatorContext& context, std::string_view request_id,
                     std::function<void(bool is_new, std::optional<TopologyVersion> existing_version)> callback) {
  Transaction transaction{.on_success = {PutOperation{kBarrierKey, ""}}};
  for (const std::string& key : list_request_keys(context.view.get_topology_version() + 1, request_id)) {
    transaction.on_success.emplace_back(RangeOperation{key});
  }
  context.environment.run_transaction(
      std::move(transaction), [callback = std::move(callback)](const std::optional<TransactionResult>& result) {
        const std::optional<TopologyVersion> version = result ? decode_existing_version(*result) : std::nullopt;
        callback(result && !version, version);
      });
}

}  // namespace gridse::protocol
