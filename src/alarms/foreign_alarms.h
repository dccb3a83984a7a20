#pragma once

// The open alarms of the other areas. Switching and model activations move feeders and elements between areas, while
// an alarm stays with the area that raised it. So an area must leave their violations to that alarm.

#include <algorithm>
#include <array>
#include <map>
#include <unordered_map>

#include "alarms/alarms.pb.h"
#include "grid/types.h"

namespace gridse::alarms {

class ForeignAlarms {
 public:
  // Two areas may begin a delay for the same violation. The alarm with the lower rank continues.
  struct Rank {
    bool is_pending = false;
    std::int64_t first_snapshot_id = 0;
    std::int64_t area = 0;

    auto operator<=>(const Rank&) const = default;
  };

  void add_alarm(const Alarm& alarm, std::int64_t area) {
    const Rank rank{!alarm.has_id(), alarm.first_snapshot_id(), area};
    add_rank(feeders_.at(alarm.kind()), alarm.feeder_id(), rank);
    for (const Id element_id : alarm.element_ids()) {
      add_rank(elements_.at(alarm.kind()), element_id, rank);
    }
    is_empty_ = false;
  }

  [[nodiscard]] bool is_empty() const { return is_empty_; }
  // Whether an alarm that is active, or has a lower rank than `own`, has that feeder or element.
  [[nodiscard]] bool has_feeder(Kind kind, Id feeder_id, const Rank& own) const {
    return has_precedence(feeders_.at(kind), feeder_id, own);
  }
  [[nodiscard]] bool has_element(Kind kind, Id element_id, const Rank& own) const {
    return has_precedence(elements_.at(kind), element_id, own);
  }
  // Whether an active alarm has the feeder or an element of `alarm`.
  [[nodiscard]] bool has_active_overlap(const Alarm& alarm) const {
    return has_feeder(alarm.kind(), alarm.feeder_id(), {}) ||
           std::ranges::any_of(alarm.element_ids(), [&](Id id) { return has_element(alarm.kind(), id, {}); });
  }

 private:
  using Ranks = std::unordered_map<Id, Rank>;

  static void add_rank(Ranks& ranks, Id id, const Rank& rank) {
    Rank& lowest = ranks.try_emplace(id, rank).first->second;
    lowest = std::min(lowest, rank);
  }
  static bool has_precedence(const Ranks& ranks, Id id, const Rank& own) {
    const auto entry = ranks.find(id);
    return entry != ranks.end() && (!entry->second.is_pending || entry->second < own);
  }

  // By kind.
  std::array<Ranks, Kind_ARRAYSIZE> feeders_;
  std::array<Ranks, Kind_ARRAYSIZE> elements_;
  bool is_empty_ = true;
};

}  // namespace gridse::alarms
