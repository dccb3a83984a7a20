#pragma once

// The merged summaries of a directory's segments, kept in one file so that a restart opens no unchanged segment.
// Thread-safe.
//
// An entry is valid only for the `file_version` that it was computed from. So the file may be lost, corrupt or older
// than the segments, which costs only the time to summarize them again.

#include <filesystem>
#include <mutex>
#include <optional>
#include <string>

#include "blob_store/segment_summary.h"
#include "storage/blob/summary_cache.pb.h"

namespace gridse::storage {

class SummaryCache {
 public:
  explicit SummaryCache(const std::filesystem::path& directory);

  [[nodiscard]] std::optional<protocol::SegmentSummary> find_summary(protocol::SegmentId id,
                                                                     const std::string& file_version) const;
  void set_summary(const protocol::SegmentSummary& summary, const std::string& file_version);
  void erase_summary(protocol::SegmentId id);
  // Writes the file if an entry was set since the last call. Logs a failure.
  void save_changes();

 private:
  std::filesystem::path path_;
  mutable std::mutex mutex_;  // Guards the next two.
  SummaryFile contents_;
  bool has_changes_ = false;
};

}  // namespace gridse::storage
