#include "estimation/hypotheses/anomaly.h"

#include <bit>
#include <numbers>

namespace gridse::estimation {
namespace {

// Returns at most log(abs(value)), and at most 0.06 less: the bits of a double interpolate it between powers of 2.
double bound_logarithm(double value) {
  const auto bits = std::bit_cast<std::int64_t>(std::abs(value)) - std::bit_cast<std::int64_t>(1.0);
  return static_cast<double>(bits) * (std::numbers::ln2 * std::numeric_limits<double>::epsilon());
}

// The sizes of a joint's or a tap's error follow each other, and share one projection.
class GainBounds {
 public:
  explicit GainBounds(const Fit& fit) : model_(fit.get_model()), pivots_(fit.list_pivot_columns()) {}

  double bound_gain(const Anomaly& anomaly) {
    if (last_ == nullptr || !anomaly.has_directions_of(*last_)) projection_ = anomaly.project_fit(model_, pivots_);
    last_ = &anomaly;
    return anomaly.bound_gain(projection_);
  }

 private:
  Anomaly::Projection projection_{};
  const TreeModel& model_;
  PivotColumns pivots_;
  const Anomaly* last_ = nullptr;
};

}  // namespace

Hypothesis Anomaly::create_hypothesis() const {
  Hypothesis hypothesis{cause_, node_, -(compute_logarithm(inverse_squared_weight_) + exponent_) / 2, {}, this};
  for (std::size_t index = 0; index < equation_count_; ++index) {
    Direction& direction =
        hypothesis.equations.emplace_back(Equation{{}, curvatures_[index], targets_[index]}).direction;
    for (Index component = 0; component < 2; ++component) {
      if (const double weight = directions_[index][component]; weight != 0)
        direction.push_back({get_unknown(node_, quantity_, component), weight});
    }
    if (index == 0 && injection_ != 0) direction.push_back({get_unknown(node_, kBalanceMultiplier), injection_});
  }
  return hypothesis;
}

Anomaly::Projection Anomaly::project_fit(const TreeModel& model, const PivotColumns& pivots) const {
  const Matrix2 rows = Matrix2::create_from_columns(directions_[0], directions_[1]).transpose();
  const auto project = [&, pair = get_unknown(node_, quantity_),
                        balance = get_unknown(node_, kBalanceMultiplier)](const double* values) {
    return (rows * Vector2{values[pair], values[pair + 1]}) + Vector2{injection_ * values[balance], 0};
  };
  Vector2 diagonal{};
  if (injection_ != 0) {
    const Vector2 cross = model.get_covariance(node_, kBalanceMultiplier, quantity_) * directions_[0];
    diagonal[0] +=
        injection_ *
        ((2 * cross[0]) + (injection_ * model.get_covariance(node_, kBalanceMultiplier, kBalanceMultiplier)(0, 0)));
  }
  Matrix2 covariance =
      rows.transform_covariance(model.get_covariance(node_, quantity_, quantity_)).add_diagonal(diagonal);
  Vector2 mean = project(model.get_means().data());
  // Its rows of L D.
  boost::container::small_vector<Vector2, kUsualPivotCount> entries(pivots.entries.size(),
                                                                    boost::container::default_init);
  const double* factor = pivots.lower.data();
  for (std::size_t row = 0; const PivotColumns::Entry& pivot : pivots.entries) {
    Vector2 entry = project(pivot.column);
    for (std::size_t column = 0; column < row; ++column) entry -= entries[column] * *factor++;
    entries[row++] = entry;
    covariance = covariance - Matrix2::create_outer_product(entry, entry * pivot.inverse_diagonal);
    mean += entry * pivot.amplitude;
  }
  return {covariance, mean};
}

bool Anomaly::has_directions_of(const Anomaly& other) const {
  return node_ == other.node_ && quantity_ == other.quantity_ && injection_ == other.injection_ &&
         to_complex(directions_[0]) == to_complex(other.directions_[0]) &&
         to_complex(directions_[1]) == to_complex(other.directions_[1]);
}

double Anomaly::bound_gain(const Projection& projection) const {
  const Matrix2 system = projection.covariance.add_diagonal(Vector2{curvatures_[0], curvatures_[1]});
  const Vector2 residual = Vector2{targets_[0], targets_[1]} - projection.mean;
  const double chi_square = system.invert().compute_quadratic_form(residual);
  return -(bound_logarithm(inverse_squared_weight_ * system.compute_determinant()) + exponent_ + chi_square) / 2;
}

std::vector<const Hypothesis*> screen_candidates(const Fit& fit, std::span<const Hypothesis> candidates,
                                                 double min_gain) {
  std::vector<const Hypothesis*> supported;
  supported.reserve(candidates.size());
  if (std::ranges::none_of(candidates, &Hypothesis::compact_form)) {
    for (const Hypothesis& candidate : candidates) supported.push_back(&candidate);
    return supported;
  }
  GainBounds bounds(fit);
  run_vectorized<4>([&]<std::size_t>() {
    for (const Hypothesis& candidate : candidates) {
      if (candidate.compact_form == nullptr || bounds.bound_gain(*candidate.compact_form) > min_gain)
        supported.push_back(&candidate);
    }
  });
  return supported;
}

std::vector<Hypothesis> screen_anomalies(const Fit& fit, std::span<const Anomaly> anomalies, double min_gain) {
  std::vector<const Anomaly*> supported;
  GainBounds bounds(fit);
  run_vectorized<4>([&]<std::size_t>() {
    for (const Anomaly& anomaly : anomalies) {
      if (bounds.bound_gain(anomaly) > min_gain) supported.push_back(&anomaly);
    }
  });
  std::vector<Hypothesis> hypotheses;
  hypotheses.reserve(supported.size());
  for (const Anomaly* const anomaly : supported) hypotheses.push_back(anomaly->create_hypothesis());
  return hypotheses;
}

}  // namespace gridse::estimation
