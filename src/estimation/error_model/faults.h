#pragma once

// A row is good, or with its prior odds faulty. Each sweep compares it with what all other rows predict, and from that
// computes the probability of a fault and the row's new variance. Nothing else reacts to bad data.

#include "estimation/error_model/fault_test.h"
#include "estimation/level/posterior.h"

namespace gridse::estimation {

using Prediction = BasicPrediction<Matrix2>;

inline Prediction predict_row(const RowStatistics& statistics, const Matrix2& weight) {
  return remove_leverage(statistics, statistics.covariance * weight);
}

// Returns the row's value minus the predicted one, and the covariance of that if the row is good.
Prediction add_row_error(const Problem& problem, const Row& row, const Prediction& prediction);

// Returns the chi-square of the row's error under the hypothesis that it is good.
double compute_chi_square(const Row& row, const Prediction& prediction);

double compute_fault_odds(const Problem& problem, const Row& row, const Prediction& prediction);

Vector2 compute_injection_variance(const Row& row, double fault_probability);

// A faulty voltmeter can read normal during a sag. The error bars cover so many standard deviations of its prediction.
inline constexpr double kHiddenSagScale = 2;
inline constexpr double kHiddenSagSigmaLimit = 0.9 * kSigmaLimit;

// Returns the standard deviation of a magnitude whose fragment has one voltage reading. That alone withholds no
// magnitude.
inline double cover_hidden_sag(double sigma) {
  return std::max(sigma, std::min(kHiddenSagScale * sigma, kHiddenSagSigmaLimit));
}

// The inverse, for overloads. A sag would only raise their currents.
inline double get_sigma_without_sag(const VariableSolution& voltage) {
  const bool is_scaled = voltage.fragment.voltage_reading_count == 1 && voltage.magnitude_sigma < kHiddenSagSigmaLimit;
  return is_scaled ? voltage.magnitude_sigma / kHiddenSagScale : voltage.magnitude_sigma;
}

// A voltage reading that is used may be faulty if no other confirms it, however improbable that is. Returns the
// variance with which the error bars cover its error in that case. It is `error` from a prediction with
// `signed_variance`, which rounding can make negative.
double compute_covering_variance(const Row& row, double error, double signed_variance, bool is_only_reading = false);

// Before the row's last elimination: gives it at least `covering_variance`, and the mean with which the estimate stays
// the same.
void widen_voltage(Row& row, double covering_variance);

// Gives a row the state that it has before any test. An observation is `start_residual` from the start point.
void reset_row(Row& row, Vector2 start_residual = Vector2{});

// Tests every row that can be faulty. Returns whether a row has changed so much that the others' tests are void.
bool reweight_rows(Problem& problem, const Posterior& posterior);

}  // namespace gridse::estimation
