#pragma once

#include <span>

#include "estimation/linear/complex_math.h"

namespace gridse::estimation {

// A switch operates all wires of its branch at the prior odds of one. Each wire has a tree of its own, so their
// likelihood ratios multiply. `wire_log_odds` has the posterior of that operation in each wire alone, with `log_prior`.
// They receive equal shares of the odds of the ganged operation, whose logarithm is returned.
inline double add_ganged_odds(std::span<double* const> wire_log_odds, double log_prior) {
  double log_share = log_prior - compute_logarithm(static_cast<double>(wire_log_odds.size()));
  for (const double* log_odds : wire_log_odds) log_share += *log_odds - log_prior;
  for (double* log_odds : wire_log_odds) *log_odds = add_logarithms(*log_odds, log_share);
  return log_share;
}

}  // namespace gridse::estimation
