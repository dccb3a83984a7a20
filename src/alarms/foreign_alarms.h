#pragma once

// The alarms of the other areas. Switching and model activations move feeders and elements between areas, while
// an alarm stays with the area that raised it. So an area must leave their violations to that alarm.
//
// The other area's evaluation may lag. Its open alarm cannot have cleared during a violation that has lasted since that
// area's next snapshot. It may have cleared before any later one, which therefore begins a delay of its own.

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

  // An own alarm in the snapshot that is being evaluated.
  struct Claim {
    Rank rank;
    std::int64_t snapshot_id = 0;
    // Since which the violation has lasted; 0 if that is unknown.
    std::int64_t start_snapshot_id = 0;
  };

  // A cleared alarm has no elements. It counts for its feeder, in the snapshots before it cleared.
  // `next_snapshot_id` is the first that `area` has not evaluated.
  void add_alarm(const Alarm& alarm, std::int64_t area, std::int64_t next_snapshot_id = INT64_MAX) {
    const Entry entry{{!alarm.has_id(), alarm.first_snapshot_id(), area},
                      alarm.has_cleared_snapshot_id() ? alarm.cleared_snapshot_id() : INT64_MAX,
                      next_snapshot_id};
    feeders_.at(alarm.kind()).emplace(alarm.feeder_id(), entry);
    for (const Id element_id : alarm.element_ids()) {
      elements_.at(alarm.kind()).emplace(element_id, entry);
    }
  }

  // Whether an alarm that is active, or has a lower rank than `own`, has that feeder or element.
  [[nodiscard]] bool has_feeder(Kind kind, Id feeder_id, const Claim& own) const {
    return has_precedence(feeders_.at(kind), feeder_id, own);
  }
  [[nodiscard]] bool has_element(Kind kind, Id element_id, const Claim& own) const {
    return has_precedence(elements_.at(kind), element_id, own);
  }
  // Whether an active alarm has the feeder or an element of `alarm`.
  [[nodiscard]] bool has_active_overlap(const Alarm& alarm) const {
    return has_feeder(alarm.kind(), alarm.feeder_id(), {}) ||
           std::ranges::any_of(alarm.element_ids(), [&](Id id) { return has_element(alarm.kind(), id, {}); });
  }

 private:
  struct Entry {
    Rank rank;
    std::int64_t cleared_snapshot_id = 0;
    std::int64_t next_snapshot_id = 0;
  };
  using Entries = std::unordered_multimap<Id, Entry>;

  static bool has_precedence(const Entries& entries, Id id, const Claim& own) {
    const auto [first, last] = entries.equal_range(id);
    return std::any_of(first, last, [&](const auto& match) {
      const Entry& entry = match.second;
      return own.snapshot_id < entry.cleared_snapshot_id && own.start_snapshot_id <= entry.next_snapshot_id &&
             (!entry.rank.is_pending || entry.rank < own.rank);
    });
  }

  // By kind.
  std::array<Entries, Kind_ARRAYSIZE> feeders_;
  std::array<Entries, Kind_ARRAYSIZE> elements_;
};

}  // namespace gridse::alarms
