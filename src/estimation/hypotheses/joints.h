#pragma once

// A line has hypotheses for several sizes of a bad joint, and those are most anomalies of a table. No size is more
// likely than the best-fitting one, whose log likelihood ratio is half the chi-square of a free size. So one projection
// per line rules out nearly all, and only the others are created.

#include "estimation/hypotheses/table.h"

namespace gridse::estimation {

// Returns the joints of each line at which one, or the same one in all wires, may have a gain above `min_gain` beside
// `fit`. Those of the wires of one line follow each other.
ScratchVector<Anomaly> list_supported_joints(const HypothesisTable& table, const Fit& fit, double min_gain);

}  // namespace gridse::estimation
