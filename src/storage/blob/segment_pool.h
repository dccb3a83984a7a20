#pragma once

// The segment files of one directory, behind a bounded pool of connections. Thread-safe.

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <list>
#include <mutex>
#include <optional>
#include <set>
#include <shared_mutex>
#include <string>
#include <vector>

#include "storage/blob/segment.h"
#include "storage/blob_disk.h"

namespace gridse::storage {

using protocol::SegmentId;

// Of the segment's log.
std::filesystem::path get_segment_path(const std::filesystem::path& directory, protocol::SegmentId id);

class SegmentPool {
 public:
  using Action = std::function<void(Segment&)>;

  SegmentPool(std::filesystem::path directory, CorruptionPolicy policy, std::function<void()> on_index_loss);

  // Does not call `action` if the segment does not exist.
  void use_segment(SegmentId id, const Action& action);
  void create_and_use_segment(SegmentId id, const Action& action);
  void delete_segment(SegmentId id);
  // Atomically replaces the segment's log by the one that `write_log` fills, and indexes that.
  void replace_log(SegmentId id, const std::function<void(BlobLog&)>& write_log);

  // Returns the highest existing ID below `id`.
  [[nodiscard]] std::optional<SegmentId> find_previous_segment(SegmentId id) const;
  [[nodiscard]] std::vector<SegmentId> list_segments() const;
  // The sizes and modification times of the segment's log and index. Does not open them.
  [[nodiscard]] std::string read_file_version(SegmentId id) const;
  [[nodiscard]] std::set<SegmentId> get_open_segments() const;
  [[nodiscard]] std::uint64_t get_lost_segment_count() const { return lost_segment_count_; }

 private:
  struct Connection {
    Connection(SegmentId id, const std::filesystem::path& path) : id(id), segment(path) {}

    SegmentId id;
    Segment segment;
  };
  using Connections = std::list<Connection>;

  [[nodiscard]] std::filesystem::path get_path(SegmentId id) const;
  void run_action(SegmentId id, const Action& action);
  // A connection moves between lists, so that it is never opened or closed while `mutex_` is held.
  Connections acquire_connection(SegmentId id);
  void release_connection(Connections connection);
  // These two require exclusive locks on `removal_mutex_` and `mutex_`.
  void move_segment_files(SegmentId id, const std::string& new_path);
  void remove_index_files(SegmentId id);
  void quarantine_segment(SegmentId id, std::uint64_t observed_loss_count, const char* reason);
  void delete_index(SegmentId id, const char* reason);

  std::filesystem::path directory_;
  CorruptionPolicy policy_;
  std::function<void()> on_index_loss_;
  std::shared_mutex removal_mutex_;  // Shared while a connection is in use.
  std::mutex open_mutex_;
  mutable std::mutex mutex_;  // Guards the next two.
  std::set<SegmentId> segment_ids_;
  Connections idle_connections_;  // Most recently used first.
  std::atomic<std::uint64_t> lost_segment_count_ = 0;
};

}  // namespace gridse::storage
