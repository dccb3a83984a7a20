#pragma once

// Reads the commit log and the topology log, from etcd or from the archives into which old records have been rolled.
// Each callback runs exactly once, and receives std::nullopt if etcd or the stores did not answer.

#include <functional>
#include <optional>
#include <vector>

#include "blob_store/blob_client.h"
#include "cluster/cluster.h"
#include "cluster/log_keys.h"
#include "cluster/record_codec.h"
#include "common/digest.h"

namespace gridse::protocol {

template <typename Record>
struct LogEntry {
  Record record;
  // Of the stored bytes; the next record's previous_digest.
  Digest digest;
  // The etcd revision that wrote the record; 0 if it was read from an archive.
  std::int64_t revision = 0;
};
using CommitEntry = LogEntry<CommitRecord>;
using TopologyEntry = LogEntry<TopologyRecord>;

template <typename Record>
LogEntry<Record> decode_entry(std::string_view bytes, std::int64_t revision) {
  return {decode_record<Record>(bytes), compute_digest(bytes), revision};
}

// One consistent read. A member is empty until its first record is written.
struct LogHeads {
  std::optional<CommitEntry> commit;
  std::optional<TopologyEntry> topology;
};

// The operations that read both heads, and the decoding of a result whose first two ranges are theirs.
std::vector<Operation> make_head_reads();
LogHeads decode_heads(const TransactionResult& result);

// Throws std::runtime_error if `later`, whose read began after `earlier` was known, lacks a record of `earlier`.
void check_no_record_lost(const LogHeads& earlier, const LogHeads& later);

// A read of several records, and an archive, ends with the record that reaches this size.
inline constexpr std::size_t kLogPageBytes = std::size_t{1} << 20;

struct RecordQuery {
  LogKeys keys;
  LogPosition first_position = 0;
  std::size_t count_limit = 0;
  std::size_t byte_limit = kLogPageBytes;
};

struct StoredRecords {
  // Consecutive, from the query's first position.
  std::vector<KeyValue> records;
  std::size_t byte_count = 0;
  // Consecutive. Not empty if etcd no longer holds the record after `records`.
  std::vector<ArchiveRecord> next_archives;
};

// Reads from etcd until either limit is reached. It is not a barrier.
void read_stored_records(Environment& environment, const RecordQuery& query,
                         const std::function<void(std::optional<StoredRecords>)>& callback);

class LogReader {
 public:
  using HeadsCallback = std::function<void(const std::optional<LogHeads>&)>;
  template <typename Record>
  using EntriesCallback = std::function<void(std::optional<std::vector<LogEntry<Record>>>)>;

  LogReader(Environment& environment, BlobClient& blobs) : environment_(environment), blobs_(blobs) {}

  // A barrier: the result includes every record that was acknowledged before this call. Calls that arrive while several
  // barriers are in flight share the next one. If etcd has lost a record that an earlier barrier returned, the
  // completion throws std::runtime_error, which stops the node.
  void read_heads(HeadsCallback callback);

  // Both return up to `limit` consecutive records and about kLogPageBytes, starting with the first whose snapshot_id or
  // version is at least the given one. Neither is a barrier: the result may end before the head, and may be empty.
  void read_commits(SnapshotId first_snapshot_id, std::size_t limit, const EntriesCallback<CommitRecord>& callback);
  void read_topologies(TopologyVersion first_version, std::size_t limit,
                       const EntriesCallback<TopologyRecord>& callback);
  // Sets update_json in each of `records` that has an update_blob, and drops those beyond kLogPageBytes of such blobs.
  // Passes none if the stores did not answer. The callback runs inside the call if there is nothing to read.
  void load_updates(std::vector<TopologyRecord> records,
                    const std::function<void(std::vector<TopologyRecord>)>& callback);

 private:
  void start_barrier();

  Environment& environment_;
  BlobClient& blobs_;
  int pending_barrier_count_ = 0;
  std::vector<HeadsCallback> queued_callbacks_;
  // Of the barrier with the highest revision.
  LogHeads last_heads_;
  std::int64_t last_revision_ = 0;
};

}  // namespace gridse::protocol
