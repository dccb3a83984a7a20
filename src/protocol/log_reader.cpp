#include "protocol/log_reader.h"

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "protocol/log_keys.h"

namespace gridse::protocol {
namespace {

constexpr Duration kArchiveReadTimeout{2000};
// With one, a read would often wait for two barriers in a row.
constexpr int kPendingBarrierLimit = 3;

template <typename Record>
std::optional<LogEntry<Record>> decode_head(const std::vector<KeyValue>& range) {
  if (range.empty()) {
    return std::nullopt;
  }
  return decode_entry<Record>(range.front().value, range.front().mod_revision);
}

template <typename Record>
void check_not_behind(const std::optional<LogEntry<Record>>& earlier, const std::optional<LogEntry<Record>>& later) {
  if (!earlier) {
    return;
  }
  const LogPosition earlier_position = get_position(earlier->record);
  if (!later || (later->digest != earlier->digest && get_position(later->record) <= earlier_position)) {
    throw std::runtime_error(fmt::format("etcd has lost the acknowledged {} at position {}",
                                         earlier->record.GetTypeName(), earlier_position));
  }
}

template <typename Record>
std::vector<LogEntry<Record>> decode_archive(const LogArchive& archive, LogPosition first_position, std::size_t limit) {
  std::vector<LogEntry<Record>> entries;
  auto record = std::partition_point(
      archive.records().begin(), archive.records().end(),
      [&](const std::string& record) { return get_position(decode_record<Record>(record)) < first_position; });
  for (; record != archive.records().end() && entries.size() < limit; ++record) {
    entries.push_back(decode_entry<Record>(*record, 0));
  }
  return entries;
}

template <typename Record>
void read_archive(BlobClient& blobs, const ArchiveRecord& record, LogPosition first_position, std::size_t limit,
                  const LogReader::EntriesCallback<Record>& callback) {
  blobs.get_blobs({record.archive()}, kArchiveReadTimeout, [=, &blobs](const auto& contents) {
    const std::optional<std::string>& bytes = contents.front();
    if (!bytes) {
      callback(std::nullopt);
    } else if (const auto archive = decode_record<LogArchive>(*bytes); record.level() == 0) {
      callback(decode_archive<Record>(archive, first_position, limit));
    } else {
      const ArchiveRecord child = decode_archive<ArchiveRecord>(archive, first_position, 1).at(0).record;
      read_archive<Record>(blobs, child, first_position, limit, callback);
    }
  });
}

template <typename Record>
void read_entries(Environment& environment, BlobClient& blobs, const LogKeys& keys, LogPosition first_position,
                  std::size_t limit, const LogReader::EntriesCallback<Record>& callback) {
  first_position = std::max<LogPosition>(first_position, 0);
  Transaction transaction{
      .on_success = {RangeOperation{keys.get_archive_key(first_position), keys.get_archive_key(kEndPosition), 1},
                     RangeOperation{keys.get_record_key(first_position), keys.get_record_key(kEndPosition),
                                    static_cast<std::int64_t>(limit)}}};
  environment.run_transaction(std::move(transaction), [=, &blobs](const std::optional<TransactionResult>& result) {
    if (!result) {
      callback(std::nullopt);
    } else if (const auto archive = decode_head<ArchiveRecord>(result->ranges.at(0))) {
      read_archive<Record>(blobs, archive->record, first_position, limit, callback);
    } else {
      std::vector<LogEntry<Record>> entries;
      for (const KeyValue& pair : result->ranges.at(1)) {
        entries.push_back(decode_entry<Record>(pair.value, pair.mod_revision));
      }
      callback(std::move(entries));
    }
  });
}

}  // namespace

std::vector<Operation> make_head_reads() {
  return {RangeOperation{kCommitLog.get_head_key()}, RangeOperation{kTopologyLog.get_head_key()}};
}

LogHeads decode_heads(const TransactionResult& result) {
  return {decode_head<CommitRecord>(result.ranges.at(0)), decode_head<TopologyRecord>(result.ranges.at(1))};
}

void check_no_record_lost(const LogHeads& earlier, const LogHeads& later) {
  check_not_behind(earlier.commit, later.commit);
  check_not_behind(earlier.topology, later.topology);
}

void LogReader::read_heads(HeadsCallback callback) {
  queued_callbacks_.push_back(std::move(callback));
  start_barrier();
}

void LogReader::start_barrier() {
  if (pending_barrier_count_ == kPendingBarrierLimit || queued_callbacks_.empty()) {
    return;
  }
  ++pending_barrier_count_;
  Transaction transaction{.on_success = make_head_reads()};
  transaction.on_success.emplace_back(PutOperation{kBarrierKey});
  environment_.run_transaction(std::move(transaction),
                               [this, earlier_heads = last_heads_, callbacks = std::exchange(queued_callbacks_, {})](
                                   const std::optional<TransactionResult>& result) {
                                 std::optional<LogHeads> heads;
                                 if (result) {
                                   heads = decode_heads(*result);
                                   check_no_record_lost(earlier_heads, *heads);
                                   if (result->revision >= last_revision_) {
                                     last_revision_ = result->revision;
                                     last_heads_ = *heads;
                                   }
                                 }
                                 --pending_barrier_count_;
                                 start_barrier();
                                 for (const HeadsCallback& callback : callbacks) {
                                   callback(heads);
                                 }
                               });
}

void LogReader::read_commits(SnapshotId first_snapshot_id, std::size_t limit,
                             const EntriesCallback<CommitRecord>& callback) {
  read_entries<CommitRecord>(environment_, blobs_, kCommitLog, first_snapshot_id, limit, callback);
}

void LogReader::read_topologies(TopologyVersion first_version, std::size_t limit,
                                const EntriesCallback<TopologyRecord>& callback) {
  read_entries<TopologyRecord>(environment_, blobs_, kTopologyLog, first_version, limit, callback);
}

}  // namespace gridse::protocol
