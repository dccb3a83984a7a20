#pragma once

// The record of one part of a replay: a header line, then one JSON array per snapshot (docs/simulation.md).

#include <filesystem>
#include <fstream>

#include "replay/snapshot_record.h"
#include "synthetic/generator/options.h"

namespace gridse::replay {

class RecordFileWriter {
 public:
  // `network_bus_count` is that of all parts together. Throws InputError if `path` cannot be created.
  RecordFileWriter(const std::filesystem::path& path, synthetic::Part part, Index network_bus_count);

  // Flushes the line, so that the file is complete whenever the process ends.
  void append_record(const SnapshotRecord& record);

 private:
  std::ofstream stream_;
};

// Returns the whole network's record of each snapshot that any file has, in order. A snapshot that some file lacks was
// not received. Throws InputError for a malformed file, and unless there is exactly one file per part.
std::vector<SnapshotRecord> merge_record_files(std::span<const std::filesystem::path> paths);

}  // namespace gridse::replay
