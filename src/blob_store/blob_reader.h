#pragma once

// Reads a store's blobs and checks their digests: on request, in a slow periodic scrub of the whole disk, and in a fast
// check of the segments that the disk does not vouch for. A corrupt copy is deleted and reported, so that repair
// replaces it.

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "blob_store/blob_disk.h"
#include "cluster/scheduling.h"

namespace gridse::protocol {

class BlobReader {
 public:
  using CorruptionHandler = std::function<void(std::vector<BlobReference> deleted_blobs)>;

  BlobReader(Environment& environment, Duration period, BlobDisk& disk, CorruptionHandler on_corruption)
      : environment_(environment),
        period_(period),
        disk_(disk),
        on_corruption_(std::move(on_corruption)),
        read_trigger_(environment, [this] { start_due_reads(); }) {}

  // Under overload, the oldest queued read receives an empty reply.
  void read_blobs(const GetRequest& request, std::function<void(GetReply)> callback);
  // Postpones background reads while a snapshot is being written.
  void record_snapshot_write();
  void start_scrubbing();

  [[nodiscard]] std::uint64_t get_corrupt_blob_count() const { return corrupt_blob_count_; }
  [[nodiscard]] std::uint64_t get_completed_scrub_count() const { return completed_scrub_count_; }

 private:
  struct ReadSummary {
    std::size_t byte_count = 0;
    std::vector<BlobReference> corrupt_blobs;
    std::vector<BlobReference> lost_blobs;
    bool has_failed_read = false;
    bool is_first_scrub_batch = false;
  };

  struct CheckPosition {
    SegmentId segment_id = 0;
    std::optional<BlobReference> last_blob;
  };

  struct Read {
    GetRequest request;
    std::function<void(GetReply)> callback;
    Duration arrival_time;
  };

  void start_due_reads();
  void start_first_read(std::deque<Read>& queue);
  // Runs on a disk thread.
  GetReply build_reply(const GetRequest& request, ReadSummary& summary);
  // Runs on a disk thread. Returns std::nullopt if the copy is absent, unreadable or corrupt.
  std::optional<std::string> read_intact_blob(const BlobReference& reference, ReadSummary& summary);
  void report_corruption(std::vector<BlobReference> corrupt_blobs);
  void scrub_batch();
  void check_batch(const std::optional<CheckPosition>& position);
  // Runs on a disk thread. Returns where the segment continues, or std::nullopt at its end.
  std::optional<CheckPosition> check_next_blobs(const CheckPosition& position, ReadSummary& summary);

  Environment& environment_;
  Duration period_;
  BlobDisk& disk_;
  CorruptionHandler on_corruption_;
  Trigger read_trigger_;
  std::deque<Read> foreground_reads_;
  std::deque<Read> background_reads_;
  Duration idle_start_time_ = Duration::min();
  int running_read_count_ = 0;
  std::uint64_t corrupt_blob_count_ = 0;
  std::uint64_t completed_scrub_count_ = 0;
  // False while the scrub only finishes a pass that an earlier process began.
  bool has_begun_scrub_pass_ = false;
};

}  // namespace gridse::protocol
