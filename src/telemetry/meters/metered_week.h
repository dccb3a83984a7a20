#pragma once

// The newest metered power of each load in each hour of the week, and the priors that follow from it.

#include <array>
#include <map>

#include "grid/network.h"
#include "records/calibration/load_priors.h"

namespace gridse::telemetry {

struct MeteredHour {
  std::int32_t day = 0;  // the local date, from 1970-01-01; 0 without data
  // The means over its intervals, in W and var, and the standard deviation of their active powers.
  float p = 0;
  float q = 0;  // NaN if unknown
  float deviation = 0;
};

using MeteredDay = std::map<Id, std::array<MeteredHour, protocol::kHoursPerDay>>;
using MeteredWeek = std::array<MeteredDay, protocol::kDaysPerWeek>;  // from Monday

// Keeps eight bits of the mantissa, which is 0.2%, so that the stored values compress to half.
float round_mantissa(double value);

// Returns them in the order of LoadProfiles.priors. A load has none for an hour of the day without data.
std::vector<std::vector<calibration::LoadEntry>> compute_load_priors(const MeteredWeek& week,
                                                                     const grid::Network& network);

}  // namespace gridse::telemetry
