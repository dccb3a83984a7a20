#include "coordinator/topology/request_index.h"

#include "cluster/schema/messages.pb.h"

namespace gridse::protocol {

void RequestIndex::require_version(TopologyVersion first_version) {
  if (first_version < first_version_ || first_version > get_next_version()) {
    *this = {};
    first_version_ = first_version;
  }
}

void RequestIndex::add_record(const TopologyRecord& record, Duration monotonic_time) {
  if (record.version() == get_next_version()) {
    entries_.push_back({monotonic_time, get_first_recognized_version(record), record.request_id()});
    versions_[record.request_id()] = record.version();
  }
}

void RequestIndex::skip_versions(TopologyVersion last_version, Duration monotonic_time) {
  TopologyRecord record;
  record.set_first_recognized_version(first_version_);
  while (get_next_version() <= last_version) {
    record.set_version(get_next_version());
    add_record(record, monotonic_time);
  }
}

void RequestIndex::discard_old_versions(const TopologyRecord& head) {
  const TopologyVersion oldest_arrival = get_first_recognized_version(head) - 1;
  if (oldest_arrival < first_version_ || oldest_arrival >= get_next_version()) {
    return;
  }
  for (const TopologyVersion end_version = entries_[oldest_arrival - first_version_].first_recognized_version;
       first_version_ < end_version; ++first_version_) {
    // A later version may have used the expired request_id again.
    if (const auto entry = versions_.find(entries_.front().request_id); entry->second == first_version_) {
      versions_.erase(entry);
    }
    entries_.pop_front();
  }
}

std::optional<TopologyVersion> RequestIndex::find_version(const TopologyRequest& request) const {
  const auto entry = versions_.find(request.request_id());
  return entry == versions_.end() || entry->second < request.arrival().first_recognized_version()
             ? std::nullopt
             : std::optional(entry->second);
}

TopologyVersion RequestIndex::compute_window_start(Duration monotonic_time) const {
  TopologyVersion version = entries_.back().first_recognized_version;
  while (version < get_next_version() - kIdempotencyVersionCount &&
         entries_.at(version - first_version_).indexed_time < monotonic_time - kIdempotencyWindow) {
    ++version;
  }
  return version;
}

}  // namespace gridse::protocol
