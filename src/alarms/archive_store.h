#pragma once

// The readings of snapshots that an area's alarms need beyond the retention. Each archive is a blob that expires like
// an estimate, and is written again while it is needed. An etcd key lists them for the area's next evaluator.

#include "alarms/alarm_store.h"
#include "reader/reader.h"

namespace gridse::alarms {

using Archive = protocol::KeptCauses::Archive;

struct ArchiveEntry {
  // Null once `blob` is durable.
  std::shared_ptr<const Archive> unsaved;
  protocol::BlobReference blob;
  int reading_count = 0;
  // The model whose sensor IDs it has, or 0 if that is unknown.
  protocol::TopologyVersion model_version = 0;
};

struct Archives {
  // Drops the archive if the area has reached a limit.
  void add_archive(const Archive& archive);

  // By alarm ID and snapshot ID.
  std::map<std::pair<std::int64_t, std::int64_t>, ArchiveEntry> entries;
  bool is_index_outdated = false;
  // That of the archives that are added from now on.
  protocol::TopologyVersion model_version = 0;
};

// Returns it with the sensor IDs of the model of `record`.
Future<std::shared_ptr<const Archive>> load_archive(protocol::Reader& reader, const protocol::TopologyRecord& record,
                                                    const ArchiveEntry& entry);

// In both, `archives` must outlive the result.
// Adds the entries that an earlier evaluator has saved.
Future<bool> read_archive_index(AlarmStore& store, Id area, Archives& archives);
// Writes the new archives, those whose blob expires with a snapshot before `renewal_id`, and then the index.
Future<bool> save_archives(protocol::Reader& reader, AlarmStore& store, Id area, protocol::SnapshotId renewal_id,
                           Archives& archives);

}  // namespace gridse::alarms
