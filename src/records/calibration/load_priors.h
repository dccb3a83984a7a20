#pragma once

// The stored priors of one hour of the load profiles (docs/load-profiles.md), and which hour applies.

#include "records/calibration/proposals.h"

namespace gridse::protocol {

inline constexpr int kHoursPerDay = 24;
inline constexpr int kDaysPerWeek = 7;
inline constexpr int kDayKindCount = 3;  // Monday to Friday, Saturday, and Sunday

// `day` counts from 1970-01-01. Returns 0 for a Monday.
constexpr int get_weekday(std::int64_t day) { return static_cast<int>((day + 3) % kDaysPerWeek); }
constexpr int get_day_kind(int weekday) { return std::max(weekday - 4, 0); }

// Returns the element of LoadProfiles.priors for a Unix time.
const BlobReference& select_load_priors(const LoadProfiles& profiles, std::int64_t time_ms);

std::string encode_load_priors(std::span<const calibration::LoadEntry> entries);
// Returns them as a proposal that replaces no entry of a calibration.
Proposals decode_load_priors(std::string_view content);

}  // namespace gridse::protocol
