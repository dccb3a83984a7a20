#include "estimation/error_model/explanations.h"

#include "estimation/error_model/faults.h"

namespace gridse::estimation {
namespace {

// A moderate error beyond a prior is this much more probable than a faulty sensor. An injection reading must be as much
// more probably faulty than an observation to take the blame alone.
constexpr double kDecisiveOdds = 4;
// From this chi-square on, a lone voltage reading that contradicts a prior would lose weight.
constexpr double kDoubtfulChiSquare = 6;
// The smallest plausible fraction of their priors that the loads of a feeder take together.
constexpr double kLowestLoadLevel = 0.25;

Prediction predict_error(const Problem& problem, const Posterior& posterior, Index index) {
  return predict_row(posterior.rows[index], problem.compute_weight(problem.rows[index]));
}

// Returns the odds that a soft prior is too high by `error`, over those of a faulty sensor.
double compute_tail_odds(const Problem& problem, const Posterior& posterior, const Row& row, Vector2 error) {
  const double usual_square = compute_squared_magnitude(row.base_power) + compute_injection_variance(row, 0)[0];
  const double odds =
      kDecisiveOdds * square(std::min(square(kArbitraryLoadRatio) * usual_square / sum_entries(error * error), 1.0));
  // A much lower load rather shows a wrong switch state, or a sensor that reads zero or is reversed.
  if (row.kind == RowKind::kLoadFactor) return 1 - error[0] < kLowestLoadLevel ? 0 : odds;
  if (const Index factor = row.load_factor; factor != kNoIndex)
    error -= to_vector(Complex(row.base_power) * (problem.values[factor] + to_complex(posterior.steps[factor])));
  const Vector2 mean = row.get_target();
  const double level = 1 - (sum_entries(mean * error) / sum_entries(mean * mean));
  // A pseudo value that would not rise much hides no overload.
  if (row.is_delivered(0)) return level < 1 + kSmallestLoadSpread ? 0 : odds;
  return level < 0 ? odds / square(kDecisiveOdds) : odds;
}

}  // namespace

bool Explanations::Odds::exceeds(const Odds& other) const {
  return scale * approximate_exponential((chi_square - other.chi_square) / 2) > other.scale;
}

// A row with a much larger error has other witnesses, so the explanation of this one leaves it contradicted.
bool Explanations::Odds::defeats(const Odds& other) const {
  return chi_square < other.chi_square + kSuspectChiSquare && exceeds(other);
}

// Of the hypothesis that the row's target is too high by `shift`, and that its error has `extra_variance`.
Explanations::Odds Explanations::compute_odds(Index index, double prior_odds, Vector2 shift,
                                              Vector2 extra_variance) const {
  const Row& row = problem_.rows[index];
  const auto [error, predicted_covariance] = predict_error(problem_, posterior_, index);
  Matrix2 covariance = predicted_covariance + problem_.compute_covariance(row);
  const auto is_used = row.total_variance < kInfinity;
  if (is_used[0] == 0 || is_used[1] == 0)
    covariance = Matrix2::create_diagonal(is_used ? covariance.get_diagonal() : Vector2{1, 1});
  const Matrix2 widened = covariance.add_diagonal(is_used ? extra_variance : Vector2{});
  return {prior_odds * std::sqrt(covariance.compute_determinant() / widened.compute_determinant()),
          covariance.invert().compute_quadratic_form(is_used ? error : Vector2{}) -
              widened.invert().compute_quadratic_form(is_used ? error - shift : Vector2{})};
}

Explanations::Odds Explanations::compute_fault_odds(Index index) const {
  const Row& row = problem_.rows[index];
  return compute_odds(index, row.prior_odds, row.get_target() - row.fallback, row.fault_variance);
}

// Returns the odds of the faults that none of `candidates` explains better. One contradiction gives all its rows about
// the same chi-square, so that tells which of them compete.
std::vector<Explanations::Odds> Explanations::list_rival_faults(std::span<const Candidate> candidates) const {
  std::vector<Odds> faults;
  for (Index index = 0; index < problem_.rows.size() && !candidates.empty(); ++index) {
    const Row& row = problem_.rows[index];
    if (row.prior_odds == 0 || row.is_rejected() || row.is_weightless()) continue;
    const Odds fault = compute_fault_odds(index);
    const auto is_better = [&](const Candidate& candidate) { return candidate.odds.defeats(fault); };
    if (fault.chi_square > 1 && std::ranges::none_of(candidates, is_better)) faults.push_back(fault);
  }
  return faults;
}

// `indices` are contradicted together, and share the error of their sum. Returns whether any has widened.
bool Explanations::widen_priors(std::span<const Index> indices) {
  double variance_sum = 0;
  for (const Index index : indices) variance_sum += problem_.rows[index].total_variance[0];
  std::vector<Candidate> candidates;
  for (const Index index : indices) {
    Row& row = problem_.rows[index];
    const Vector2 error = predict_error(problem_, posterior_, index).error;
    const double squared_error = sum_entries(error * error);
    // Unrelated errors are not shared, which the row's own residual shows.
    const double share = std::max({row.total_variance[0] / variance_sum, 1 / static_cast<double>(indices.size()),
                                   sum_entries(posterior_.rows[index].residual * error) / squared_error});
    const double variance = std::min(share * squared_error, square(row.capacity));
    const double tail_odds = compute_tail_odds(problem_, posterior_, row, share * error);
    if (tail_odds == 0 || !(variance > 2 * std::min(row.total_variance[0], row.total_variance[1]))) continue;
    const double prior_odds = tail_odds * problem_.settings.tolerances[grid::Tolerance::kSensorFault];
    candidates.push_back({&row, variance, compute_odds(index, prior_odds, Vector2{}, Vector2{} + (variance / share))});
  }
  const std::vector<Odds> faults = list_rival_faults(candidates);
  bool has_widened = false;
  for (const Candidate& candidate : candidates) {
    // If the fault that defeats it turns out to be unrelated, its witnesses must still have their weight.
    priors_.push_back(candidate.odds);
    if (std::ranges::any_of(faults, [&](const Odds& fault) { return fault.defeats(candidate.odds); })) continue;
    Vector2& variance = candidate.row->total_variance;
    variance = variance < candidate.variance ? Vector2{} + candidate.variance : variance;
    has_widened = true;
  }
  return has_widened;
}

bool Explanations::reweight_priors(std::span<const Index> indices) {
  std::vector<Index> factors;
  std::vector<Index> injections;
  bool has_changed = false;
  for (const Index index : indices) {
    Row& row = problem_.rows[index];
    const double chi_square = sum_entries(posterior_.rows[index].residual / row.total_variance *
                                          predict_error(problem_, posterior_, index).error);
    if (chi_square > kDoubtfulChiSquare) {
      (row.kind == RowKind::kLoadFactor ? factors : injections).push_back(index);
    } else if (chi_square < 1 / kDecisiveOdds) {
      // The marginal likelihood is largest at a chi-square of 1.
      const Vector2 stated = compute_injection_variance(row, 0);
      const Vector2 narrowed = chi_square * row.total_variance;
      has_changed |= sum_entries(row.total_variance) > 2 * sum_entries(stated);
      row.total_variance = narrowed > stated ? narrowed : stated;
    }
  }
  return widen_priors(factors) || widen_priors(injections) || has_changed;
}

void Explanations::add_rejection(Index index) {
  injections_.emplace_back(compute_fault_odds(index)).scale /= kDecisiveOdds;
}

bool Explanations::is_explained(Index index) const {
  const bool is_observation = problem_.rows[index].is_observation();
  if (priors_.empty() && (injections_.empty() || !is_observation)) return false;
  const Odds fault = compute_fault_odds(index);
  const auto is_better = [&](const Odds& odds) { return odds.exceeds(fault); };
  return fault.chi_square > 1 &&
         (std::ranges::any_of(priors_, is_better) || (is_observation && std::ranges::any_of(injections_, is_better)));
}

}  // namespace gridse::estimation
