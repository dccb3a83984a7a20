#pragma once

// Records which segments of a directory need no check after a restart, where the scrub is, and which corrupt blobs have
// not been replaced. Thread-safe. See journal/bugs/healthy-before-scrub.md.
//
// A segment stays checked while only this store changes its files: any other write, and any copy or restore, gives them
// another change time. Corruption beneath the file system does not, so the first sign of it makes every segment
// unchecked. If the ledger's file is lost or old, that costs only the time to check the segments again.

#include <atomic>
#include <filesystem>
#include <functional>
#include <mutex>
#include <set>

#include "blob_store/blob_disk.h"
#include "storage/blob/integrity_ledger.pb.h"

namespace gridse::storage {

class IntegrityLedger {
 public:
  explicit IntegrityLedger(std::filesystem::path directory) : directory_(std::move(directory)) {}
  // Call after the segments are closed. Writes the file only if run_maintenance has ever been called.
  ~IntegrityLedger();
  IntegrityLedger(const IntegrityLedger&) = delete;
  IntegrityLedger& operator=(const IntegrityLedger&) = delete;

  // Call once, before any of the segments is opened.
  void load_file(const std::vector<protocol::SegmentId>& segment_ids);

  // Runs `change`, which may write to the segment. Calls must not overlap.
  void track_change(protocol::SegmentId id, const std::function<void()>& change);
  void record_corruption();
  void add_missing_blob(const protocol::BlobReference& reference);
  void erase_missing_blobs(const std::function<bool(const protocol::BlobReference&)>& is_resolved);
  // Does nothing if the blob's segment has a sample.
  void add_sample_blob(const protocol::BlobReference& reference);
  [[nodiscard]] std::optional<protocol::BlobReference> find_sample_blob(protocol::SegmentId id) const;
  void erase_segment(protocol::SegmentId id);
  // Call after the indexes are checkpointed. Writes the file if that is due.
  void run_maintenance();

  // As in BlobDisk.
  [[nodiscard]] protocol::IntegrityStatus get_status() const { return {unchecked_count_, missing_count_}; }
  [[nodiscard]] std::optional<protocol::SegmentId> find_unchecked_segment() const;
  // Must not overlap track_change.
  void mark_segment_checked(protocol::SegmentId id);
  [[nodiscard]] std::optional<protocol::BlobReference> get_scrub_position() const;
  void set_scrub_position(const std::optional<protocol::BlobReference>& position);

 private:
  [[nodiscard]] IntegrityFile::FileStates read_file_states(protocol::SegmentId id) const;
  void save_file();
  // These two require `mutex_`.
  void mark_segment_unchecked(protocol::SegmentId id);
  void update_counts();

  std::filesystem::path directory_;
  std::atomic<std::uint64_t> unchecked_count_ = 0;
  std::atomic<std::uint64_t> missing_count_ = 0;
  std::mutex save_mutex_;
  mutable std::mutex mutex_;  // Guards the rest.
  IntegrityFile contents_;
  std::set<protocol::SegmentId> unchecked_ids_;
  // The segments whose index this store may still checkpoint: those changed since the last save, and before it.
  std::set<protocol::SegmentId> changed_ids_;
  std::set<protocol::SegmentId> previously_changed_ids_;
  bool is_checking_all_segments_ = false;
  bool has_changes_ = false;
  bool has_urgent_changes_ = false;
  std::uint64_t maintenance_count_ = 0;
};

}  // namespace gridse::storage
