#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace gridse::ingest {

// The times and values of a point's last reports, by which a replayed one is recognized.
class RecentReports {
 public:
  [[nodiscard]] bool contains(std::int64_t time_ms, int value) const {
    return std::ranges::count(reports_, std::pair(time_ms, value)) > 0;
  }

  void add_report(std::int64_t time_ms, int value) {
    if (contains(time_ms, value)) return;
    if (reports_.size() == kCapacity) reports_.erase(reports_.begin());
    reports_.emplace_back(time_ms, value);
  }

 private:
  static constexpr std::size_t kCapacity = 32;

  std::vector<std::pair<std::int64_t, int>> reports_;
};

}  // namespace gridse::ingest
