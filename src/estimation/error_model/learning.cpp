// A tolerance s adds t B to the covariance of each of its rows, with t = s^2. For the weighted residual y of a row and
// its covariance P, the derivative of the log marginal likelihood by t is half the sum of
//
//   observed - expected = y' B y - trace(P B)
//
// Newton's step divides that sum by the information, which is half its variance. The rows' own trace((P B)^2) bound the
// information from below, and expected / t from above. Between those, the scatter of the zones estimates it.
//
// For a probability, `observed` counts the faults and `expected` the tested rows.

#include "estimation/error_model/learning.h"

#include <numbers>
#include <utility>

#include "estimation/error_model/constants.h"
#include "estimation/linear/complex_math.h"

namespace gridse::estimation {
namespace {

// The evidence is the mean of about this many snapshots.
constexpr double kPooledSnapshotCount = 8;
// A variance changes only by more than the first factor, and in one step by at most the second.
constexpr double kSmallestChange = 1.25;
constexpr double kLargestChange = 16;
// The prior standard deviation of the shared resistance error, which is that of 12 K. It also bounds a step.
constexpr double kResistanceSigma = 0.05;
// The smallest learned probability.
constexpr double kRarestFault = 1e-5;
// Wrong switch states do not explain that the suspect feeders outnumber the others by this many.
constexpr double kSuspectMajority = 4;
// The systematic sigmas then settle at the other half of the variance of the voltage level.
constexpr double kCalibratedInstrumentShare = std::numbers::sqrt2 / 2;
constexpr std::array kBranchTolerances{grid::Tolerance::kImpedance, grid::Tolerance::kRatio};

enum Sum : std::size_t { kObserved, kExpected, kInformation, kObservedSquares, kProducts, kExpectedSquares };
using Sums = std::span<const double, Evidence::kSumsPerTolerance>;

Sums get_sums(const Evidence& evidence, grid::Tolerance tolerance) {
  return Sums(&evidence.sums[Sums::extent * static_cast<std::size_t>(tolerance)], Sums::extent);
}

struct NewtonStep {
  double optimum;
  double margin;  // kVisibleSigmaCount standard deviations of `optimum`
};

NewtonStep compute_newton_step(Sums sums, double variance) {
  if (!(sums[kInformation] > 0 && sums[kExpected] > 0)) return {variance, std::numeric_limits<double>::infinity()};
  const double ratio = std::max(sums[kObserved] / sums[kExpected], 1 / kLargestChange);
  const double scatter =
      ((sums[kObservedSquares] / square(ratio)) - (2 * sums[kProducts] / ratio) + sums[kExpectedSquares]) / 2;
  const double information = std::max(sums[kInformation], std::min(scatter, sums[kExpected] / variance));
  return {variance + ((sums[kObserved] - sums[kExpected]) / information),
          kVisibleSigmaCount * std::sqrt(2 / information)};
}

// Whether the readings confirm a tolerance of the branches that is significantly above 0.
bool refutes_exact_model(const Evidence& evidence, const grid::Tolerances& used) {
  return std::ranges::any_of(kBranchTolerances, [&](grid::Tolerance tolerance) {
    const double variance = square(used[tolerance]);
    const auto [optimum, margin] = compute_newton_step(get_sums(evidence, tolerance), variance);
    return optimum > std::max(margin, variance / 2);
  });
}

// The rows of a mesh have more information than their own traces show. With its upper bound, no step overshoots. Where
// that gives less than the smallest change, pooled evidence still takes that one.
double compute_safe_factor(Sums sums, bool may_explore) {
  const double factor = sums[kObserved] / sums[kExpected];
  if (factor > kSmallestChange || factor * kSmallestChange < 1) return factor;
  if (!may_explore) return 1;
  return factor > 1 ? kSmallestChange : 1 / kSmallestChange;
}

struct VarianceHistory {
  bool has_overshot = false;
  bool is_zero_refuted = false;
  // Another tolerance shows that this one is not 0.
  bool is_present = false;
};

double learn_variance(Sums sums, double variance, double starting_variance, VarianceHistory history, bool may_explore) {
  const auto [has_overshot, is_zero_refuted, is_present] = history;
  const auto [optimum, margin] = compute_newton_step(sums, variance);
  // The readings exclude the starting value and cannot tell the present one from zero, so the model may be exact.
  const bool may_be_exact = may_explore && !is_present && !has_overshot && variance > 0 && variance < margin &&
                            variance + margin < starting_variance;
  if (may_be_exact && optimum < (is_zero_refuted ? -variance : margin / 2)) return 0;
  // A tolerance that absorbs less than one degree of freedom gains nothing by shrinking.
  if (optimum < variance && variance * sums[kExpected] < 1) return variance;
  if (may_be_exact && optimum < variance / 2) return std::max(optimum, variance / 4);
  if (std::abs(optimum - variance) < (variance > 0 ? margin / 2 : margin)) return variance;
  if (optimum * kSmallestChange > variance && optimum < variance * kSmallestChange) return variance;
  const double target = has_overshot && variance > 0 ? variance * compute_safe_factor(sums, may_explore) : optimum;
  // One wrong switch state must not pass for a tolerance. So beyond the starting value, it takes many measurable
  // errors.
  const bool may_exceed_start =
      variance >= starting_variance && variance * sums[kExpected] > square(kVisibleSigmaCount);
  return std::clamp(target, variance / kLargestChange,
                    may_exceed_start ? variance * kLargestChange : std::max(variance, starting_variance));
}

// Here `observed` is the derivative of the log likelihood itself, and `expected` the root of a row's information. Lines
// in series measure one sum, so a zone has up to the square of the sum of those. Too little would make the steps
// diverge. Zones can measure one sum too, which only the change of the derivative over the last step shows.
double learn_mean(Sums sums, double mean, double secant_information, bool seems_exact, double smallest_sigma_count) {
  const double prior_information = 1 / square(kResistanceSigma);
  const double information = prior_information + std::max({sums[kInformation], sums[kObservedSquares],
                                                           sums[kExpectedSquares] / 4, secant_information});
  const double sigma = 1 / std::sqrt(information);
  const double step = (sums[kObserved] - (mean * prior_information)) / information;
  if (seems_exact && std::abs(mean + step) < kVisibleSigmaCount * sigma) return 0;
  return std::abs(step) > std::max(smallest_sigma_count * sigma, std::abs(mean) * (kSmallestChange - 1) / 2)
             ? mean + std::clamp(step, -kResistanceSigma, kResistanceSigma)
             : mean;
}

// The starting value counts as `prior_count` tested rows.
double learn_probability(Sums sums, double probability, double starting_probability, double prior_count) {
  const double fault_count = sums[kObserved] + (prior_count * starting_probability);
  const double optimum = std::max(fault_count / (sums[kExpected] + prior_count), kRarestFault);
  // Chance rejects a good row now and then.
  const bool is_higher = optimum > 2 * probability && fault_count > 1 + starting_probability;
  const bool may_exceed_start = probability >= starting_probability && sums[kObserved] > kVisibleSigmaCount;
  if (is_higher) return may_exceed_start ? optimum : std::max(probability, std::min(optimum, starting_probability));
  return optimum < probability / 2 ? optimum : probability;
}

void pool_evidence(const Evidence& evidence, double snapshot_count, Evidence& mean) {
  // Tolerances that are far too small make every feeder suspect, and then only suspect feeders can show it.
  const bool uses_suspect_set = evidence.sums.back() >= kSuspectMajority;
  for (std::size_t index = 0; index < Evidence::kSumsPerSet; ++index) {
    const double sum = evidence.sums[index] + (uses_suspect_set ? evidence.sums[Evidence::kSumsPerSet + index] : 0);
    mean.sums[index] = std::lerp(mean.sums[index], sum, 1 / snapshot_count);
  }
}

}  // namespace

void Evidence::add_zone(grid::Tolerance tolerance, double observed, double expected, double information,
                        bool is_suspect) {
  if (!std::isfinite(observed + expected + information)) return;
  double* sum = &sums[(is_suspect ? kSumsPerSet : 0) + (kSumsPerTolerance * static_cast<std::size_t>(tolerance))];
  for (const double term : {observed, expected, information, square(observed), observed * expected, square(expected)})
    *sum++ += term;
}

double ToleranceLearner::learn_resistance(bool seems_exact, double smallest_sigma_count) {
  const double mean = used_[grid::Tolerance::kResistance];
  // A shared error would show as a tolerance of the impedances first.
  if (mean == 0 && used_[grid::Tolerance::kImpedance] == 0) return 0;
  const Sums sums = get_sums(mean_evidence_, grid::Tolerance::kResistance);
  const double secant = mean == previous_mean_ ? 0 : (previous_derivative_ - sums[kObserved]) / (mean - previous_mean_);
  const double next_mean = learn_mean(sums, mean, secant, seems_exact, smallest_sigma_count);
  if (next_mean != mean) std::tie(previous_mean_, previous_derivative_) = std::pair(mean, sums[kObserved]);
  return next_mean;
}

std::optional<grid::Tolerances> ToleranceLearner::add_snapshot(const grid::Tolerances& used, const Evidence& evidence) {
  snapshot_count_ = used == used_ ? std::min(snapshot_count_ + 1, kPooledSnapshotCount) : 1;
  used_ = used;
  pool_evidence(evidence, snapshot_count_, mean_evidence_);
  // Later, a step that is not significant needs pooled evidence, so that noise causes no stream of changes.
  const bool may_explore = round_count_ < kRoundLimit || snapshot_count_ == kPooledSnapshotCount;
  const double smallest_sigma_count =
      round_count_ < kRoundLimit ? 0.5 : kVisibleSigmaCount / std::sqrt(snapshot_count_);
  round_count_ = std::min(round_count_ + 1, kRoundLimit);
  const bool is_inexact = refutes_exact_model(mean_evidence_, used);
  const bool seems_exact = !is_inexact && std::ranges::any_of(kBranchTolerances, [&](grid::Tolerance tolerance) {
    return used[tolerance] == 0;
  });
  grid::Tolerances proposal;
  for (std::size_t index = 0; const grid::ToleranceDefinition& definition : grid::kToleranceDefinitions) {
    const auto tolerance = static_cast<grid::Tolerance>(index);
    const Sums sums = get_sums(mean_evidence_, tolerance);
    double value = used[tolerance];
    if (tolerance == grid::Tolerance::kResistance) {
      value = learn_resistance(seems_exact, smallest_sigma_count);
    } else if (!grid::is_probability(tolerance)) {
      const bool is_present = is_inexact && std::ranges::count(kBranchTolerances, tolerance) > 0;
      const double starting_variance = square(definition.starting_value);
      value = std::sqrt(is_present && value == 0
                            ? std::clamp(compute_newton_step(sums, 0).optimum, 0.0, starting_variance)
                            : learn_variance(sums, square(value), starting_variance,
                                             {has_overshot_[index], is_zero_refuted_[index], is_present}, may_explore));
      const double step = used[tolerance] > 0 ? value - used[tolerance] : 0;
      has_overshot_[index] |= step * std::exchange(last_steps_[index], step) < 0;
      is_zero_refuted_[index] |= used[tolerance] == 0 && value > 0;
    } else {
      // Few taps may be testable. Unless the model seems exact, those must outweigh one fault at the starting rate.
      const bool has_strong_prior = tolerance == grid::Tolerance::kTapFault && !seems_exact;
      value = learn_probability(sums, value, definition.starting_value,
                                has_strong_prior ? 1 / definition.starting_value : 1);
    }
    proposal.values[index++] = std::clamp(value, definition.minimum, definition.maximum);
  }
  // The biases were fitted to the same sensors, so no residual shows the error that they still share. Without it, the
  // calibrated sensors would confirm the voltage level that they were calibrated to.
  double& calibrated = proposal.values[static_cast<std::size_t>(grid::Tolerance::kCalibratedInstrument)];
  calibrated = std::max(calibrated, kCalibratedInstrumentShare *
                                        grid::apply_fixed_tolerances(fixed_, proposal)[grid::Tolerance::kInstrument]);
  proposal = grid::apply_fixed_tolerances(fixed_, proposal);
  return proposal == used ? std::nullopt : std::optional(proposal);
}

}  // namespace gridse::estimation
