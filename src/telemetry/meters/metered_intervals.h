#pragma once

// The intervals of a meter file, and their merge into the stored days.

#include <unordered_map>

#include "telemetry/meters/metered_week.h"

namespace gridse::telemetry {

inline constexpr int kMinutesPerHour = 60;
// Each local hour has two sets of minutes, because the end of daylight saving repeats it.
inline constexpr int kSlotsPerHour = 2 * kMinutesPerHour;

// The part of a row's interval that lies in one local hour.
struct MeteredInterval {
  std::uint16_t first_slot = 0;  // of its day
  std::uint16_t minutes = 0;
  // In W and var.
  float p = 0;
  float q = 0;  // NaN if unknown

  [[nodiscard]] int get_hour() const { return first_slot / kSlotsPerHour; }
  [[nodiscard]] bool has_equal_powers(const MeteredInterval& other) const {
    return p == other.p && (q == other.q || (std::isnan(q) && std::isnan(other.q)));
  }
};

// Those of one load on one day of the week. Each hour has those of its newest date.
struct LoadIntervals {
  std::array<std::int32_t, protocol::kHoursPerDay> days{};  // as MeteredHour::day
  std::vector<MeteredInterval> intervals;                   // ascending and disjoint

  // `day` is the date of `interval`. Returns nullptr if it overlaps none.
  [[nodiscard]] const MeteredInterval* find_overlap(std::int32_t day, const MeteredInterval& interval) const;
  // `interval` must overlap none.
  void add_interval(std::int32_t day, const MeteredInterval& interval);
};

using IntervalDay = std::unordered_map<Id, LoadIntervals>;
using IntervalWeek = std::array<IntervalDay, protocol::kDaysPerWeek>;  // from Monday

// The contents of a MeteredDay and of its MeteredIntervals. Each is empty if it was never stored.
struct StoredDay {
  std::string hours;
  std::string intervals;
};

// Returns `day` with `update`, and with only the ascending `load_ids`. A newer date replaces a whole hour, and the same
// date only the minutes that `update` covers.
StoredDay merge_intervals(const IntervalDay& update, StoredDay day, std::span<const Id> load_ids);

MeteredDay decode_metered_day(std::string_view content);

}  // namespace gridse::telemetry
