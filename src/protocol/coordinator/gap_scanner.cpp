#include "protocol/coordinator/gap_scanner.h"

namespace gridse::protocol {
namespace {

// Bounds the time for which one page blocks the event loop.
constexpr std::size_t kPageRecordCount = 256;
constexpr int kFailedReadLimit = 16;

}  // namespace

bool GapScanner::complete_gaps(CommitRecord& head) {
  const SnapshotId last_snapshot_id = get_last_unscanned_id(head);
  if (last_snapshot_id == 0) {
    return true;
  }
  if (!is_read_in_flight_) {
    if (next_snapshot_id_ < head.first_retained_snapshot_id()) {
      next_snapshot_id_ = head.first_retained_snapshot_id();
      last_published_record_.Clear();
    }
    if (next_snapshot_id_ > last_snapshot_id) {
      add_scanned_gaps(last_published_record_, head);
      return true;
    }
    if (std::exchange(attempted_head_id_, head.snapshot_id()) != head.snapshot_id()) {
      read_page(last_snapshot_id);
    }
  }
  return failed_read_count_ >= kFailedReadLimit;
}

void GapScanner::read_page(SnapshotId last_snapshot_id) {
  const auto scan_entries = [this, last_snapshot_id](std::optional<std::vector<CommitEntry>> entries) {
    is_read_in_flight_ = false;
    failed_read_count_ = entries ? 0 : failed_read_count_ + 1;
    if (!entries || entries->empty()) {
      return;
    }
    for (CommitEntry& entry : *entries) {
      next_snapshot_id_ = entry.record.snapshot_id() + 1;
      if (is_published(entry.record) && entry.record.snapshot_id() <= last_snapshot_id) {
        advance_expiry(cluster_, /*retention=*/std::nullopt, last_published_record_, entry.record);
        last_published_record_ = std::move(entry.record);
      }
    }
    if (next_snapshot_id_ <= last_snapshot_id) {
      read_page(last_snapshot_id);
    }
  };
  is_read_in_flight_ = true;
  log_.read_commits(next_snapshot_id_, kPageRecordCount, scan_entries);
}

}  // namespace gridse::protocol
