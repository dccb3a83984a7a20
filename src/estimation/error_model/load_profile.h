#pragma once

// What the metered loads of a feeder, or its metered generators, say about the others in the same snapshot.

#include <span>

#include "grid/types.h"

namespace gridse::estimation {

// In fractions of the specified power.
struct LoadProfile {
  double level = 0;
  double spread = 0;       // the standard deviation of one appliance's P and Q
  double level_sigma = 0;  // that of the level of one section's appliances
  // False if the specified powers say nothing about the readings.
  bool is_usable = false;
};

// `ratios` has each reading divided by its specified power.
LoadProfile fit_load_profile(std::span<const Complex> ratios);

}  // namespace gridse::estimation
