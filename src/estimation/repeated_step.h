#pragma once

#include "estimation/feeder_step.h"

namespace gridse::estimation {

// For offline convergence: runs the zones' and the feeder's ways up again, linearized at the corrected voltages and
// with the same rejections. A long correction is shortened. One that is only noise in barely determined buses is not
// applied.
FeederPass repeat_feeder_step(const FeederPass& pass, const Correction& correction);

}  // namespace gridse::estimation
