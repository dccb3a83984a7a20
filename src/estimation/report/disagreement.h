#pragma once

#include "estimation/border_factor.h"

namespace gridse::estimation {

// Returns the chi-square of the difference between a factor and what the rest of the network says about its columns,
// given the solution that includes it.
double compute_disagreement(MatrixView<const double> factor_rows, const LinearSolution& solution);

}  // namespace gridse::estimation
