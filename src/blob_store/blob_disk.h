#pragma once

// One store's local copies. Methods block, are thread-safe, and throw std::exception if the disk fails. A read may
// return corrupt content, so its caller checks the digest.
//
// References that differ only in `stores` share one content: a write under any of them repairs it for all.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "blob_store/segment_summary.h"

namespace gridse::protocol {

struct DiskHealth {
  std::uint64_t available_bytes = 0;
  // Increases whenever an unknown set of blobs is lost, because a file is corrupt or has disappeared.
  std::uint64_t lost_file_count = 0;
  std::uint64_t capacity_bytes = 0;
};

// While either count is above 0, a blob may have fewer intact copies than the stores' inventories list.
struct IntegrityStatus {
  // The segments that may have changed without a write of this store, and have not been read since.
  std::uint64_t unchecked_segment_count = 0;
  // The blobs that were deleted as corrupt, and one of each lost segment, that have neither been written again nor
  // expired. The count is capped.
  std::uint64_t missing_blob_count = 0;
};

class BlobDisk {
 public:
  // Returns whether to continue.
  using BlobVisitor = std::function<bool(const BlobReference&)>;

  virtual ~BlobDisk() = default;

  // Returns once all `blobs` are durable. After an exception any of them may be stored; earlier blobs are unaffected.
  virtual void write_blobs(const std::vector<const Blob*>& blobs) = 0;
  // Ignores BlobReference.stores.
  virtual std::optional<std::string> read_blob(const BlobReference& reference) = 0;
  // Deletes the content and all its references unless it matches the digest. Atomic with respect to write_blobs.
  virtual void delete_blob_if_corrupt(const BlobReference& reference) = 0;
  // True if the blob was written with exactly this reference.
  virtual bool contains_blob(const BlobReference& reference) = 0;
  // Returns the next blobs after `position`, fewer than `limit` only at the end. Permanent blobs come first, then the
  // snapshots from newest to oldest.
  virtual std::vector<BlobReference> list_blobs(const std::optional<BlobReference>& position, std::size_t limit) = 0;
  // Visits one segment's blobs after `position`, in the order of list_blobs.
  virtual void visit_blobs(SegmentId id, const std::optional<BlobReference>& position, const BlobVisitor& visitor) = 0;
  virtual std::vector<SegmentId> list_segments() = 0;
  // Reads all references of the segment, which need not exist.
  virtual SegmentSummary summarize_segment(SegmentId id) = 0;
  // Returns merge_buckets(summarize_segment(id)) if that is known without reading the segment.
  virtual std::optional<SegmentSummary> find_cached_summary(SegmentId id) = 0;
  // Deletes the blobs of snapshots before `snapshot_id`, except permanent ones. The newest of them may remain.
  virtual void delete_snapshots_before(std::int64_t snapshot_id) = 0;
  // Does work that write_blobs has deferred. Called between bursts of writes, and at least every few seconds.
  virtual DiskHealth run_maintenance() = 0;

  // Does not block.
  [[nodiscard]] virtual IntegrityStatus get_integrity_status() const = 0;
  [[nodiscard]] virtual std::optional<SegmentId> find_unchecked_segment() const = 0;
  // Call after reading every blob of the segment. Returns a blob that it has had and lost, if it knows of one.
  virtual std::optional<BlobReference> mark_segment_checked(SegmentId id) = 0;
  // Accesses no file.
  virtual void forget_missing_blobs() = 0;
  // The last blob that the periodic scrub has read, for list_blobs. A crash may restore an earlier one.
  [[nodiscard]] virtual std::optional<BlobReference> get_scrub_position() const = 0;
  virtual void set_scrub_position(const std::optional<BlobReference>& position) = 0;
};

}  // namespace gridse::protocol
