#pragma once

// The BlobDisk of a real store: one Segment per ten minutes of snapshots, and one for permanent blobs.
// Memory use and the cost of a write do not depend on the amount stored. See journal/blob-engine.md.

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <stdexcept>

#include "blob_store/blob_disk.h"

namespace gridse::storage {

// A write would use the file system's reserve. Nothing of it was written.
struct DiskFullError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// What happens to a segment whose index is corrupt, or does not match its log.
enum class CorruptionPolicy : std::uint8_t {
  // For a store, whose peers have the blobs: its files are renamed, never deleted, and an empty segment replaces it.
  kQuarantineSegment,
  // For a backup, which may be the only copy: the log stays, and is indexed again.
  kRebuildIndex,
};

class FileBlobDisk : public protocol::BlobDisk {
 public:
  // Deletes each segment whose snapshots are all after `after_id` and before `before_id`.
  virtual void delete_segments_between(std::int64_t after_id, std::int64_t before_id) = 0;
  // Atomically replaces segment `id` by one with only `kept_blobs`, if it has any other blob. May
  // use the file system's reserve, and changes no blob if that is too small. No write may be concurrent.
  virtual void compact_segment(protocol::SegmentId id, const std::vector<protocol::Blob>& kept_blobs) = 0;
};

// Creates `data_directory` if it is absent. Throws InputError if it holds blobs in another format version.
// `on_index_loss` is called before a log without an index is indexed again, which omits each corrupt record.
std::shared_ptr<FileBlobDisk> open_blob_disk(
    const std::filesystem::path& data_directory, CorruptionPolicy policy = CorruptionPolicy::kQuarantineSegment,
    std::function<void()> on_index_loss = [] {});

}  // namespace gridse::storage
