#pragma once

// The prior of the loads and generators of a feeder that have no measured or held reading:
//
//   power = mean + base * (feeder's factor + section's factor) + own error
//
// For a pseudo value, both mean and base are that value. Otherwise the base is the specified power, and the metered
// appliances of the feeder give the mean. The factors are complex, so they include a common error of the power factor.
//
// A factor that is no unknown adds sigma^2 |base| sum(|base|) to the variance of each of its rows. That is exact for
// the sum of the rows, and too large for their differences.

#include "estimation/rows/feeder_model.h"

namespace gridse::estimation {

// What the metered loads of a feeder, or its metered generators, say about the others. In fractions of the specified
// power.
struct LoadProfile {
  double level = 0;
  double spread = 0;       // the standard deviation of one appliance's P and Q
  double level_sigma = 0;  // that of the level of one section's appliances
  // False if the specified powers say nothing about the readings.
  bool is_usable = false;
};

// `ratios` has each reading divided by its specified power.
LoadProfile fit_load_profile(std::span<const Complex> ratios);

// If priors stand for a large share of the feeder's appliances, makes the factor of its loads, and that of its
// generators, an unknown of every zone. The variable and the row of each follow those of the circuit. `problems` are by
// zone, have their start point and have not been solved.
void add_load_factors(const FeederModel& model, std::span<Problem> problems);

}  // namespace gridse::estimation
