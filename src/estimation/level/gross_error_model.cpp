#include "estimation/level/gross_error_model.h"

#include <Eigen/LU>
#include <limits>

namespace gridse::estimation {
namespace {

constexpr double kFaultRatioProbability = 0.1;
// A working sensor almost never reads exactly zero.
constexpr double kZeroReadingOdds = 100;
constexpr double kSmallestGrossErrorSigmas = 20;
constexpr double kUnexplainedErrorMultiple = 6;
// An error that moves a voltage this far is explained only by a known fault ratio.
constexpr double kSeriousVoltageChange = 0.006;
constexpr double kTypicalVoltageError = 0.1;  // pu or rad
constexpr double kFeederFlow = 0.3;           // pu

// Any other error is normal, with one of these multiples of the typical error as its standard deviation.
struct ErrorScale {
  double multiple;
  double probability;
  FaultCause cause;
};
constexpr std::array<ErrorScale, 4> kErrorScales{{{0.3, 0.2, FaultCause::kSensor},
                                                  {1, 0.2, FaultCause::kSensor},
                                                  {3, 0.01, FaultCause::kSensor},
                                                  {100, 1e-4, FaultCause::kUnclear}}};

// Of a switch that is closed though reported open.
constexpr double kClosedSwitchProbability = 0.2;
constexpr double kTypicalSwitchFlow = 1;  // pu

// Adds up the likelihoods of the ways in which one measurement can be wrong, and keeps the cause of the largest.
class Mixture {
 public:
  void add_hypothesis(double score, FaultCause cause) {
    if (score > largest_score_) {
      largest_score_ = score;
      total_.cause = cause;
    }
    total_.score = std::max(total_.score, score) + std::log1p(std::exp(-std::abs(total_.score - score)));
  }
  [[nodiscard]] FaultAssessment get_total() const { return total_; }

 private:
  double largest_score_ = -std::numeric_limits<double>::infinity();
  FaultAssessment total_{largest_score_};
};

}  // namespace

bool is_unexplained_error(const Measurement& item, Complex error) {
  const double size = compute_magnitude(error);
  const double typical_error =
      std::max(compute_magnitude(item.value), kSmallestGrossErrorSigmas / std::ranges::max(item.weights));
  const auto is_matched = [&](double ratio) { return compute_magnitude(error - (1 - ratio) * item.value) < size / 5; };
  const bool is_too_large = size > kUnexplainedErrorMultiple * typical_error;
  return size * item.path_impedance > (is_too_large ? kHarmlessVoltageChange : kSeriousVoltageChange) &&
         std::ranges::none_of(kFaultRatios, is_matched);
}

bool has_model_error(const Problem& problem) {
  const MeasurementSet& measurements = problem.measurements;
  std::size_t rejected_count = 0;

  for (const Measurement& item : measurements.items) {
    if (item.state != MeasurementState::kRejected) continue;
    if (item.cause == FaultCause::kClosedSwitch) return true;
    ++rejected_count;
    // Only a large flow reaches other feeders.
    const Complex error = compute_residual(item, measurements.get_terms(item), problem.voltages);
    if (compute_magnitude(error) > kFeederFlow && is_unexplained_error(item, error)) return true;
  }
  return rejected_count > 2 + (measurements.items.size() / 8);
}

FaultAssessment assess_fault(const Measurement& item, std::span<const Contribution> contributions,
                             const ResidualStatistics& statistics, double variance_scale) {
  const auto apply_weights = [&](Complex value) {
    return Eigen::Vector2d(item.weights[0] * value.real(), item.weights[1] * value.imag());
  };
  // Subtracting an error e from the weighted reading lowers the cost by 2 e' gradient - e' curvature e.
  const Eigen::Vector2d gradient = statistics.residuals / variance_scale;
  Eigen::Matrix2d curvature = statistics.covariance / variance_scale;
  if (item.weights[0] == 0) curvature(0, 0) = 0;
  if (item.weights[1] == 0) curvature(1, 1) = 0;

  double typical_error = kSmallestGrossErrorSigmas;
  double odds = 1;
  for (const Contribution& contribution : contributions) {
    const Complex size = item.get_row_count() == 1 ? kTypicalVoltageError : contribution.value;
    typical_error = std::max(typical_error, apply_weights(size).norm());
    if (size == Complex()) odds = kZeroReadingOdds;
  }

  const auto compute_normal_score = [&](double sigma) {
    const Eigen::Matrix2d precision = Eigen::Matrix2d::Identity() + sigma * sigma * curvature;
    return ((sigma * sigma * gradient.dot(precision.inverse() * gradient)) - std::log(precision.determinant())) / 2;
  };
  Mixture mixture;
  for (const auto [multiple, probability, cause] : kErrorScales) {
    mixture.add_hypothesis(std::log(odds * probability) + compute_normal_score(multiple * typical_error), cause);
  }
  if (item.is_at_open_branch) {
    mixture.add_hypothesis(
        std::log(kClosedSwitchProbability) + compute_normal_score(item.weights[0] * kTypicalSwitchFlow),
        FaultCause::kClosedSwitch);
  }
  if (item.is_constraint()) return {mixture.get_total().score, FaultCause::kClosedSwitch};
  if (item.kind == MeasurementKind::kAngle) return {mixture.get_total().score, FaultCause::kSensor};
  for (const Contribution& contribution : contributions) {
    for (const double ratio : kFaultRatios) {
      const Eigen::Vector2d error = apply_weights((1 - ratio) * contribution.value);
      mixture.add_hypothesis(
          std::log(kFaultRatioProbability) + error.dot(gradient) - (error.dot(curvature * error) / 2),
          FaultCause::kSensor);
    }
  }
  return mixture.get_total();
}

}  // namespace gridse::estimation
