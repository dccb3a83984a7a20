#pragma once

#include "calibration/history.h"

namespace gridse::calibration {

// Fits a calibration to history.past. The uncalibrated ones of `tolerances` are its prior.
Proposal fit_calibration(const Layout& layout, const History& history, const grid::Tolerances& tolerances);

// Returns `tolerances` with at least the starting fault probabilities, unless they are 0. The learned ones omit the
// faults that a calibration has corrected.
grid::Tolerances restore_fault_probabilities(grid::Tolerances tolerances);

// Gives calibrated branches the tolerances of uncalibrated ones.
grid::Tolerances restore_model_tolerances(grid::Tolerances tolerances);

}  // namespace gridse::calibration
