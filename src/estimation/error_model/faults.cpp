#include "estimation/error_model/faults.h"

#include "estimation/error_model/constants.h"

namespace gridse::estimation {
namespace {

// At these odds a rejected observation has lost all influence.
constexpr double kCertainOdds = 1e4;

Vector2 get_maximum(Vector2 left, Vector2 right) { return left > right ? left : right; }

// A normal density in the delivered components of a row's error.
struct Likelihood {
  double determinant;
  double chi_square;

  [[nodiscard]] double compute_density() const {
    return approximate_exponential(-chi_square / 2) / std::sqrt(determinant);
  }

  Likelihood(const Row& row, Vector2 error, const Matrix2& covariance) {
    if (row.is_delivered(0) && row.is_delivered(1)) {
      determinant = std::max(covariance.compute_determinant(), kLeverageError * covariance(0, 0) * covariance(1, 1));
      chi_square = covariance.compute_quadratic_form(Vector2{error[1], -error[0]}) / determinant;
    } else {
      determinant = row.is_delivered(0) ? covariance(0, 0) : covariance(1, 1);
      chi_square = square(row.is_delivered(0) ? error[0] : error[1]) / determinant;
    }
  }
};

Matrix2 compute_good_covariance(const Problem& problem, const Row& row) {
  if (row.kind == RowKind::kDrop) {
    return problem.compute_covariance(row) +
           Matrix2::create_diagonal(row.variance - row.total_variance + square(kFaultResolution));
  }
  const double squared_size = row.kind == RowKind::kVoltage ? 1 : sum_entries(row.value * row.value);
  return Matrix2::create_diagonal(row.variance + (square(kFaultResolution) * squared_size));
}

// The second moment, about its target, of an injection that is its reading if that is good and else its fallback.
Vector2 compute_injection_variance(const Row& row) {
  const Vector2 distance = row.value - row.fallback;
  const Vector2 variance = row.is_rejected()
                               ? row.fault_variance + ((1 - row.fault_probability) * distance * distance)
                               : row.variance + (row.fault_probability * ((distance * distance) + row.fault_variance));
  return row.variance < kInfinity ? variance : row.fault_variance;
}

// The prediction for an injection or a tap may rest on one faulty observation, which can explain an error of any size.
// So such a row is not rejected for an error that its own fault would not explain.
double compute_alternative_fault_density(const Problem& problem, const Row& row, Vector2 error,
                                         const Matrix2& covariance) {
  const double squared_size = sum_entries(error * error);
  const Vector2 variance = row.kind == RowKind::kDrop
                               ? Vector2{squared_size + square(kVoltageFaultSize), 0}
                               : squared_size + (square(kVisibleSigmaCount) * covariance.get_diagonal());
  return problem.settings.tolerances[grid::Tolerance::kSensorFault] /
         std::sqrt(Likelihood(row, error, covariance + Matrix2::create_diagonal(variance)).determinant);
}

// Two rows that contradict each other are both weakened, and then neither contradicts anything. So a row stays in doubt
// until the others could see the error that it was suspected of.
void retain_fault_variance(Row& row, Vector2 error, const Matrix2& covariance) {
  if (!row.is_rejected() && sum_entries(row.suspected_error_squares) > 0) {
    const double visibility = sum_entries(row.suspected_error_squares / covariance.get_diagonal());
    row.total_variance = get_maximum(
        row.total_variance, row.suspected_error_squares * approximate_exponential(-visibility / kVisibleSigmaCount));
  }
  if (row.is_rejected() || (row.kind == RowKind::kDrop && row.fault_probability > kNegligibleFaultOdds)) {
    const Vector2 distance = row.value - row.fallback;
    Vector2 squares = row.fault_variance > 0 && error * error > covariance.get_diagonal() ? error * error : Vector2{};
    if (row.kind == RowKind::kInjection) squares = (distance * distance) + row.fault_variance;
    row.suspected_error_squares = get_maximum(row.suspected_error_squares, row.fault_probability * squares);
  }
}

// The angle across a transformer holds at any tap. Without it, the buses beyond could turn freely, and their uncertain
// angle would seem to be an uncertain ratio.
Prediction condition_on_angle(const Prediction& prediction, const Matrix2& good_covariance) {
  const Matrix2 covariance = prediction.covariance + good_covariance;
  const double gain = covariance(0, 1) / covariance(1, 1);
  const double variance = std::max(covariance(0, 0) - (gain * covariance(1, 0)), good_covariance(0, 0));
  return {Vector2{prediction.error[0] - (gain * prediction.error[1]), 0},
          Matrix2::create_symmetric(variance, 0, covariance(1, 1)) - good_covariance};
}

bool test_row(const Problem& problem, Row& row, Prediction prediction) {
  const Matrix2 good_covariance = compute_good_covariance(problem, row);
  if (row.kind == RowKind::kDrop) prediction = condition_on_angle(prediction, good_covariance);
  const Vector2 error = prediction.error + row.value - row.get_target();
  const Matrix2 covariance = prediction.covariance + good_covariance;
  const double odds = compute_fault_odds(problem, row, prediction);
  if (std::isnan(odds)) return false;

  const bool was_rejected = row.is_rejected();
  const Vector2 old_variance = row.total_variance;
  const Vector2 other_variance = row.variance < kInfinity ? prediction.covariance.get_diagonal() : Vector2{};
  row.predicted_variance = static_cast<float>(prediction.covariance(0, 0));
  row.fault_probability = odds / (1 + odds);
  if (row.kind == RowKind::kInjection) {
    row.total_variance = compute_injection_variance(row);
    const Vector2 distance = row.value - row.fallback;
    row.is_checked = Likelihood(row, distance, covariance).chi_square > square(kVisibleSigmaCount);
  } else {
    const Vector2 ratios = other_variance / good_covariance.get_diagonal();
    row.is_checked = row.kind == RowKind::kDrop ? row.fault_variance[0] > square(kVisibleSigmaCount) * other_variance[0]
                                                : std::max(ratios[0], ratios[1]) < square(kVisibleSigmaCount);
    const double share = row.kind == RowKind::kDrop
                             ? row.fault_probability - (row.is_checked ? kNegligibleFaultOdds : 0)
                             : std::min(odds - kNegligibleFaultOdds, kCertainOdds);
    row.total_variance = row.variance;
    if (share > 0) {
      const Vector2 variance = covariance.get_diagonal();
      const Vector2 gain = row.fault_variance / (row.fault_variance + variance);
      // A tap that nothing measures keeps the whole variance of its fault.
      const Vector2 limit = row.kind == RowKind::kDrop ? variance : row.fault_variance;
      row.total_variance += share * gain * ((gain * error * error) + (variance < limit ? variance : limit));
    }
  }
  // A disputed flow has a fallback, which must go on bounding it.
  if (row.is_flow() && row.is_rejected() && row.prior_odds > 1)
    row.total_variance = row.variance + (row.fault_variance / 9);
  retain_fault_variance(row, error, covariance);
  const auto has_new_weight = old_variance > 2 * row.total_variance || row.total_variance > 100 * old_variance;
  return row.is_rejected() != was_rejected || (row.is_observation() && (has_new_weight[0] | has_new_weight[1]) != 0);
}

// The specified power of an appliance without a sensor may be arbitrary. Then only its capacity bounds it.
bool widen_prior(Row& row, const Prediction& prediction) {
  const Matrix2 covariance = prediction.covariance + Matrix2::create_diagonal(row.total_variance);
  const double variance = std::min(sum_entries(prediction.error * prediction.error), square(row.capacity));
  if (!(covariance.invert().compute_quadratic_form(prediction.error) > square(kVisibleSigmaCount) &&
        variance > row.fault_variance[0]))
    return false;
  row.total_variance = row.fault_variance = Vector2{variance, variance};
  return true;
}

}  // namespace

double approximate_exponential(double exponent) {
  const double fraction = std::min(std::abs(exponent), 128.0) / 64;
  double power = 1 + (fraction * (1 + (fraction / 2)));
  for (int count = 0; count < 6; ++count) power *= power;
  return exponent < 0 ? 1 / power : power;
}

Prediction add_row_error(const Problem& problem, const Row& row, const Prediction& prediction) {
  return {prediction.error + row.value - row.get_target(),
          prediction.covariance + compute_good_covariance(problem, row)};
}

double compute_chi_square(const Row& row, const Prediction& prediction) {
  return Likelihood(row, prediction.error + row.value - row.get_target(),
                    prediction.covariance + Matrix2::create_diagonal(row.variance))
      .chi_square;
}

double compute_fault_odds(const Problem& problem, const Row& row, const Prediction& prediction) {
  const Vector2 error = prediction.error + row.value - row.get_target();
  const Matrix2 covariance = prediction.covariance + compute_good_covariance(problem, row);
  const Likelihood good(row, error, covariance);
  const Likelihood faulty(row, prediction.error + row.fallback - row.get_target(),
                          covariance + Matrix2::create_diagonal(row.fault_variance));
  if (row.is_observation()) {
    return row.prior_odds * std::sqrt(good.determinant / faulty.determinant) *
           approximate_exponential((good.chi_square - faulty.chi_square) / 2);
  }
  const double alternative_density = compute_alternative_fault_density(problem, row, error, covariance);
  return row.prior_odds * (faulty.compute_density() + alternative_density) /
         (good.compute_density() + alternative_density);
}

void reset_row(Row& row, Vector2 start_residual) {
  row.fault_probability = 1 - (1 / (1 + row.prior_odds));
  row.suspected_error_squares = Vector2{};
  row.is_checked = row.prior_odds == kInfinity;
  if (row.kind == RowKind::kInjection) {
    row.total_variance = compute_injection_variance(row);
  } else if (!row.is_observation()) {
    row.total_variance = row.variance + (row.fault_probability * row.fault_variance);
  } else if (row.prior_odds == kInfinity) {
    row.total_variance = Vector2{kInfinity, kInfinity};
  } else {
    row.total_variance =
        row.variance + (row.prior_odds > 0 ? square(kStartUncertainty) : 0) * start_residual * start_residual;
  }
}

bool reweight_rows(Problem& problem, const Posterior& posterior) {
  bool has_changed = false;
  run_vectorized<4>([&]<std::size_t>() {
    for (std::size_t index = 0; index < problem.rows.size(); ++index) {
      Row& row = problem.rows[index];
      if (row.prior_odds == 0 ? !row.has_soft_prior : row.prior_odds == kInfinity || row.is_weightless()) continue;
      const Prediction prediction = predict_row(posterior.rows[index], problem.compute_weight(row));
      has_changed |= row.has_soft_prior ? widen_prior(row, prediction) : test_row(problem, row, prediction);
    }
  });
  return has_changed;
}

}  // namespace gridse::estimation
