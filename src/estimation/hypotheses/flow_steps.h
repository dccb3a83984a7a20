#pragma once

// The outages that would explain the steps of a feeder's readings (grid::Reading::step). Loads that stop by themselves
// give the same steps, so the error bars cover these outages, but no zone is suspect for them.

#include "estimation/hypotheses/weighing.h"

namespace gridse::estimation {

// Returns the vertices whose subtrees may have lost their supply in a step. `readings` are the feeder's.
std::vector<Index> list_stepped_subtrees(const FeederModel& model, const Weighing& weighing,
                                         std::span<const grid::Reading> readings, std::span<const ZoneSolution> zones);

}  // namespace gridse::estimation
