#pragma once

// Reads the segments of a data directory that no process is writing, and changes no file. For one thread.

#include <filesystem>
#include <list>
#include <optional>
#include <string>

#include "blob_store/segment_summary.h"

namespace gridse::storage {

class SegmentReader {
 public:
  // Throws InputError if `data_directory` holds blobs in another format version.
  explicit SegmentReader(const std::filesystem::path& data_directory);
  ~SegmentReader();
  SegmentReader(const SegmentReader&) = delete;
  SegmentReader& operator=(const SegmentReader&) = delete;

  // Returns content that matches the digest. If the index does not lead to any, searches the log.
  std::optional<std::string> read_intact_blob(const protocol::BlobReference& reference);

 private:
  class OpenSegment;

  std::filesystem::path directory_;
  std::list<OpenSegment> segments_;  // Most recently used first.
};

}  // namespace gridse::storage
