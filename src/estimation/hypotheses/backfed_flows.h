#pragma once

// Beyond an open conductor, the loads between phases keep a small flow in its wires. The other phases of the same
// sensor tell what is small.

#include "estimation/level/problem.h"
#include "estimation/rows/circuit.h"

namespace gridse::estimation {

// Returns by index into plan.sensors the standard deviation of a backfeed in that channel's wire, or 0 if its reading
// is too large for one. The result is empty for a balanced plan.
std::vector<double> compute_backfeed_sigmas(const grid::ZonePlan& plan, const Circuit& circuit, const Problem& problem);

}  // namespace gridse::estimation
