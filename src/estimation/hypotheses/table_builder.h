#pragma once

// Linearizes the rows of a feeder's zones on its tree, and lists a hypothesis for each way in which they can be wrong.

#include "estimation/hypotheses/table.h"

namespace gridse::estimation {

// `problems` are by zone, after their sweeps, and null for a zone that is left out.
HypothesisTable build_table(const FeederModel& model, std::span<const Problem* const> problems,
                            std::span<const grid::Reading> readings, const grid::Tolerances& tolerances);

}  // namespace gridse::estimation
