#pragma once

// The exposure of a voltage or loading bounds the error that can result from what has no measured reading. It depends
// on the plan and on which sensors delivered, but not on their values. So, unlike a standard deviation, it does not
// grow with the load, and unlike a zone's pseudo_share, it does not grow with the loss of an unrelated reading.

#include <limits>
#include <unordered_map>

#include "protocol/reader/estimate.h"

namespace gridse::alarms {

// Of a value that depends on a loop, on another feeder, or on an appliance without a specified power.
inline constexpr double kUnboundedExposure = std::numeric_limits<double>::infinity();

struct Exposure {
  // In pu or as a loading.
  double value = kUnboundedExposure;
  // A nonzero hash of the feeder's spanning tree and specified powers, or 0 if unknown. Switching changes `value`
  // without any loss of readings.
  std::uint32_t topology_hash = 0;
};

// Returns the exposures by node or branch ID. It omits the feeders without `inputs`.
std::unordered_map<Id, Exposure> compute_exposures(const protocol::Estimate& estimate);

// A logarithmic code of one byte. It rounds up, by at most 9%.
std::uint8_t encode_exposure(double exposure);
double decode_exposure(std::uint8_t code);

}  // namespace gridse::alarms
