#pragma once

// Finds the acknowledged estimates that cannot be read. A store knows only the blobs that some store still has, so the
// loss of all copies shows only from the commit log (journal/unreadable-estimates.md).
//
// A pass checks every retained estimate: first at the largest stride that is a power of two, then at half of that, and
// so on, so that a long range is found early. A bisection then finds its ends.

#include "coordinator/coordinator_context.h"

namespace gridse::protocol {

class EstimateScrubber {
 public:
  explicit EstimateScrubber(CoordinatorContext& context) : context_(context) {}

  // Call periodically. Starts a pass if enough stores may have lost data, and the next check if one is due.
  void advance_scrubber();
  // Checks the estimate of one of `blobs` next.
  void record_unavailable_blobs(const UnavailableBlobs& blobs);
  void fill_report(NodeReport& report) const;

 private:
  // The outcomes from `first_id` to `last_id`, of which it has checked those of larger strides.
  struct Pass {
    SnapshotId first_id = 0;
    SnapshotId last_id = 0;
    // Both in periods. The offset counts back from `last_id`.
    std::int64_t stride = 0;
    std::int64_t offset = 0;
    int check_count = 0;
  };
  using ResultCallback = std::function<void(bool is_readable)>;

  // Returns whether a store may have lost data since the last call, and enough others since all had their copies.
  bool detect_store_changes();
  [[nodiscard]] bool is_connected() const;
  [[nodiscard]] SnapshotId get_first_retained_id() const;
  [[nodiscard]] std::vector<SnapshotRange> list_unreadable_ranges() const;

  void start_pass();
  void start_next_check();
  [[nodiscard]] std::optional<SnapshotId> find_unchecked_boundary() const;
  SnapshotId advance_pass();
  void check_snapshot(SnapshotId snapshot_id, Duration timeout);
  void check_publication(const Publication& publication, Duration timeout, const ResultCallback& callback);
  void record_result(SnapshotId snapshot_id, bool is_readable);

  CoordinatorContext& context_;
  // By store: the values that change when it may have lost blobs. Empty while it does not answer.
  std::map<std::string, std::vector<std::uint64_t>> store_fingerprints_;
  std::set<std::string> changed_stores_;
  bool is_pass_due_ = false;
  std::optional<Pass> pass_;
  std::set<SnapshotId> urgent_ids_;
  // Whether the outcome is readable, for the first and the last checked snapshot of each run of equal results.
  std::map<SnapshotId, bool> results_;
  bool is_checking_ = false;
  Duration recheck_time_{0};
};

}  // namespace gridse::protocol
