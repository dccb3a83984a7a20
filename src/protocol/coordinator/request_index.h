#pragma once

// The version of each request_id in the idempotency window. It is derived from the topology log alone, so it is exact
// for an append that compares the head that it has reached.

#include <deque>
#include <unordered_map>

#include "protocol/topology_record.h"

namespace gridse::protocol {

class RequestIndex {
 public:
  // Returns the version that add_record needs next in order to reach `head`. It exceeds the head's once it has.
  [[nodiscard]] TopologyVersion get_next_version(const TopologyRecord& head) const {
    return std::max(entries_.empty() ? 0 : entries_.back().version + 1, get_first_recognized_version(head));
  }
  void add_record(const TopologyRecord& record);

  [[nodiscard]] std::optional<TopologyVersion> find_version(const std::string& request_id) const;
  // Returns TopologyRecord.first_recognized_version for an append at `time_ms`. The index must not be empty.
  [[nodiscard]] TopologyVersion compute_window_start(std::int64_t time_ms) const;

 private:
  struct Entry {
    TopologyVersion version = 0;
    std::int64_t recorded_time_ms = 0;
    std::string request_id;
  };

  // Consecutive versions.
  std::deque<Entry> entries_;
  std::unordered_map<std::string, TopologyVersion> versions_;
};

}  // namespace gridse::protocol
