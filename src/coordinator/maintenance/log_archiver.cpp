#include "coordinator/maintenance/log_archiver.h"

#include "cluster/timeouts.h"

namespace gridse::protocol {
namespace {

constexpr std::size_t kMaxArchiveFanOut = 16;

Transaction make_replacement(const LogKeys& keys, std::span<const KeyValue> records, ArchiveRecord archive) {
  archive.set_last_position(parse_key_position(records.back().key));
  const std::string archive_key = keys.get_archive_key(archive.last_position());
  // Above level 0, the put overwrites the last key, which etcd does not allow the same transaction to delete.
  const std::string range_end = archive.level() == 0 ? keys.get_record_key(archive.last_position() + 1) : archive_key;
  return {.comparisons = {{records.front().key, records.front().mod_revision}},
          .on_success = {PutOperation{archive_key, encode_record(archive)},
                         DeleteOperation{records.front().key, range_end}}};
}

std::span<const KeyValue> take_page(std::span<const KeyValue> records, std::size_t count_limit) {
  std::size_t count = 0;
  for (std::size_t byte_count = 0; count < count_limit && byte_count < kLogPageBytes; ++count) {
    byte_count += records[count].value.size();
  }
  return records.first(count);
}

}  // namespace

void LogArchiver::archive_old_records() {
  // Without a head, a restore may be writing the records.
  if (!context_.view.get_heads().topology || std::exchange(is_running_, true)) {
    return;
  }
  context_.environment.run_transaction(
      {.on_success = {RangeOperation{keys_.get_archive_key(0), keys_.get_archive_key(kEndPosition)}}},
      [this](const std::optional<TransactionResult>& result) {
        is_running_ = result.has_value();
        if (result) {
          archive_next_records(result->ranges.at(0));
        }
      });
}

void LogArchiver::archive_next_records(const std::vector<KeyValue>& archives) {
  const RecordQuery query{keys_, archives.empty() ? 0 : parse_key_position(archives.back().key) + 1, 2 * record_count_,
                          2 * kLogPageBytes};
  read_stored_records(context_.environment, query, [this, query, archives](const std::optional<StoredRecords>& stored) {
    if (stored && (stored->records.size() == query.count_limit || stored->byte_count >= query.byte_limit)) {
      replace_records(take_page(stored->records, record_count_), 0);
    } else {
      merge_archives(archives);
    }
  });
}

// Replaces the oldest `fan_out` archives of the first level that has as many. Levels never increase along `archives`.
void LogArchiver::merge_archives(std::span<const KeyValue> archives) {
  const std::size_t fan_out = std::clamp<std::size_t>(record_count_, 2, kMaxArchiveFanOut);
  const auto get_level = [](const KeyValue& archive) { return decode_record<ArchiveRecord>(archive.value).level(); };
  for (; archives.size() >= fan_out; archives = archives.subspan(1)) {
    if (const std::uint32_t level = get_level(archives.front()); level == get_level(archives[fan_out - 1])) {
      replace_records(archives.first(fan_out), level + 1);
      return;
    }
  }
  is_running_ = false;
}

void LogArchiver::replace_records(std::span<const KeyValue> records, std::uint32_t level) {
  LogArchive archive;
  archive.set_record_type(level == 0 ? keys_.record_type : ArchiveRecord::descriptor()->name());
  ArchiveRecord archive_record;
  for (const KeyValue& record : records) {
    archive.add_records(record.value);
    const std::optional child = level > 0 ? std::optional(decode_record<ArchiveRecord>(record.value)) : std::nullopt;
    archive_record.set_record_count(archive_record.record_count() + (child ? child->record_count() : 1));
    archive_record.set_byte_count(archive_record.byte_count() + (child ? child->byte_count() : record.value.size()));
  }
  const Blob blob = make_blob(encode_record(std::move(archive)), kPermanentSnapshotId,
                              context_.store_monitor.select_stores(records.back().mod_revision));
  *archive_record.mutable_archive() = blob.reference();
  archive_record.set_level(level);
  const Transaction replacement = make_replacement(keys_, records, std::move(archive_record));
  context_.blobs.put_blobs({blob}, kBackgroundTransferTimeout, [this, replacement](bool is_durable) {
    is_running_ = is_durable;
    if (!is_durable) {
      return;
    }
    context_.environment.run_transaction(replacement, [this](const std::optional<TransactionResult>& result) {
      is_running_ = false;
      if (result && result->succeeded) {
        archive_old_records();
      }
    });
  });
}

}  // namespace gridse::protocol
