#pragma once

// A table has about two anomalies for each bus, and the readings support few. So they have a compact form, which is
// screened without logarithms and allocations.

#include "estimation/hypotheses/fit.h"

namespace gridse::estimation {

// A Hypothesis of one or two equations on one pair of a node's unknowns.
class Anomaly {
 public:
  Anomaly(const Cause& cause, Index node, Quantity quantity, double odds)
      : weight_{1 / square(odds), 0}, cause_(cause), node_(node), quantity_(quantity) {}

  // As in Hypothesis. `weights` is the direction in the pair.
  Anomaly& add_error(Complex weights, double mean, double variance) {
    const double precision = 1 / variance;
    weight_[0] *= variance;
    weight_[1] += square(mean) * precision;
    return add_equation(weights, -precision, -mean * precision);
  }

  // An observation of the model, with `value` and `variance`, has a further error with `fault_variance`.
  Anomaly& add_fault(Complex weights, double value, double variance, double fault_variance) {
    const double ratio = square(variance) / fault_variance;
    weight_[0] /= ratio;
    return add_equation(weights, -variance - ratio, value);
  }

  // The first amplitude also injects this active power.
  void set_injection(double power) { injection_ = power; }
  void scale_odds(double factor) { weight_[0] /= square(factor); }

  [[nodiscard]] CauseKind get_kind() const { return cause_.kind; }
  [[nodiscard]] Index get_node() const { return node_; }
  [[nodiscard]] Quantity get_quantity() const { return quantity_; }
  // Of the first amplitude of an error.
  [[nodiscard]] double get_prior_mean() const { return targets_[0] / curvatures_[0]; }
  [[nodiscard]] Hypothesis create_hypothesis() const;

  // The posterior of the values of its directions.
  struct Projection {
    Matrix2 covariance;
    Vector2 mean;
  };

  // Returns at least Fit::compute_gain, and at most kGainBoundExcess more.
  static constexpr double kGainBoundExcess = 0.04;
  [[nodiscard]] double bound_gain(const Projection& projection) const;

 private:
  template <typename Real>
  friend class AnomalyLanes;

  Anomaly& add_equation(Complex weights, double curvature, double target) {
    directions_[equation_count_] = to_vector(weights);
    curvatures_[equation_count_] = curvature;
    targets_[equation_count_++] = target;
    return *this;
  }

  // By equation. The initial values have no effect.
  std::array<Vector2, 2> directions_{};
  std::array<double, 2> curvatures_{1, 1};
  std::array<double, 2> targets_{};
  double injection_ = 0;
  // Hypothesis::log_weight is -(log(weight_[0]) + weight_[1]) / 2.
  std::array<double, 2> weight_;
  Cause cause_;
  Index node_;
  Quantity quantity_;
  std::uint8_t equation_count_ = 0;
};

std::vector<Anomaly::Projection> project_anomalies(const Fit& fit, std::span<const Anomaly* const> anomalies);

// Returns Fit::compute_gain of each of `candidates`, or -infinity for one that is known not to exceed `min_gain`.
ScratchBuffer<double> compute_gains(Fit& fit, std::span<const Hypothesis> candidates, double min_gain);

// Appends those of `anomalies` whose gain beside `fit` may exceed `min_gain` to `supported`.
void screen_anomalies(const Fit& fit, std::span<const Anomaly> anomalies, double min_gain,
                      std::vector<const Anomaly*>& supported);

}  // namespace gridse::estimation
