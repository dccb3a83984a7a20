#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

namespace gridse::ingest {

// The times and values of a point's last reports, by which a replayed one is recognized.
class RecentReports {
 public:
  // Returns the `known_time_ms` with which the report was first added.
  [[nodiscard]] std::optional<std::int64_t> find_known_time_ms(std::int64_t time_ms, int value) const {
    const auto entry = std::ranges::find(entries_, std::pair(time_ms, value), &Entry::report);
    return entry == entries_.end() ? std::nullopt : std::optional(entry->known_time_ms);
  }

  // `known_time_ms` is when the report arrived or was logged.
  void add_report(std::int64_t time_ms, int value, std::int64_t known_time_ms) {
    if (find_known_time_ms(time_ms, value)) return;
    if (entries_.size() == kCapacity) entries_.erase(entries_.begin());
    entries_.push_back({{time_ms, value}, known_time_ms});
  }

 private:
  struct Entry {
    std::pair<std::int64_t, int> report;
    std::int64_t known_time_ms = 0;
  };

  static constexpr std::size_t kCapacity = 32;

  std::vector<Entry> entries_;
};

}  // namespace gridse::ingest
