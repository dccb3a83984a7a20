#pragma once

#include "estimation/report/zone_report.h"
#include "estimation/rows/feeder_tree.h"

namespace gridse::estimation {

// Returns why the error bars of a feeder cannot be trusted: a contradiction that no fault of the error model has
// absorbed. A wrong flow moves the voltages of the whole feeder, wherever the evidence for it is.
std::optional<Suspicion> diagnose_feeder(const FeederTree& tree, std::span<const ZoneSolution> zones,
                                         const grid::Tolerances& tolerances);

// Returns the switch whose wrong state best explains the contradiction, if the readings single one out. `chi_squares`
// has, for each vertex, how much of the feeder's cost an unknown injection there would remove.
std::optional<Id> find_wrong_switch(const FeederTree& tree, std::span<const ZoneSolution> zones,
                                    std::span<const double> chi_squares);

}  // namespace gridse::estimation
