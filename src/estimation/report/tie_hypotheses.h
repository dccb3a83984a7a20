#pragma once

#include "estimation/report/zone_report.h"
#include "estimation/rows/feeder_tree.h"

namespace gridse::estimation {

// Returns the highest posterior odds, against independent sensor faults, that an unreported power leaves the feeder at
// a tie, or that a tie supplies one of its subtrees. Either moves many readings together, each perhaps by little.
double compute_wrong_tie_odds(const FeederTree& tree, std::span<const ZoneSolution> zones);

}  // namespace gridse::estimation
