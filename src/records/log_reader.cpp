#include "records/log_reader.h"

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "cluster/timeouts.h"

namespace gridse::protocol {
namespace {

// With one, a read would often wait for two barriers in a row.
constexpr int kPendingBarrierLimit = 3;
// etcd limits a range only by count, so each range is sized by the largest record of the previous one. A record of
// format 1 has up to 500 kB, which bounds the first range to 2 MB, and one that meets large records after small ones to
// 16 MB.
constexpr std::size_t kFirstRangeCount = 4;
constexpr std::size_t kMaxRangeCount = 32;
// After a record of a later format, all have their large updates in blobs. During a switching storm, each range waits
// in etcd's queue, so with few records per range the archives would fall behind the appends.
constexpr std::size_t kMaxSmallRecordRangeCount = 256;

bool precedes_only_small_records(const KeyValue& pair) {
  TopologyRecord record;
  return record.ParseFromString(pair.value) && record.format_version() > 1;
}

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
  for (std::size_t byte_count = 0;
       record != archive.records().end() && entries.size() < limit && byte_count < kLogPageBytes; ++record) {
    byte_count += record->size();
    entries.push_back(decode_entry<Record>(*record, 0));
  }
  return entries;
}

// Keeps the first of `archives` that fill one page. One without counts may do so alone.
void truncate_archives(std::vector<ArchiveRecord>& archives, std::size_t limit) {
  std::size_t record_count = 0;
  std::size_t byte_count = 0;
  auto end = archives.begin();
  for (; end != archives.end() && record_count < limit && byte_count < kLogPageBytes; ++end) {
    record_count += end->record_count() > 0 ? end->record_count() : limit;
    byte_count += end->byte_count();
  }
  archives.erase(end, archives.end());
}

// `archives` are consecutive, and their levels do not increase. Each level takes one round trip.
template <typename Record>
void read_archives(BlobClient& blobs, std::vector<ArchiveRecord> archives, LogPosition first_position,
                   std::size_t limit, const LogReader::EntriesCallback<Record>& callback) {
  truncate_archives(archives, limit);
  const std::uint32_t level = archives.at(0).level();
  const auto first_lower =
      std::ranges::find_if(archives, [level](const ArchiveRecord& archive) { return archive.level() != level; });
  std::vector<BlobReference> references;
  std::ranges::transform(archives.begin(), first_lower, std::back_inserter(references), &ArchiveRecord::archive);
  const LogPosition last_position = std::prev(first_lower)->last_position();
  archives.erase(archives.begin(), first_lower);
  const auto decode_contents = [=, &blobs](const auto& contents) {
    LogArchive joined;
    for (const std::optional<std::string>& bytes : contents) {
      if (!bytes) {
        callback(std::nullopt);
        return;
      }
      joined.MergeFrom(decode_record<LogArchive>(*bytes));
    }
    if (level == 0) {
      callback(decode_archive<Record>(joined, first_position, limit));
      return;
    }
    std::vector<ArchiveRecord> children;
    std::ranges::transform(decode_archive<ArchiveRecord>(joined, first_position, limit), std::back_inserter(children),
                           &LogEntry<ArchiveRecord>::record);
    if (!children.empty() && children.back().last_position() == last_position) {
      children.insert(children.end(), archives.begin(), archives.end());
    }
    read_archives<Record>(blobs, std::move(children), first_position, limit, callback);
  };
  blobs.get_blobs(std::move(references), kForegroundTransferTimeout, decode_contents);
}

template <typename Record>
void read_entries(Environment& environment, BlobClient& blobs, const LogKeys& keys, LogPosition first_position,
                  std::size_t limit, const LogReader::EntriesCallback<Record>& callback) {
  const RecordQuery query{keys, std::max<LogPosition>(first_position, 0), limit};
  read_stored_records(environment, query, [=, &blobs](const std::optional<StoredRecords>& stored) {
    if (!stored) {
      callback(std::nullopt);
    } else if (stored->records.empty() && !stored->next_archives.empty()) {
      read_archives<Record>(blobs, stored->next_archives, query.first_position, limit, callback);
    } else {
      std::vector<LogEntry<Record>> entries;
      for (const KeyValue& pair : stored->records) {
        entries.push_back(decode_entry<Record>(pair.value, pair.mod_revision));
      }
      callback(std::move(entries));
    }
  });
}

// etcd visits every key of a range, whatever its limit, so a range without an end costs it the whole rest of the log.
// With `is_bounded`, the range has only `range_count` positions. If those lack a record, an unbounded one follows. That
// is cheap at the end of the log, and passes any gap.
void read_next_range(Environment& environment, const RecordQuery& query, std::size_t range_count, bool is_bounded,
                     const std::shared_ptr<StoredRecords>& stored,
                     const std::function<void(std::optional<StoredRecords>)>& callback) {
  const LogKeys& keys = query.keys;
  const LogPosition position =
      stored->records.empty() ? query.first_position : parse_key_position(stored->records.back().key) + 1;
  range_count = std::min(range_count, query.count_limit - stored->records.size());
  const LogPosition end_position =
      is_bounded ? position + std::min(static_cast<LogPosition>(range_count), kEndPosition - position) : kEndPosition;
  Transaction transaction{
      .on_success = {RangeOperation{keys.get_archive_key(position), keys.get_archive_key(kEndPosition),
                                    static_cast<std::int64_t>(std::min(kMaxRangeCount, query.count_limit))},
                     RangeOperation{keys.get_record_key(position), keys.get_record_key(end_position),
                                    static_cast<std::int64_t>(range_count)}}};
  environment.run_transaction(std::move(transaction), [=, &environment](std::optional<TransactionResult> result) {
    if (!result) {
      callback(std::nullopt);
      return;
    }
    std::vector<KeyValue>& records = result->ranges.at(1);
    for (const KeyValue& archive : result->ranges.at(0)) {
      stored->next_archives.push_back(decode_record<ArchiveRecord>(archive.value));
      records.clear();
    }
    const bool are_small =
        query.keys.has_large_records && !records.empty() && precedes_only_small_records(records.back());
    std::size_t largest_size = kLogPageBytes / (are_small ? kMaxSmallRecordRangeCount : kMaxRangeCount);
    for (auto record = records.begin(); record != records.end() && stored->byte_count < query.byte_limit; ++record) {
      largest_size = std::max(largest_size, record->value.size());
      stored->byte_count += record->value.size();
      stored->records.push_back(std::move(*record));
    }
    const bool is_short = records.size() < range_count;
    if ((is_short && !is_bounded) || !stored->next_archives.empty() || stored->records.size() == query.count_limit ||
        stored->byte_count >= query.byte_limit) {
      callback(std::move(*stored));
    } else {
      read_next_range(environment, query,
                      is_short ? range_count : std::max<std::size_t>(kLogPageBytes / largest_size, 1),
                      query.keys.has_consecutive_positions && !is_short, stored, callback);
    }
  });
}

}  // namespace

void read_stored_records(Environment& environment, const RecordQuery& query,
                         const std::function<void(std::optional<StoredRecords>)>& callback) {
  read_next_range(environment, query, query.keys.has_large_records ? kFirstRangeCount : query.count_limit,
                  query.keys.has_consecutive_positions, std::make_shared<StoredRecords>(), callback);
}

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

void LogReader::load_updates(std::vector<TopologyRecord> records,
                             const std::function<void(std::vector<TopologyRecord>)>& callback) {
  std::vector<BlobReference> references;
  auto page_end = records.begin();
  for (std::size_t byte_count = 0; page_end != records.end() && byte_count < kLogPageBytes; ++page_end) {
    if (page_end->has_update_blob()) {
      references.push_back(page_end->update_blob());
      byte_count += page_end->update_blob_size();
    }
  }
  records.erase(page_end, records.end());
  if (references.empty()) {
    callback(std::move(records));
    return;
  }
  auto set_updates = [records = std::move(records),
                      callback](std::vector<std::optional<std::string>> contents) mutable {
    if (!std::ranges::all_of(contents, &std::optional<std::string>::has_value)) {
      records.clear();
    }
    for (auto content = contents.begin(); TopologyRecord & record : records) {
      if (record.has_update_blob()) {
        record.set_update_json(std::move(**content++));
      }
    }
    callback(std::move(records));
  };
  blobs_.get_blobs(std::move(references), kForegroundTransferTimeout, std::move(set_updates));
}

}  // namespace gridse::protocol
