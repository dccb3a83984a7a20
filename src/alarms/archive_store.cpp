#include "alarms/archive_store.h"

#include "alarms/translation.h"
#include "cluster/areas.h"
#include "cluster/placement/placement.h"
#include "cluster/record_codec.h"

namespace gridse::alarms {
namespace {

using protocol::BlobReference;
using protocol::KeptCauses;

constexpr int kReadingLimit = 1'000'000;
// Keeps the index below etcd's request limit.
constexpr std::size_t kArchiveLimit = 5000;
constexpr std::size_t kWritesPerCall = 64;
// However short the retention is, a blob outlasts the takeover by another gateway.
constexpr int kExtraPeriodCount = 64;

// A backup omits it, like the blobs.
std::string get_index_key(Id area) { return fmt::format("gridse/alarm_archives/{:010}", area); }

Future<BlobReference> write_archive(protocol::Reader& reader, Id area, const Archive& archive) {
  KeptCauses record;
  *record.add_archives() = archive;
  const protocol::Blob blob =
      protocol::make_blob(protocol::encode_record(record),
                          reader.log.get_followed_id() + (kExtraPeriodCount * reader.cluster.period.count()),
                          select_stores(reader.cluster.get_store_pool(), protocol::get_area_key(area)));
  const Future<bool> written;
  reader.blobs.put_blobs({blob}, protocol::kBackgroundTransferTimeout,
                         [written](bool is_durable) { written.set_result(is_durable); });
  return written.then([reference = blob.reference()](bool is_durable) {
    if (!is_durable) {
      throw protocol::UnavailableError("no majority of the stores has saved the archive of an alarm");
    }
    return reference;
  });
}

Future<bool> write_index(AlarmStore& store, Id area, Archives& archives) {
  AlarmState index;
  for (const auto& [key, entry] : archives.entries) {
    if (!entry.unsaved) {
      ArchiveLocation& location = *index.add_archives();
      location.set_alarm_id(key.first);
      location.set_snapshot_id(key.second);
      location.set_reading_count(entry.reading_count);
      location.set_model_version(entry.model_version);
      *location.mutable_blob() = entry.blob;
    }
  }
  archives.is_index_outdated = false;
  const Future<bool> written =
      store
          .update_state(get_index_key(area),
                        [index](AlarmState& stored) { *stored.mutable_archives() = index.archives(); })
          .then([](const AlarmState&) { return true; });
  written.on_ready(
      [&archives](const Future<bool>& write) { archives.is_index_outdated |= write.get_error() != nullptr; });
  return written;
}

Future<std::shared_ptr<const Archive>> read_archive(protocol::Reader& reader, const ArchiveEntry& entry) {
  if (entry.unsaved) {
    return Future(entry.unsaved);
  }
  return read_and_decode_blobs(
      reader.blobs, reader.bulk_tasks, {entry.blob}, [blob = entry.blob](const protocol::BlobContents& contents) {
        const std::optional<std::string>& content = contents.at(0);
        if (!content) {
          protocol::throw_missing_blob(blob);
        }
        return std::make_shared<const Archive>(protocol::decode_record<KeptCauses>(*content).archives().at(0));
      });
}

}  // namespace

void Archives::add_archive(const Archive& archive) {
  int reading_count = archive.origins_size();
  for (const auto& [key, entry] : entries) {
    reading_count += entry.reading_count;
  }
  if (reading_count <= kReadingLimit && entries.size() < kArchiveLimit) {
    entries[{archive.alarm_id(), archive.snapshot_id()}] = {
        std::make_shared<const Archive>(archive), {}, archive.origins_size(), model_version};
  }
}

Future<std::shared_ptr<const Archive>> load_archive(protocol::Reader& reader, const protocol::TopologyRecord& record,
                                                    const ArchiveEntry& entry) {
  return reader.networks.load_mapping(entry.model_version == 0 ? record.version() : entry.model_version, record)
      .then([&reader, entry](const grid::ElementMapping& mapping) {
        return read_archive(reader, entry).then([&reader, mapping](const std::shared_ptr<const Archive>& archive) {
          const auto translate_ids = [=] {
            return std::make_shared<const Archive>(translate_archive(*archive, mapping));
          };
          return mapping.is_identity() ? Future(archive) : reader.bulk_tasks.run_task(translate_ids);
        });
      });
}

Future<bool> read_archive_index(AlarmStore& store, Id area, Archives& archives) {
  return store.read_state(get_index_key(area), Consistency::kSerializable).then([&archives](const StoredState& index) {
    for (const ArchiveLocation& location : index.state.archives()) {
      ArchiveEntry& entry = archives.entries[{location.alarm_id(), location.snapshot_id()}];
      if (location.blob().snapshot_id() > entry.blob.snapshot_id()) {
        entry = {nullptr, location.blob(), location.reading_count(), location.model_version()};
      }
    }
    return true;
  });
}

Future<bool> save_archives(protocol::Reader& reader, AlarmStore& store, Id area, protocol::SnapshotId renewal_id,
                           Archives& archives) {
  archives.is_index_outdated |=
      std::erase_if(archives.entries, [&reader](const auto& item) {
        return !item.second.unsaved && item.second.blob.snapshot_id() < reader.log.get_first_retained_id();
      }) > 0;
  std::vector<Future<bool>> writes;
  for (const auto& [key, entry] : archives.entries) {
    if ((!entry.unsaved && entry.blob.snapshot_id() >= renewal_id) || writes.size() == kWritesPerCall) {
      continue;
    }
    // A failed write is repeated by the next call.
    const auto record_blob = [&archives, key = key, end = writes.emplace_back()](const Future<BlobReference>& write) {
      if (const auto saved = archives.entries.find(key); saved != archives.entries.end() && !write.get_error()) {
        saved->second = {nullptr, write.get_value(), saved->second.reading_count, saved->second.model_version};
        archives.is_index_outdated = true;
      }
      end.set_result(true);
    };
    read_archive(reader, entry)
        .then([&reader, area](const auto& archive) { return write_archive(reader, area, *archive); })
        .on_ready(record_blob);
  }
  return join_futures(writes).then([&store, area, &archives](const auto&) {
    return archives.is_index_outdated ? write_index(store, area, archives) : Future(false);
  });
}

}  // namespace gridse::alarms
