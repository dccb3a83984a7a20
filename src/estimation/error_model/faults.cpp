#include "estimation/error_model/faults.h"

#include <bitset>
#include <map>

#include "estimation/error_model/explanations.h"

namespace gridse::estimation {
namespace {

static_assert(offsetof(Row, suspected_error_squares) == offsetof(TestedRow<double>, suspected_error_squares));

TestedRow<double> get_tested_row(const Row& row) {
  return {to_pair(row.value), to_pair(row.variance), to_pair(row.fallback),       to_pair(row.fault_variance),
          row.prior_odds,     row.fault_probability, to_pair(row.total_variance), to_pair(row.suspected_error_squares)};
}

FaultTest<double> create_test(const Row& row, const Prediction& prediction, const Matrix2& good_covariance) {
  return {row.kind,
          get_tested_row(row),
          {to_pair(prediction.error), to_lane_matrix(prediction.covariance)},
          to_lane_matrix(good_covariance)};
}

Matrix2 compute_good_covariance(const Problem& problem, const Row& row) {
  if (row.kind != RowKind::kDrop)
    return to_matrix(FaultTest<double>::compute_good_covariance(row.kind, get_tested_row(row)));
  return problem.compute_covariance(row).add_diagonal(row.variance - row.total_variance + square(kFaultResolution));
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

bool apply_outcome(const TestOutcome<double>& outcome, Row& row) {
  if (std::isnan(outcome.fault_probability)) return false;
  const bool was_rejected = row.is_rejected();
  const Vector2 old_variance = std::exchange(row.total_variance, to_vector(outcome.total_variance));
  row.fault_probability = outcome.fault_probability;
  row.suspected_error_squares = to_vector(outcome.suspected_error_squares);
  row.predicted_variance = static_cast<float>(outcome.predicted_variance);
  row.prediction_error = static_cast<float>(outcome.prediction_error);
  row.is_checked = outcome.check_margin > 0;
  const auto has_new_weight = old_variance > 2 * row.total_variance || row.total_variance > 100 * old_variance;
  return row.is_rejected() != was_rejected || (row.is_observation() && (has_new_weight[0] | has_new_weight[1]) != 0);
}

// A tap that is in doubt, with the error that the other rows show in its ratio.
struct DoubtedTap {
  const Row* row = nullptr;
  double squared_error = 0;

  // Whether its variance is so large that the test of a voltage reading cannot see that error.
  [[nodiscard]] bool hides_large_error() const {
    return row->large_error_count > 0 &&
           square(kVisibleSigmaCount) * (row->total_variance[0] - row->variance[0]) > squared_error;
  }
};

// The fault of a tap is one step, but it can be anywhere in its range. A larger error could as well be that of one
// voltage sensor. So the tap first takes only as much of it as would leave such a sensor rejected. Sensors that agree
// keep their weight, and show the error again after their own tests. Then the tap is rejected.
void allow_large_tap_error(double error, double variance, double largest_error, Row& row,
                           TestOutcome<double>& outcome) {
  constexpr int kConfirmingSweepCount = 3;
  const bool is_large =
      square(error) > (2 * row.fault_variance[0]) + (square(kAlternativeSigmaCount + 0.5) * variance) &&
      std::abs(error) < largest_error + (kVisibleSigmaCount * std::sqrt(variance));
  row.large_error_count = is_large ? row.large_error_count + 1 : 0;
  if (!is_large) return;
  const bool is_confirmed = row.large_error_count >= kConfirmingSweepCount;
  const double doubt = square(is_confirmed ? error : error / kAlternativeSigmaCount);
  outcome.total_variance.first = std::max(outcome.total_variance.first, row.variance[0] + doubt);
  outcome.suspected_error_squares.first = std::max(outcome.suspected_error_squares.first, doubt);
  outcome.check_margin = is_confirmed ? 1 : 0;
  if (is_confirmed) outcome.fault_probability = 1;
}

bool test_tap(const Problem& problem, Row& row, const Prediction& prediction, std::vector<DoubtedTap>& doubted_taps) {
  const Matrix2 good_covariance = compute_good_covariance(problem, row);
  const Prediction ratio = condition_on_angle(prediction, good_covariance);
  TestOutcome<double> outcome = create_test(row, ratio, good_covariance)
                                    .compute_outcome(problem.settings.tolerances[grid::Tolerance::kSensorFault]);
  // Readings that could not show a step have not refuted one. Only transformers that have proven exact count as such.
  if (outcome.check_margin <= 0 && problem.settings.tolerances[row.error_classes[1]] > 0) {
    outcome.total_variance.first =
        std::max(outcome.total_variance.first, row.variance[0] + (outcome.fault_probability * row.fault_variance[0]));
  }
  allow_large_tap_error(ratio.error[0], ratio.covariance(0, 0) + good_covariance(0, 0),
                        row.tap_range * compute_squared_magnitude(problem.values[problem.get_terms(row)[0].variable]),
                        row, outcome);
  const bool has_changed = apply_outcome(outcome, row);
  if (row.suspected_error_squares[0] > 0) doubted_taps.push_back({&row, square(ratio.error[0])});
  return has_changed || (row.large_error_count > 0 && !row.is_rejected());
}

// The row of a current's magnitude is linear along one direction. Its error grows with the uncertainty of the current
// across that direction, and with the probability of the opposite one. That error is no fault of the sensor.
bool test_ammeter(const Problem& problem, Row& row, const RowStatistics& statistics, bool has_rival) {
  if (row.prior_odds == 0) return std::exchange(row.total_variance, row.variance)[0] > row.variance[0];
  const auto [error, covariance] = predict_row(statistics, problem.compute_weight(row));
  const Complex current = to_complex(row.get_target() - error);
  const Vector2 along = to_vector(normalize(current));
  const double variance_along = covariance.compute_quadratic_form(along);
  const double variance_across = std::abs(sum_entries(covariance.get_diagonal()) - variance_along);
  const double reading = row.value[0];
  const double magnitude = compute_magnitude(current);
  const double reversal_odds = approximate_exponential(-2 * reading * magnitude / (variance_along + variance_across));
  const double linearization_variance =
      std::fmin(square(variance_across / magnitude), square(reading)) + (square(reading) * reversal_odds);

  Row widened = row;
  widened.variance[0] += linearization_variance;
  const Prediction prediction{Vector2{row.get_target()[0] - magnitude, 0},
                              Matrix2::create_symmetric(variance_along, 0, variance_across)};
  TestOutcome<double> outcome = create_test(widened, prediction, compute_good_covariance(problem, widened))
                                    .compute_outcome(problem.settings.tolerances[grid::Tolerance::kSensorFault]);
  if (linearization_variance > square(kVisibleSigmaCount) * row.variance[0]) outcome.check_margin = 0;
  // It has had no weight so far. Before a rejection it gets one sweep with the starting weight of any other flow, so
  // that ammeters can confirm each other, or contradict a prior.
  if (!std::exchange(row.is_admitted, true) && has_rival && !problem.settings.is_repetition &&
      outcome.fault_probability > 0.5) {
    row.total_variance = widened.variance;
    row.total_variance[0] += square(kStartUncertainty * prediction.error[0]);
    return true;
  }
  return apply_outcome(outcome, row);
}

template <std::size_t kLaneCount>
bool test_readings(Problem& problem, RowKind kind, std::span<const Index> indices, const Posterior& posterior,
                   Explanations& explanations) {
  using Real = Lanes<kLaneCount>;
  Row* const rows = problem.rows.data();
  bool has_changed = false;
  for (std::size_t first = 0; first < indices.size(); first += kLaneCount) {
    const auto get_index = [&](std::size_t lane) { return indices[std::min(first + lane, indices.size() - 1)]; };
    const auto row =
        gather_records<Real, TestedRow<Real>>([&](std::size_t lane) -> const Row& { return rows[get_index(lane)]; });
    const auto statistics = gather_records<Real, BasicRowStatistics<LaneMatrix<Real>>>(
        [&](std::size_t lane) -> const RowStatistics& { return posterior.rows[get_index(lane)]; });
    const auto leverage =
        statistics.covariance.scale_columns({1 / row.total_variance.first, 1 / row.total_variance.second});
    const FaultTest<Real> test(kind, row, remove_leverage(statistics, leverage),
                               FaultTest<Real>::compute_good_covariance(kind, row));
    std::array<TestOutcome<double>, kLaneCount> outcomes;  // NOLINT(cppcoreguidelines-pro-type-member-init)
    scatter_records<Real>(test.compute_outcome(problem.settings.tolerances[grid::Tolerance::kSensorFault]),
                          outcomes.data());
    for (std::size_t lane = 0; lane < std::min(kLaneCount, indices.size() - first); ++lane) {
      const Index index = indices[first + lane];
      if (outcomes[lane].fault_probability > kNegligibleFaultOdds && !rows[index].is_rejected()) {
        if (explanations.is_explained(index)) {
          has_changed = true;
          continue;
        }
        if (kind == RowKind::kInjection && outcomes[lane].fault_probability > 0.5) explanations.add_rejection(index);
      }
      has_changed |= apply_outcome(outcomes[lane], rows[index]);
    }
  }
  return has_changed;
}

// The mean error of the pseudo voltages of one fragment.
struct CommonError {
  double count = 0;
  double weight_sum = 0;
  // Both are weighted.
  double error_sum = 0;
  double predicted_sigma_sum = 0;

  // Returns the variance that each gets if the mean is significant. It is exact for their sum.
  [[nodiscard]] double compute_variance() const {
    const bool is_significant = square(error_sum) > kPseudoChiSquare * (weight_sum + square(predicted_sigma_sum));
    return is_significant ? count * square(error_sum / weight_sum) : 0;
  }
};

// A pseudo observation is an assumption, so it loses against the other rows. It has had no weight so far, and gets its
// stated variance plus the square of any error that they show.
void admit_pseudo_observations(Problem& problem, std::span<const Index> indices, const Posterior& posterior) {
  if (indices.empty()) return;
  // Where no reading has shown the level of the loads, only other assumptions contradict a pseudo flow.
  bool is_level_assumed = false;
  for (const RowStatistics* statistics = posterior.rows.data(); const Row& row : problem.rows) {
    is_level_assumed |= row.kind == RowKind::kLoadFactor && 2 * statistics->covariance(0, 0) > row.variance[0];
    ++statistics;
  }
  std::map<Index, CommonError> common_errors;
  for (const Index index : indices) {
    Row& row = problem.rows[index];
    const Prediction prediction = predict_row(posterior.rows[index], problem.compute_weight(row));
    row.predicted_variance = static_cast<float>(prediction.covariance(0, 0));
    row.total_variance = row.variance;
    if (compute_chi_square(row, prediction) > kPseudoChiSquare && !(row.is_flow() && is_level_assumed))
      row.total_variance += prediction.error * prediction.error;
    row.is_admitted = true;
    if (row.kind != RowKind::kVoltage) continue;
    CommonError& common = common_errors[problem.get_fragment(row)];
    ++common.count;
    common.weight_sum += 1 / row.variance[0];
    common.error_sum += prediction.error[0] / row.variance[0];
    common.predicted_sigma_sum += std::sqrt(std::abs(prediction.covariance(0, 0))) / row.variance[0];
  }
  for (const Index index : indices) {
    Row& row = problem.rows[index];
    if (row.kind == RowKind::kVoltage)
      row.total_variance[0] += common_errors[problem.get_fragment(row)].compute_variance();
  }
}

// A wrong tap also changes the current at the from end, which the rows take as exact. A flow that is measured there
// would contradict the meters beyond the transformer, and so confirm the reported tap. It therefore shares the tap's
// doubt.
void share_tap_doubt(Problem& problem, const Row& tap, std::span<const Index> flows) {
  const auto drop = problem.get_terms(tap);
  for (const Index index : flows) {
    Row& flow = problem.rows[index];
    const auto terms = problem.get_terms(flow);
    if (terms[0].variable != drop[1].variable || terms.back().variable != drop[2].variable) continue;
    flow.total_variance += (tap.total_variance[0] - tap.variance[0]) * sum_entries(flow.value * flow.value);
  }
}

// A large error of a tap changes that current by more than any reading there, or the balance of its bus, allows.
void release_from_current(Problem& problem, const DoubtedTap& tap) {
  const auto drop = problem.get_terms(*tap.row);
  const double variance = tap.squared_error * compute_squared_magnitude(problem.values[drop[2].variable]);
  for (Row& row : problem.rows) {
    const auto terms = problem.get_terms(row);
    if (row.kind >= RowKind::kBoundary || terms[0].variable != drop[1].variable ||
        std::ranges::count(terms, drop[2].variable, &Term::variable) == 0)
      continue;
    for (Vector2* const target : {&row.variance, &row.total_variance})
      *target = *target < variance ? Vector2{} + variance : *target;
  }
}

// A voltage reading that only a doubted tap could have checked may be faulty in its place. So it keeps a part of their
// disagreement as its variance. If it is rejected, the next level may have the readings to decide.
void share_tap_doubt(Row& voltage, const Prediction& prediction, double squared_tap_error, bool is_hidden) {
  // Once the tap has lost its weight, the prediction is noisy and may be near the reading by chance.
  constexpr double kNoiseSigmaCount = 3;
  const double squared_error = square(prediction.error[0]);
  const double squared_disagreement =
      std::min(squared_error + (square(kNoiseSigmaCount) * prediction.covariance(0, 0)), squared_tap_error);
  const double doubt = squared_disagreement / square(kAlternativeSigmaCount);
  if (squared_error > 4 * squared_tap_error || prediction.covariance(0, 0) < 0.8 * doubt) return;
  voltage.total_variance[0] = std::max(voltage.total_variance[0], doubt);
  if (voltage.is_rejected()) voltage.is_checked = false;
  if (!is_hidden || squared_disagreement < squared_tap_error) return;
  // The tap lost its weight in a sweep that did not test the reading. That test would have put both in doubt.
  voltage.total_variance[0] = std::max(voltage.total_variance[0], squared_tap_error);
  voltage.suspected_error_squares[0] = std::max(voltage.suspected_error_squares[0], squared_tap_error);
}

// Whether a subset of the positive `shares` sums to 1, within kShuntPowerSpread.
bool has_complete_subset(std::span<const double> shares) {
  constexpr std::size_t kResolution = 1000;
  constexpr auto kTolerance = static_cast<std::size_t>(kShuntPowerSpread * kResolution);
  std::bitset<kResolution + kTolerance + 1> sums(1);
  for (const double share : shares) sums |= sums << static_cast<std::size_t>(std::lround(share * kResolution));
  return (sums >> (kResolution - kTolerance)).any();
}

// Returns the error of a shunt, as a multiple of the change to its opposite status.
Complex compute_status_ratio(const Row& shunt, const Prediction& prediction) {
  return to_complex(prediction.error) / to_complex(shunt.value - shunt.fallback);
}

bool favors_opposite_status(Complex ratio) { return ratio.real() > std::max(0.5, 2 * std::abs(ratio.imag())); }

// Each test assumes that the other rows are right. So equal shunts would all be rejected for the error of one, and the
// error of several would reject the readings instead. Unless exactly one shunt explains the error, all that it
// contradicts are put in doubt, and the next sweep decides those that the readings separate. An error that no
// combination of their statuses explains is left to the tests of the readings. Returns whether any is put in doubt.
bool doubt_shunts(Problem& problem, std::span<const Index> injections, const Posterior& posterior) {
  std::vector<Row*> contradicted_shunts;
  std::vector<double> explained_shares;
  int explanation_count = 0;
  for (const Index index : injections) {
    Row& row = problem.rows[index];
    if (row.fault_class != grid::Tolerance::kShuntFault || sum_entries(row.suspected_error_squares) > 0) continue;
    const Prediction prediction = predict_row(posterior.rows[index], problem.compute_weight(row));
    const Complex ratio = compute_status_ratio(row, prediction);
    if (!(favors_opposite_status(ratio) && compute_chi_square(row, prediction) > square(kVisibleSigmaCount))) continue;
    contradicted_shunts.push_back(&row);
    explained_shares.push_back(compute_squared_magnitude(problem.values[problem.get_terms(row)[0].variable]) /
                               ratio.real());
    explanation_count += static_cast<int>(compute_magnitude(ratio - 1.0) < 2 * kShuntPowerSpread);
  }
  if (contradicted_shunts.size() < 2 || explanation_count == 1 || !has_complete_subset(explained_shares)) return false;
  for (Row* const row : contradicted_shunts)
    row->total_variance = row->suspected_error_squares = (row->fallback * row->fallback) + row->fault_variance;
  return true;
}

// The test of a shunt cannot tell its fault from that of a sensor if neither status explains the error. It then keeps
// the variance of its prior odds, which hides the fault of a much smaller shunt. Returns whether any has lost that.
bool confirm_large_shunts(Problem& problem, std::span<const Index> injections, const Posterior& posterior) {
  std::vector<Row*> confirmed_shunts;
  bool has_candidate = false;
  for (const Index index : injections) {
    Row& row = problem.rows[index];
    if (row.fault_class != grid::Tolerance::kShuntFault || sum_entries(row.suspected_error_squares) > 0) continue;
    const Prediction prediction = predict_row(posterior.rows[index], problem.compute_weight(row));
    const Complex ratio = compute_status_ratio(row, prediction);
    has_candidate |= favors_opposite_status(ratio);
    const Prediction opposite{prediction.error - row.value + row.fallback, prediction.covariance};
    if (compute_magnitude(ratio) < 0.5 && compute_chi_square(row, prediction) > square(kVisibleSigmaCount) &&
        compute_chi_square(row, opposite) > kSuspectChiSquare)
      confirmed_shunts.push_back(&row);
  }
  if (!has_candidate) return false;
  for (Row* const row : confirmed_shunts) {
    row->prior_odds = 0;
    reset_row(*row);
  }
  return !confirmed_shunts.empty();
}

// The priors compete with the taps as those were before their tests, which are undone if a prior explains their error.
bool test_priors(Problem& problem, std::span<const Index> priors, std::span<std::pair<Index, Row>> untested_taps,
                 Explanations& explanations, std::vector<DoubtedTap>& doubted_taps) {
  for (auto& [index, row] : untested_taps) std::swap(problem.rows[index], row);
  bool has_changed = explanations.reweight_priors(priors);
  for (const auto& [index, tested] : untested_taps) {
    Row& row = problem.rows[index];
    if (tested.large_error_count > 0 || tested.fault_probability <= kNegligibleFaultOdds ||
        !explanations.is_explained(index)) {
      row = tested;
    } else {
      std::erase_if(doubted_taps, [&](const DoubtedTap& tap) { return tap.row == &row; });
      has_changed = true;
    }
  }
  return has_changed;
}

bool has_fixed_weight(const Row& row) {
  return row.prior_odds == 0 ? !row.has_soft_prior : row.prior_odds == kInfinity || row.is_weightless();
}

// Returns whether a tap has shown a large error for the first time.
bool release_new_tap_errors(Problem& problem, std::span<const DoubtedTap> doubted_taps) {
  bool has_new_error = false;
  for (const DoubtedTap& tap : doubted_taps) {
    if (tap.row->large_error_count != 1) continue;
    release_from_current(problem, tap);
    has_new_error = true;
  }
  return has_new_error;
}

}  // namespace

Prediction add_row_error(const Problem& problem, const Row& row, const Prediction& prediction) {
  return {prediction.error + row.value - row.get_target(),
          prediction.covariance + compute_good_covariance(problem, row)};
}

double compute_chi_square(const Row& row, const Prediction& prediction) {
  return create_test(row, prediction, Matrix2::create_diagonal(row.variance)).compute_chi_square();
}

double compute_fault_odds(const Problem& problem, const Row& row, const Prediction& prediction) {
  return create_test(row, prediction, compute_good_covariance(problem, row))
      .compute_odds(problem.settings.tolerances[grid::Tolerance::kSensorFault]);
}

Vector2 compute_injection_variance(const Row& row, double fault_probability) {
  return Vector2{FaultTest<double>::compute_injection_variance(get_tested_row(row), fault_probability, 0),
                 FaultTest<double>::compute_injection_variance(get_tested_row(row), fault_probability, 1)};
}

double compute_covering_variance(const Row& row, double error, double signed_variance, bool is_only_reading) {
  // Behind priors that are wider than this, a fault can hide a sag. That needs error bars for at most the second shift.
  constexpr double kHiddenSagSigma = 0.03;
  constexpr double kLargestHiddenShift = 0.12;
  const double predicted_variance = std::abs(signed_variance);
  const double variance = predicted_variance + row.total_variance[0];
  const double gain = std::min(row.fault_variance[0] / variance, 1.0);
  double squared_shift = square(gain * error) + (gain * predicted_variance);
  // If nothing else shows the level, that would widen the currents too. cover_hidden_sag widens only the magnitudes.
  if (!is_only_reading && predicted_variance < square(kLargestModelError)) {
    const double excess = (square(kHiddenSagScale) - 1) * gain * (predicted_variance - square(kHiddenSagSigma));
    squared_shift = std::max(squared_shift, std::min(squared_shift + excess, square(kLargestHiddenShift)));
  }
  // Only a declared probability is below kRarestFault.
  return squared_shift * std::min(row.prior_odds / kRarestFault, 1.0) / square(kAlternativeSigmaCount);
}

void widen_voltage(Row& row, double covering_variance) {
  if (!(covering_variance > row.total_variance[0])) return;
  const double variance = std::abs(row.predicted_variance) + row.total_variance[0];
  row.fallback[0] += (covering_variance - row.total_variance[0]) / variance * row.prediction_error;
  row.total_variance[0] = covering_variance;
  row.predicted_variance = row.prediction_error = 0;
}

void reset_row(Row& row, Vector2 start_residual) {
  if (row.kind == RowKind::kVoltage) row.fallback = row.value;
  row.predicted_variance = row.prediction_error = 0;
  row.fault_probability = 1 - (1 / (1 + row.prior_odds));
  row.suspected_error_squares = Vector2{};
  row.is_checked = row.prior_odds == kInfinity;
  row.large_error_count = 0;
  if (row.kind == RowKind::kInjection) {
    row.total_variance = compute_injection_variance(row, row.fault_probability);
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
  static constexpr std::array kKinds{RowKind::kVoltage, RowKind::kPower, RowKind::kInjection};
  thread_local std::array<std::vector<Index>, kKinds.size()> storage;
  auto& readings = storage;
  for (std::vector<Index>& indices : readings) indices.clear();
  std::vector<DoubtedTap> doubted_taps;
  thread_local std::vector<std::pair<Index, Row>> untested_taps;
  untested_taps.clear();
  std::vector<Index> soft_priors;
  std::vector<Index> pseudo_observations;
  std::vector<Index> ammeters;
  bool has_changed = false;
  run_vectorized<4>([&]<std::size_t>() {
    for (Index index = 0; index < problem.rows.size(); ++index) {
      Row& row = problem.rows[index];
      if (row.is_pseudo_observation()) {
        pseudo_observations.push_back(index);
      } else if (row.has_soft_prior) {
        soft_priors.push_back(index);
      } else if (row.kind == RowKind::kCurrentMagnitude && !row.is_weightless()) {
        ammeters.push_back(index);
      } else if (has_fixed_weight(row)) {
        continue;
      } else if (row.kind == RowKind::kDrop) {
        untested_taps.emplace_back(index, row);
        has_changed |=
            test_tap(problem, row, predict_row(posterior.rows[index], problem.compute_weight(row)), doubted_taps);
      } else {
        readings[static_cast<int>(row.kind >= kKinds[1]) + static_cast<int>(row.kind >= kKinds[2])].push_back(index);
      }
    }
  });
  // These predictions rest on a tap that has just been contradicted, and would reject all readings beyond it at once.
  if (release_new_tap_errors(problem, doubted_taps) || confirm_large_shunts(problem, readings[2], posterior) ||
      doubt_shunts(problem, readings[2], posterior))
    return true;

  const auto predict = [&](Index index) {
    return predict_row(posterior.rows[index], problem.compute_weight(problem.rows[index]));
  };
  std::erase_if(pseudo_observations,
                [&](Index index) { return problem.rows[index].is_admitted || problem.rows[index].is_weightless(); });
  admit_pseudo_observations(problem, pseudo_observations, posterior);
  has_changed |= !pseudo_observations.empty();
  Explanations explanations(problem, posterior);
  if (!soft_priors.empty()) has_changed |= test_priors(problem, soft_priors, untested_taps, explanations, doubted_taps);
  for (const Index index : ammeters) {
    has_changed |= explanations.is_explained(index) || test_ammeter(problem, problem.rows[index], posterior.rows[index],
                                                                    ammeters.size() > 1 || !soft_priors.empty());
  }
  std::vector<Prediction> voltage_predictions;
  if (!doubted_taps.empty()) std::ranges::transform(readings[0], std::back_inserter(voltage_predictions), predict);
  run_vectorized([&]<std::size_t kLaneCount>() {
    for (std::size_t kind = kKinds.size(); kind-- > 0;)
      has_changed |= test_readings<kLaneCount>(problem, kKinds[kind], readings[kind], posterior, explanations);
  });
  double squared_tap_error = 0;
  bool is_hidden = false;
  for (const DoubtedTap& tap : doubted_taps) {
    share_tap_doubt(problem, *tap.row, readings[1]);
    squared_tap_error = std::fmax(squared_tap_error, tap.squared_error);
    is_hidden |= tap.hides_large_error();
  }
  for (std::size_t index = 0; index < voltage_predictions.size(); ++index)
    share_tap_doubt(problem.rows[readings[0][index]], voltage_predictions[index], squared_tap_error, is_hidden);
  return has_changed;
}

}  // namespace gridse::estimation
