#pragma once

// A week in which a load was idle, or nearly so, does not show the power at which it runs.

#include "telemetry/meters/metered_week.h"

namespace gridse::telemetry {

// Returns for each ID of `week` the standard deviation, in W, that its priors need in order to cover a restart. It is 0
// for a load that has reached the usual share of its specified power on most days.
std::map<Id, double> compute_idle_sigmas(const MeteredWeek& week, const grid::Network& network);

}  // namespace gridse::telemetry
