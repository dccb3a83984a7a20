#pragma once

// Start points depend only on the current snapshot, and use medians so that a minority of bad readings cannot move
// them.

#include "estimation/level/problem.h"

namespace gridse::estimation {

// Sets a coordinator's voltages by joining its children's start points, each scaled and rotated onto a
// neighbor.
void join_child_voltages(Problem& problem);

// Returns the children's own voltages if each bus is in a part with magnitude and angle readings, else nothing.
std::vector<Complex> collect_measured_voltages(const Problem& problem);

// Scales and rotates each fragment as a whole to its voltage readings.
void fit_voltages_to_readings(Problem& problem);

}  // namespace gridse::estimation
