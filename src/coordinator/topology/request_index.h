#pragma once

// The version of each request_id in the idempotency window. It is derived from the topology log alone, so it is exact
// for an append that compares the head that it has reached.
//
// A request is compared with the window that applied at its arrival, which starts earlier than that of the head. So the
// index keeps the previous window too.

#include <deque>
#include <unordered_map>

#include "records/topology_record.h"

namespace gridse::protocol {

class RequestIndex {
 public:
  // Restarts the index at `first_version`, unless it has that version or needs it next.
  void require_version(TopologyVersion first_version);
  // Returns the version that add_record needs next.
  [[nodiscard]] TopologyVersion get_next_version() const { return first_version_ + std::ssize(entries_); }
  // Ignores any version but the next.
  void add_record(const TopologyRecord& record, Duration monotonic_time);
  // Adds the versions up to `last_version` without their request IDs.
  void skip_versions(TopologyVersion last_version, Duration monotonic_time);
  // Keeps the window of every arrival that is not outdated at `head`.
  void discard_old_versions(const TopologyRecord& head);

  // Returns the newest version with the request's ID in the window of its arrival.
  [[nodiscard]] std::optional<TopologyVersion> find_version(const TopologyRequest& request) const;
  // Returns TopologyRecord.first_recognized_version for an append at `monotonic_time`. The index must have reached the
  // head. The cluster time can jump, so the age of a version counts from its add_record, which is a lower bound.
  [[nodiscard]] TopologyVersion compute_window_start(Duration monotonic_time) const;

 private:
  struct Entry {
    Duration indexed_time{};
    TopologyVersion first_recognized_version = 0;
    std::string request_id;
  };

  // Consecutive versions from `first_version_` on.
  std::deque<Entry> entries_;
  TopologyVersion first_version_ = 0;
  std::unordered_map<std::string, TopologyVersion> versions_;
};

}  // namespace gridse::protocol
