#include "estimation/level/gross_error_model.h"

#include <Eigen/LU>
#include <limits>

namespace gridse::estimation {
namespace {

constexpr double kFaultRatioProbability = 0.1;
// A working sensor almost never reads exactly zero.
constexpr double kZeroReadingOdds = 100;
constexpr double kSmallestGrossErrorSigmas = 20;
constexpr double kTypicalVoltageError = 0.1;  // pu or rad

// Any other error is normal, with one of these multiples of the typical error as its standard deviation.
struct ErrorScale {
  double multiple;
  double probability;
};
constexpr std::array<ErrorScale, 4> kErrorScales{{{0.3, 0.2}, {1, 0.2}, {5, 0.01}, {1000, 1e-4}}};

double add_logarithms(double first, double second) {
  return std::max(first, second) + std::log1p(std::exp(-std::abs(first - second)));
}

}  // namespace

double compute_fault_score(const Measurement& item, std::span<const Contribution> contributions,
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

  double score = -std::numeric_limits<double>::infinity();
  for (const auto [multiple, probability] : kErrorScales) {
    const double variance = multiple * multiple * typical_error * typical_error;
    const Eigen::Matrix2d precision = Eigen::Matrix2d::Identity() + variance * curvature;
    const double gain = variance * gradient.dot(precision.inverse() * gradient);
    score = add_logarithms(score, std::log(odds * probability) + ((gain - std::log(precision.determinant())) / 2));
  }
  if (item.kind == MeasurementKind::kAngle) return score;
  for (const Contribution& contribution : contributions) {
    for (const double ratio : kFaultRatios) {
      const Eigen::Vector2d error = apply_weights((1 - ratio) * contribution.value);
      score = add_logarithms(
          score, std::log(kFaultRatioProbability) + error.dot(gradient) - (error.dot(curvature * error) / 2));
    }
  }
  return score;
}

}  // namespace gridse::estimation
