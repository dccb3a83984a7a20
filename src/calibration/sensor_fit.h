#pragma once

#include "calibration/fit_state.h"

namespace gridse::calibration {

// Sets fit.meter_variance, and adds it to the readings of fit.snapshot.
void add_meter_variances(FitState& fit);

// Independent faults do not agree. So if fit.estimate rejects voltages of one section for the same error, that error is
// real. This makes them pseudo readings, which are never faulty, and repeats the estimate if the model can explain
// them.
void trust_agreeing_voltages(FitState& fit);

// Gives each sensor its correction and its finding, from fit.estimate.
void fit_sensors(FitState& fit);

}  // namespace gridse::calibration
