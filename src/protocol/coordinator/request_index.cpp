#include "protocol/coordinator/request_index.h"

#include <algorithm>

namespace gridse::protocol {

void RequestIndex::add_record(const TopologyRecord& record) {
  entries_.push_back({record.version(), record.recorded_time_ms(), record.request_id()});
  versions_[record.request_id()] = record.version();
  for (; entries_.front().version < get_first_recognized_version(record); entries_.pop_front()) {
    // A later version may have used the expired request_id again.
    if (find_version(entries_.front().request_id) == entries_.front().version) {
      versions_.erase(entries_.front().request_id);
    }
  }
}

std::optional<TopologyVersion> RequestIndex::find_version(const std::string& request_id) const {
  const auto entry = versions_.find(request_id);
  return entry == versions_.end() ? std::nullopt : std::optional(entry->second);
}

TopologyVersion RequestIndex::compute_window_start(std::int64_t time_ms) const {
  const auto is_recognized = [&](const Entry& entry) {
    return entry.version > entries_.back().version - kIdempotencyVersionCount ||
           entry.recorded_time_ms >= time_ms - kIdempotencyWindow.count();
  };
  return std::ranges::find_if(entries_, is_recognized)->version;
}

}  // namespace gridse::protocol
