#pragma once

#include <vector>

#include "grid/types.h"

namespace gridse::estimation {

// Must increase in each release whose estimates can differ in any bit from the previous release's.
inline constexpr std::uint32_t kEstimatorVersion = 5;

struct EstimatorOptions {
  // When false, the estimate is plain weighted least squares: no tolerances, no faults and no priors.
  bool reject_bad_data = true;
  // NetworkEstimator leaves these feeders and zones out, as a cluster does those that miss the deadline.
  std::vector<Id> stale_feeder_ids;
  std::vector<Id> stale_zone_ids;
  // Fills FeederResult::row_weights. The corrections must come from the same process, without encoding.
  bool report_weights = false;
  // A pseudo voltage or flow keeps its weight against any reading. The calibration fixes values that way.
  bool trust_pseudo_values = false;
  // When false, the error bars omit the fault of a voltage reading that nothing contradicts. Alarms need that, since
  // one voltmeter may show a recovery. The factors must stay in the same process, without encoding.
  bool cover_voltage_faults = true;
};

}  // namespace gridse::estimation
