#pragma once

// Pseudo injections are assumptions, so they must not get a flow reading rejected that shows a higher loading. The zone
// of an injection may not hold that reading, so they are compared along the feeder's tree, before any sweep.

#include "estimation/error_model/learning.h"
#include "estimation/rows/feeder_model.h"

namespace gridse::estimation {

// Adds the squared error of each such reading to the variances of the pseudo injections beyond it. `problems` are by
// zone and have not been solved. Returns what those errors say about the tolerances.
Evidence widen_pseudo_injections(const FeederModel& model, std::span<const grid::Reading> readings,
                                 std::span<Problem> problems);

}  // namespace gridse::estimation
