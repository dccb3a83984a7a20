#include "coordinator/maintenance/gap_scanner.h"

namespace gridse::protocol {
namespace {

// Bounds the time for which one page blocks the event loop.
constexpr std::size_t kPageRecordCount = 256;

}  // namespace

void GapScanner::complete_gaps(CommitRecord& head) {
  const SnapshotId last_snapshot_id = get_last_unscanned_id(head);
  if (last_snapshot_id == 0 || is_read_in_flight_) {
    return;
  }
  if (next_snapshot_id_ < head.first_retained_snapshot_id()) {
    next_snapshot_id_ = head.first_retained_snapshot_id();
    last_published_record_.Clear();
  }
  if (next_snapshot_id_ > last_snapshot_id) {
    add_scanned_gaps(last_published_record_, head);
  } else if (std::exchange(attempted_head_id_, head.snapshot_id()) != head.snapshot_id()) {
    read_page(last_snapshot_id);
  }
}

void GapScanner::read_page(SnapshotId last_snapshot_id) {
  const auto scan_entries = [this, last_snapshot_id](std::optional<std::vector<CommitEntry>> entries) {
    is_read_in_flight_ = false;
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
