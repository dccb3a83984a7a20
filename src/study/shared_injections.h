#pragma once

// A balanced estimate stores only the total injection of a bus. Its appliances without a reading divide that by their
// priors, as in the estimator.

#include "study/base_case.h"

namespace gridse::study {

// Sets PowerPrior::sharing, and in a balanced circuit the currents of those appliances. Requires the estimated state.
void divide_shared_injections(std::span<const EstimatedZone> zones, const grid::ElementIndex& index, BaseCase& base);

}  // namespace gridse::study
