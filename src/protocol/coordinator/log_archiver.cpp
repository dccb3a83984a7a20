#include "protocol/coordinator/log_archiver.h"

namespace gridse::protocol {
namespace {

constexpr Duration kArchiveWriteTimeout{5000};

Blob make_archive(const CoordinatorContext& context, std::span<const KeyValue> records) {
  LogArchive archive;
  for (const KeyValue& record : records) {
    archive.add_records(record.value);
  }
  return make_blob(encode_record(std::move(archive)), kPermanentSnapshotId,
                   select_nodes(context.stores, records.back().mod_revision, kCopyCount));
}

Transaction make_replacement(const LogKeys& keys, std::span<const KeyValue> records, const BlobReference& archive) {
  ArchiveRecord archive_record;
  *archive_record.mutable_archive() = archive;
  const std::string& last_key = records.back().key;
  const LogPosition last_position = std::stoll(last_key.substr(last_key.rfind('/') + 1));
  return {.comparisons = {{records.front().key, records.front().mod_revision}},
          .on_success = {PutOperation{keys.get_archive_key(last_position), encode_record(archive_record)},
                         DeleteOperation{records.front().key, keys.get_record_key(last_position + 1)}}};
}

}  // namespace

void archive_old_records(CoordinatorContext& context, const LogKeys& keys, std::size_t record_count) {
  const TransactionCallback continue_if_replaced = [&context, keys, record_count](const auto& result) {
    if (result && result->succeeded) {
      archive_old_records(context, keys, record_count);
    }
  };
  const RangeOperation oldest_records{keys.get_record_key(0), keys.get_record_key(kEndPosition),
                                      static_cast<std::int64_t>(2 * record_count)};
  context.environment.run_transaction(
      {.on_success = {oldest_records}}, [=, &context](const std::optional<TransactionResult>& result) {
        if (!result || result->ranges.at(0).size() < 2 * record_count) {
          return;
        }
        const std::span<const KeyValue> records = std::span(result->ranges.at(0)).first(record_count);
        const Blob archive = make_archive(context, records);
        context.blobs.put_blobs({archive}, kArchiveWriteTimeout,
                                [&context, continue_if_replaced,
                                 replacement = make_replacement(keys, records, archive.reference())](bool is_durable) {
                                  if (is_durable) {
                                    context.environment.run_transaction(replacement, continue_if_replaced);
                                  }
                                });
      });
}

}  // namespace gridse::protocol
