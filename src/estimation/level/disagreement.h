#pragma once

#include "estimation/border_factor.h"

namespace gridse::estimation {

// A test that makes a zone suspect fails with the probability of a normal deviate above this, 3e-6, on clean data.
inline constexpr double kSuspectSigmaCount = 4.5;

// Keeps a published statistic finite.
inline double limit_statistic(double value) { return std::fmax(std::fmin(value, 1e30), 0); }

// A statistic with a chi-square distribution if all readings and the model are right.
struct ChiSquare {
  double value = 0;
  double degrees_of_freedom = 0;

  // Whether the value is less likely than a normal deviate above `sigma_count` (Wilson-Hilferty approximation).
  [[nodiscard]] bool exceeds(double sigma_count) const;
};

// How far a factor is from what the rest of the network says about its buses, given the solution that includes it.
ChiSquare compute_disagreement(MatrixView<const double> factor_rows, const LinearSolution& solution);

}  // namespace gridse::estimation
