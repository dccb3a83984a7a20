#pragma once

// The variance of an injection reading includes the prior probability of a fault times its squared distance from the
// prior. That term grows with an overload, which would therefore never be significant if only one meter showed it.

#include "estimation/report/alternatives.h"

namespace gridse::estimation {

// Whether the reading of the injection `row` is above its prior or its capacity.
bool is_high_reading(const Row& row);

// Whether `row` is the injection of a meter that neither the calibration nor its specified power discredits.
bool can_show_overload(const RowSource& source, const Row& row);

// Returns what the other rows have added to the prior fault probability of `row`.
inline double compute_added_probability(const Row& row, double fault_probability) {
  return std::max(fault_probability - (row.prior_odds / (1 + row.prior_odds)), 0.0);
}

// Limits the standard deviation of each radial branch's current above kHighLoading to that of the sum of the injections
// beyond it, without the largest such term. The prior probability in the other terms is at most `fault_rate`. The
// standard deviations of the voltages stay unchanged.
void limit_current_sigmas(const FeederTree& tree, const Alternatives& alternatives, double fault_rate,
                          std::span<ZoneSolution> zones);

}  // namespace gridse::estimation
