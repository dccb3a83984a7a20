#pragma once

// What the rest of the network says about a feeder's borders, as observations of its table.

#include "estimation/hypotheses/weighing.h"

namespace gridse::estimation {

// On the way up. Returns nothing if the feeder's own readings do not determine the voltages at its borders, or if an
// observation of those could change the result.
std::optional<Weighing> weigh_without_borders(const FeederModel& model, const HypothesisTable& table,
                                              const Selection& selection);

// On the way down: whether the borders agree with such a `weighing`, which then needs no second table.
bool is_confirmed_by_borders(const FeederModel& model, const Weighing& weighing, std::span<const ZoneSolution> zones,
                             const Correction& correction);

// Weighs the hypotheses of `table` with those observations. Like an anomaly, each of them may be removed.
Weighing weigh_with_borders(const FeederModel& model, const HypothesisTable& table, std::span<const ZoneSolution> zones,
                            const Correction& correction);

}  // namespace gridse::estimation
