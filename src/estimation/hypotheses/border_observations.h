#pragma once

// What the rest of the network says about a feeder's borders, as observations of its table.

#include "estimation/hypotheses/weighing.h"

namespace gridse::estimation {

// Weighs the hypotheses of `table` with those observations. Like an anomaly, each of them may be removed.
Weighing weigh_with_borders(const FeederModel& model, HypothesisTable table, std::span<const ZoneSolution> zones,
                            const Correction& correction);

}  // namespace gridse::estimation
