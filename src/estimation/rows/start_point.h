#pragma once

#include "estimation/rows/feeder_model.h"

namespace gridse::estimation {

// A zone cannot see the power that flows through it, which its linearization and its impedance tolerances depend on. So
// one power flow sweep over the feeder's tree gives each zone's problem its values, and the priors of its boundary
// rows.
void set_start_point(const FeederModel& model, std::span<Problem> problems);

}  // namespace gridse::estimation
