#pragma once

#include "calibration/fit_state.h"

namespace gridse::calibration {

// Sets fit.meter_variance, and adds it to the readings of fit.snapshot.
void add_meter_variances(FitState& fit);

// Gives each sensor its correction and its finding, from fit.estimate.
void fit_sensors(FitState& fit);

}  // namespace gridse::calibration
