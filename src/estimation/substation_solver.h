#pragma once

#include "estimation/border_factor.h"
#include "estimation/options.h"

namespace gridse::estimation {

// The substation coordinator's step: solves the buses between feeders from the factors that arrived, given in ascending
// feeder ID. Returns one correction per factor. A pure function of its arguments.
std::vector<Correction> solve_substation(std::span<const BorderFactor* const> factors,
                                         const EstimatorOptions& options = {});

}  // namespace gridse::estimation
