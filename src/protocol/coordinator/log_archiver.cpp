#include "protocol/coordinator/log_archiver.h"

namespace gridse::protocol {
namespace {

constexpr Duration kArchiveWriteTimeout{5000};
constexpr std::size_t kMaxArchiveFanOut = 16;

Transaction make_replacement(const LogKeys& keys, std::span<const KeyValue> records, ArchiveRecord archive) {
  const std::string& last_key = records.back().key;
  archive.set_last_position(std::stoll(last_key.substr(last_key.rfind('/') + 1)));
  const std::string archive_key = keys.get_archive_key(archive.last_position());
  // Above level 0, the put overwrites the last key, which etcd does not allow the same transaction to delete.
  const std::string range_end = archive.level() == 0 ? keys.get_record_key(archive.last_position() + 1) : archive_key;
  return {.comparisons = {{records.front().key, records.front().mod_revision}},
          .on_success = {PutOperation{archive_key, encode_record(archive)},
                         DeleteOperation{records.front().key, range_end}}};
}

void replace_records(CoordinatorContext& context, const LogKeys& keys, std::span<const KeyValue> records,
                     std::uint32_t level, const TransactionCallback& callback) {
  LogArchive archive;
  archive.set_record_type(level == 0 ? keys.record_type : ArchiveRecord::descriptor()->name());
  for (const KeyValue& record : records) {
    archive.add_records(record.value);
  }
  const Blob blob = make_blob(encode_record(std::move(archive)), kPermanentSnapshotId,
                              select_nodes(context.stores, records.back().mod_revision, kCopyCount));
  ArchiveRecord archive_record;
  *archive_record.mutable_archive() = blob.reference();
  archive_record.set_level(level);
  const Transaction replacement = make_replacement(keys, records, std::move(archive_record));
  context.blobs.put_blobs({blob}, kArchiveWriteTimeout, [&context, replacement, callback](bool is_durable) {
    if (is_durable) {
      context.environment.run_transaction(replacement, callback);
    }
  });
}

// Replaces the oldest `fan_out` archives of the first level that has as many. Levels never increase along `archives`.
void merge_archives(CoordinatorContext& context, const LogKeys& keys, std::span<const KeyValue> archives,
                    std::size_t fan_out, const TransactionCallback& callback) {
  const auto get_level = [](const KeyValue& archive) { return decode_record<ArchiveRecord>(archive.value).level(); };
  for (; archives.size() >= fan_out; archives = archives.subspan(1)) {
    if (const std::uint32_t level = get_level(archives.front()); level == get_level(archives[fan_out - 1])) {
      replace_records(context, keys, archives.first(fan_out), level + 1, callback);
      return;
    }
  }
}

}  // namespace

void archive_old_records(CoordinatorContext& context, const LogKeys& keys, std::size_t record_count) {
  if (!context.view.get_heads().topology) {
    return;  // A restore may be writing the records.
  }
  const TransactionCallback continue_if_replaced = [&context, keys, record_count](const auto& result) {
    if (result && result->succeeded) {
      archive_old_records(context, keys, record_count);
    }
  };
  const auto archive_next = [=, &context](const std::optional<TransactionResult>& result) {
    if (!result) {
      return;
    }
    if (const std::span records(result->ranges.at(0)); records.size() == 2 * record_count) {
      replace_records(context, keys, records.first(record_count), 0, continue_if_replaced);
    } else {
      merge_archives(context, keys, result->ranges.at(1), std::clamp<std::size_t>(record_count, 2, kMaxArchiveFanOut),
                     continue_if_replaced);
    }
  };
  const RangeOperation oldest_records{keys.get_record_key(0), keys.get_record_key(kEndPosition),
                                      static_cast<std::int64_t>(2 * record_count)};
  const RangeOperation archives{keys.get_archive_key(0), keys.get_archive_key(kEndPosition)};
  context.environment.run_transaction({.on_success = {oldest_records, archives}}, archive_next);
}

}  // namespace gridse::protocol
