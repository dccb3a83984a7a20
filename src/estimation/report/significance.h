#pragma once

#include "estimation/error_model/constants.h"
#include "estimation/linear/complex_math.h"
#include "grid/reading.h"

namespace gridse::estimation {

// Whether the sensor of `reading` could tell the active power `power` from zero.
inline bool is_visible(double power, const grid::Reading& reading) {
  return square(power / kVisibleSigmaCount) > reading.variance[0];
}

// Whether a wrong switch state is more likely than `count` faulty sensors where `expected_count` are usual.
inline bool exceeds_chance(int count, double expected_count) {
  double probability = 1;
  for (int factor = count; factor > 0; --factor) probability *= expected_count / factor;
  return probability < kSwitchFaultProbability;
}

}  // namespace gridse::estimation
