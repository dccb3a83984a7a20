#pragma once

// Residuals alone often cannot say which reading is wrong: a feeder's head meter and each of its loads explain a power
// mismatch equally well. What separates them is how likely each one's implied error is. A meter that is wrong has a
// reversed sign, a wrong ratio, reads zero, or has an error of the order of its value; a 5 kW load does not hide 2 MW.

#include <numbers>

#include "estimation/level/posterior.h"

namespace gridse::estimation {

// Ratios of the true value to the reading under common wiring and scaling faults.
inline constexpr std::array<double, 5> kFaultRatios{-1, std::numbers::sqrt3, std::numbers::inv_sqrt3, 1e-3, 1e3};

// An injection's error that moves no voltage by this much, in pu, is harmless whatever its cause.
inline constexpr double kHarmlessVoltageChange = 0.003;

// Whether an injection's error is harmful, and larger than any fault of its sensor would make it.
bool is_unexplained_error(const Measurement& item, Complex error);

// Whether the rejections of `problem` point to a wrong switch state that also affects other feeders.
bool has_model_error(const Problem& problem);

struct FaultAssessment {
  // The logarithm of the likelihood ratio of "this measurement is wrong" to "none is", up to a common constant.
  double score = 0;
  FaultCause cause = FaultCause::kSensor;
};

// All variances are multiplied by `variance_scale`, which accounts for linearization error under very large errors.
FaultAssessment assess_fault(const Measurement& item, std::span<const Contribution> contributions,
                             const ResidualStatistics& statistics, double variance_scale);

}  // namespace gridse::estimation
