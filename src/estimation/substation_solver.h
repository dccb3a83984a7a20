#pragma once

#include <stop_token>

#include "estimation/border_factor.h"

namespace gridse::estimation {

// The substation coordinator's step: solves the borders between feeders from the factors that arrived, given in
// ascending feeder ID. Returns one correction per factor, or none once `stop` is requested. A pure function of the
// factors.
std::vector<Correction> solve_substation(std::span<const BorderFactor* const> factors,
                                         const std::stop_token& stop = {});

}  // namespace gridse::estimation
