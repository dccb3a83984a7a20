#pragma once

// The drift that a feeder's held voltages share. Each row gets the sum of its covariances with all of them as a further
// variance, which is exact for the sum of the rows. So they cannot outvote the measured readings by their number.
//
// Calm snapshots say nothing about the next one. So only the measured readings of the same snapshot narrow that drift.

#include "estimation/rows/feeder_model.h"

namespace gridse::estimation {

// Adds the variances of a change of the injections and of the supply voltage. `problems` are by zone, have their start
// point and have not been solved.
void add_held_voltage_drift(const FeederModel& model, std::span<const grid::Reading> readings,
                            std::span<Problem> problems);

}  // namespace gridse::estimation
