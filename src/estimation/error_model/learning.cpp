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
#include <vector>

#include "estimation/error_model/constants.h"
#include "estimation/linear/complex_math.h"

namespace gridse::estimation {
namespace {

// The evidence is the mean of about this many snapshots.
constexpr double kPooledSnapshotCount = 8;
// A variance changes only by more than the first factor, and in one step by at most the second.
constexpr double kSmallestChange = 1.25;
constexpr double kLargestChange = 16;
// The tolerance of the impedances shrinks only to its optimum plus this many standard deviations. Those assume
// independent rows, which the lines of a mesh are not.
constexpr double kImpedanceSigmaCount = 3;
// The prior standard deviation of the shared resistance error, which is that of 12 K. It also bounds a step.
constexpr double kResistanceSigma = 0.05;
// Wrong switch states do not explain that the suspect feeders outnumber the others by this many.
constexpr double kSuspectMajority = 4;
// The systematic sigmas then settle at the other half of the variance of the voltage level.
constexpr double kCalibratedInstrumentShare = std::numbers::sqrt2 / 2;
// A real grid has both of these errors, and an exact model has neither.
constexpr std::array kBranchTolerances{grid::Tolerance::kImpedance, grid::Tolerance::kRatio};
constexpr std::array kEquipmentTolerances{grid::Tolerance::kImpedance, grid::Tolerance::kRatio,
                                          grid::Tolerance::kInstrument};
// These are a part of the noise against which the errors of the branches are judged.
constexpr std::array kHeldTolerances{grid::Tolerance::kHeldVoltage, grid::Tolerance::kHeldPower};
// These describe changes that follow the weather and the time of day, which calm snapshots say nothing about. So each
// has a lowest learned value, whose error bars cover a change of 45% of the loads or all of the generation.
constexpr auto kDriftMinimums = std::to_array<std::pair<grid::Tolerance, double>>({
    {grid::Tolerance::kCommonLoad, 0.1},
    {grid::Tolerance::kCommonGeneration, 0.25},
});
// A tolerance that absorbs more may exceed its starting value by itself.
constexpr double kSufficientDegreesOfFreedom = 16;
// The log likelihood ratio that decides for an exact model. Biased instruments subtract at most as much.
constexpr double kDecisiveLogRatio = 4;
// That of two standard deviations, at which a tolerance is not set to 0.
constexpr double kDoubtfulLogRatio = 2;
// That by which each tolerance must then exclude its starting value: odds of 55.
constexpr double kExcludingLogRatio = 4;

enum Sum : std::size_t { kObserved, kExpected, kInformation, kObservedSquares, kProducts, kExpectedSquares };
using Sums = std::span<const double, Evidence::kSumsPerTolerance>;

Sums get_sums(const Evidence& evidence, grid::Tolerance tolerance) {
  return Sums(&evidence.sums[Sums::extent * static_cast<std::size_t>(tolerance)], Sums::extent);
}

struct NewtonStep {
  double optimum;
  double margin;  // kVisibleSigmaCount standard deviations of `optimum`
  double information = 0;
};

NewtonStep compute_newton_step(Sums sums, double variance) {
  if (!(sums[kInformation] > 0 && sums[kExpected] > 0)) return {variance, std::numeric_limits<double>::infinity()};
  const double ratio = std::max(sums[kObserved] / sums[kExpected], 1 / kLargestChange);
  const double scatter =
      ((sums[kObservedSquares] / square(ratio)) - (2 * sums[kProducts] / ratio) + sums[kExpectedSquares]) / 2;
  const double information = std::max(sums[kInformation], std::min(scatter, sums[kExpected] / variance));
  return {variance + ((sums[kObserved] - sums[kExpected]) / information),
          kVisibleSigmaCount * std::sqrt(2 / information), information};
}

// Log likelihood ratios of an exact model.
struct ExactnessEvidence {
  double support = 0;        // over the present tolerances
  double contradiction = 0;  // of the best tolerances over it
};

// The sums are those of n equal normal errors, of whose variance `noise_share` remains without the tolerance.
ExactnessEvidence compute_exactness_evidence(const Evidence& mean, const grid::Tolerances& used,
                                             grid::Tolerance tolerance) {
  const Sums sums = get_sums(mean, tolerance);
  const double variance = square(used[tolerance]);
  ExactnessEvidence evidence;
  const double information = compute_newton_step(sums, variance).information;
  if (information == 0) return evidence;
  const double ratio = std::max(sums[kObserved] / sums[kExpected], kLeverageError);
  const double noise_share = std::max(1 - (variance * sums[kInformation] / sums[kExpected]), kLeverageError);
  if (const double excess = ratio / noise_share; excess > 1)
    evidence.contradiction = square(sums[kExpected]) / information * (excess - 1 - std::log(excess)) / 2;
  // The rows' own information gives an upper bound of that share. Smaller residuals show the true one.
  const double share = std::min(noise_share, ratio);
  if (share < 1)
    evidence.support = -variance * sums[kExpected] * ((std::log(share) / (1 - share)) + (ratio / share)) / 2;
  return evidence;
}

// Returns the log likelihood ratio of 0 over `starting_variance`, for the same model of the sums with `observed`.
double compute_start_log_ratio(Sums sums, double observed, double snapshot_count, double variance,
                               double starting_variance) {
  if (!(sums[kInformation] > 0 && sums[kExpected] > 0)) return 0;
  const double total = sums[kExpected] / sums[kInformation];
  const double noise = std::max(total - variance, kLeverageError * variance);
  // Residuals below the noise are chance, or the stated sigmas are too large.
  const double excess = std::max((observed / sums[kInformation]) - noise, 0.0);
  // The errors persist, while the noise of their mean square falls.
  const double mean_noise = noise / std::sqrt(snapshot_count);
  const double gain = starting_variance / mean_noise;
  return sums[kExpected] * total * (std::log1p(gain) - ((1 + (excess / mean_noise)) * gain / (1 + gain))) / 2;
}

// Returns the optimum plus `sigma_count` standard deviations, which a chance result cannot bring near 0.
double compute_upper_variance(Sums sums, double variance, double sigma_count = 1) {
  const auto [optimum, margin, information] = compute_newton_step(sums, variance);
  if (information == 0) return margin;
  const double positive_optimum = std::max(optimum, 0.0);
  const double scale = std::max(1 + ((positive_optimum - variance) * information / sums[kExpected]), 0.0);
  return positive_optimum + (sigma_count * scale * margin / kVisibleSigmaCount);
}

double compute_trial_value(grid::Tolerance tolerance) {
  return grid::Tolerances()[tolerance] / std::sqrt(kLargestChange);
}

struct AbsenceTest {
  bool may_be_exact = false;
  bool may_explore = false;
  double snapshot_count = 0;  // of the evidence
};

// Returns the next value of a tolerance of the branches, unless it is learned like any other. A large tolerance absorbs
// the residuals of the rows that could judge it best. So a small one is tried first, and withdrawn unless it decides.
std::optional<double> test_absence(const Evidence& mean, const grid::Tolerances& used, grid::Tolerance tolerance,
                                   AbsenceTest test, bool& has_failed) {
  if (used[tolerance] == 0) return test.may_be_exact ? std::optional(0.0) : std::nullopt;
  const double starting_value = grid::kToleranceDefinitions[static_cast<std::size_t>(tolerance)].starting_value;
  const double trial_value = compute_trial_value(tolerance);
  const Sums sums = get_sums(mean, tolerance);
  const auto excludes_start = [&](double observed, double snapshot_count) {
    // Each further snapshot is a further chance of a false result.
    return compute_start_log_ratio(sums, observed, snapshot_count, square(used[tolerance]), square(starting_value)) >
           kExcludingLogRatio + std::log(snapshot_count);
  };
  const auto [support, contradiction] = compute_exactness_evidence(mean, used, tolerance);
  if (test.may_be_exact && test.may_explore && contradiction < kDoubtfulLogRatio) {
    // The rows of a mesh or a chain may share a few residuals, which their own information does not show.
    if (support > square(kVisibleSigmaCount) / 2 || excludes_start(sums[kObserved], test.snapshot_count)) return 0;
    if (support > 0 && used[tolerance] > trial_value && !has_failed) return trial_value;
  }
  if (used[tolerance] != trial_value) return std::nullopt;
  // The noise of one snapshot must not end a trial that can succeed.
  const bool can_succeed = excludes_start(0, kPooledSnapshotCount);
  if (can_succeed && test.may_be_exact && test.snapshot_count < kPooledSnapshotCount &&
      contradiction < 2 * kDoubtfulLogRatio)
    return trial_value;
  has_failed = !can_succeed || contradiction >= kDoubtfulLogRatio;
  return std::min(std::sqrt(compute_upper_variance(sums, square(trial_value))), starting_value);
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
  // The model is not exact, and so has this error.
  bool is_present = false;
  double sigma_count = 1;  // by which it then stays above its optimum
};

double learn_variance(Sums sums, double variance, double starting_variance, VarianceHistory history, bool may_explore) {
  const auto [has_overshot, is_zero_refuted, is_present, sigma_count] = history;
  const auto [optimum, margin, information] = compute_newton_step(sums, variance);
  // The readings exclude the starting value and cannot tell the present one from zero, so the error may be absent.
  const bool may_be_exact = may_explore && !is_present && !has_overshot && variance > 0 && variance < margin &&
                            variance + margin < starting_variance;
  if (may_be_exact && optimum < (is_zero_refuted ? -variance : margin / 2)) return 0;
  // A tolerance that absorbs less than one degree of freedom gains nothing by shrinking.
  if (optimum < variance && variance * sums[kExpected] < 1) return variance;
  if (may_be_exact && optimum < variance / 2) return std::max(optimum, variance / 4);
  if (std::abs(optimum - variance) < (variance > 0 ? margin / 2 : margin)) return variance;
  if (optimum * kSmallestChange > variance && optimum < variance * kSmallestChange) return variance;
  double target = has_overshot && variance > 0 ? variance * compute_safe_factor(sums, may_explore) : optimum;
  if (is_present && target < variance) {
    // In a mesh the information is too low, and so is the optimum.
    target = std::max({target, compute_upper_variance(sums, variance, sigma_count), variance / 4});
    if (target * kSmallestChange > variance * (1 + kLeverageError)) return variance;
  }
  // One wrong switch state must not pass for a tolerance. So beyond the starting value, it takes many measurable
  // errors.
  const bool may_exceed_start =
      variance >= starting_variance && variance * sums[kExpected] > kSufficientDegreesOfFreedom;
  return std::clamp(target, variance / kLargestChange,
                    may_exceed_start ? variance * kLargestChange : std::max(variance, starting_variance));
}

// A network may have only a few load factors. The normal approximation of learn_variance can then never exclude the
// present variance, while the likelihood of their chi-square can.
bool is_variance_too_large(Sums sums, double variance) {
  const double ratio = std::max(sums[kObserved] / sums[kExpected], kLeverageError);
  const double row_count = square(sums[kExpected]) / sums[kInformation];
  return variance * sums[kExpected] > 1 && ratio < 1.0 / 4 &&
         row_count * (ratio - 1 - std::log(ratio)) / 2 > kDoubtfulLogRatio;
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

// With few sensors, a tolerance of the equipment lacks the degrees of freedom to exceed its starting value by itself.
// If the residuals of all such tolerances are too large together, they rise by one factor: its optimum plus 1 sigma.
void raise_equipment_tolerances(const Evidence& mean, const grid::Tolerances& used, const grid::FixedTolerances& fixed,
                                grid::Tolerances& proposal) {
  double observed = 0;
  double expected = 0;
  double observed_squares = 0;
  bool is_start_refuted = true;
  std::vector<std::size_t> indices;
  for (const grid::Tolerance tolerance : kEquipmentTolerances) {
    const auto index = static_cast<std::size_t>(tolerance);
    const Sums sums = get_sums(mean, tolerance);
    const double variance = square(used[tolerance]);
    const double starting_value = grid::kToleranceDefinitions[index].starting_value;
    if (fixed[index] || used[tolerance] < starting_value || proposal[tolerance] < used[tolerance] ||
        variance * sums[kExpected] > kSufficientDegreesOfFreedom)
      continue;
    indices.push_back(index);
    observed += variance * sums[kObserved];
    expected += variance * sums[kExpected];
    observed_squares += square(variance) * sums[kObservedSquares];
    is_start_refuted &= used[tolerance] > starting_value;
  }
  // One zone, such as that of a wrong switch state, has at most one term in the sum for each tolerance.
  const bool is_from_several_zones = square(observed) > kEquipmentTolerances.size() * observed_squares;
  if (indices.size() < 2 || !is_from_several_zones || expected < kSufficientDegreesOfFreedom / 4) return;
  const double sigma = std::sqrt(2 / expected);
  if (observed < (is_start_refuted ? 1 : 1 + (2 * sigma)) * expected) return;
  const double factor = std::sqrt(std::min((1 + sigma) * observed / expected, kLargestChange));
  for (const std::size_t index : indices)
    proposal.values[index] = std::min(factor * used.values[index], grid::kToleranceDefinitions[index].maximum);
}

// Raises the values of `proposal` that calm snapshots would lower without proof.
void limit_narrowing(const Evidence& mean, const grid::Tolerances& used, bool is_exact, grid::Tolerances& proposal) {
  const auto raise_value = [&](grid::Tolerance tolerance, double minimum) {
    proposal.values[static_cast<std::size_t>(tolerance)] = std::max(proposal[tolerance], minimum);
  };
  for (const auto& [tolerance, minimum] : kDriftMinimums) raise_value(tolerance, minimum);
  // Held voltages that drift less than they could make the transformers above them seem better than they are.
  const Sums held_sums = get_sums(mean, grid::Tolerance::kHeldVoltage);
  if (is_exact || !(2 * held_sums[kObserved] < held_sums[kExpected])) return;
  for (const grid::Tolerance tolerance : {grid::Tolerance::kRatio, grid::Tolerance::kTapFault})
    raise_value(tolerance, std::min(used[tolerance], grid::Tolerances()[tolerance]));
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

bool ToleranceLearner::may_model_be_exact(bool may_explore) {
  ExactnessEvidence branches;
  bool is_start_excluded = false;
  for (const grid::Tolerance tolerance : kBranchTolerances) {
    const auto index = static_cast<std::size_t>(tolerance);
    if (fixed_[index].value_or(0) > 0) return false;
    if (fixed_[index]) continue;
    const auto [support, contradiction] = compute_exactness_evidence(mean_evidence_, used_, tolerance);
    branches = {branches.support + support, branches.contradiction + contradiction};
    is_start_excluded |= 2 * used_[tolerance] < grid::kToleranceDefinitions[index].starting_value;
  }
  if (std::ranges::any_of(kBranchTolerances, [&](grid::Tolerance tolerance) { return used_[tolerance] == 0; })) {
    // The mean of several snapshots has less noise, unless their readings repeat.
    const bool is_refuted = branches.contradiction * std::sqrt(snapshot_count_) > square(kVisibleSigmaCount) / 2;
    is_exactness_refuted_ |= is_refuted;
    return !is_refuted;
  }
  // Stated sigmas may include the errors of the instruments, so those alone must not decide for the branches.
  const double instrument_support =
      compute_exactness_evidence(mean_evidence_, used_, grid::Tolerance::kInstrument).support;
  const double support =
      branches.support + std::clamp(instrument_support, -kDecisiveLogRatio, std::max(branches.support, 0.0));
  if (!may_explore || support <= (is_start_excluded ? 0 : kDecisiveLogRatio)) return false;
  return is_exactness_refuted_ ? snapshot_count_ == kPooledSnapshotCount && branches.contradiction == 0
                               : branches.contradiction < kDoubtfulLogRatio;
}

double ToleranceLearner::learn_sigma(grid::Tolerance tolerance, bool is_present, bool may_explore) {
  const auto index = static_cast<std::size_t>(tolerance);
  const Sums sums = get_sums(mean_evidence_, tolerance);
  const double starting_variance = square(grid::kToleranceDefinitions[index].starting_value);
  double value = std::sqrt(is_present && used_[tolerance] == 0
                               ? std::min(compute_upper_variance(sums, 0), starting_variance)
                               : learn_variance(sums, square(used_[tolerance]), starting_variance,
                                                {has_overshot_[index], is_zero_refuted_[index], is_present,
                                                 tolerance == grid::Tolerance::kImpedance ? kImpedanceSigmaCount : 1},
                                                may_explore));
  const bool is_common = tolerance == grid::Tolerance::kCommonLoad || tolerance == grid::Tolerance::kCommonGeneration;
  if (is_common && value == used_[tolerance] && is_variance_too_large(sums, square(value))) value /= 2;
  const double step = used_[tolerance] > 0 ? value - used_[tolerance] : 0;
  has_overshot_[index] |= step * std::exchange(last_steps_[index], step) < 0;
  is_zero_refuted_[index] |= used_[tolerance] == 0 && value > 0;
  return value;
}

double ToleranceLearner::learn_instrument(bool may_be_exact, bool has_exact_branches, bool may_explore) {
  constexpr grid::Tolerance kTolerance = grid::Tolerance::kInstrument;
  const auto [support, contradiction] = compute_exactness_evidence(mean_evidence_, used_, kTolerance);
  // Unless the lines or the transformers have proven exact, a few agreeing sensors may be chance.
  const bool is_absent = may_be_exact && may_explore && !is_zero_refuted_[static_cast<std::size_t>(kTolerance)] &&
                         support > (has_exact_branches ? 0 : kDoubtfulLogRatio) && contradiction < kDoubtfulLogRatio;
  return is_absent ? 0 : learn_sigma(kTolerance, !may_be_exact, may_explore);
}

void ToleranceLearner::resume_learning(const grid::Tolerances& used) {
  round_count_ = kRoundLimit;
  for (const grid::Tolerance tolerance : kBranchTolerances) {
    is_zero_refuted_[static_cast<std::size_t>(tolerance)] =
        used[tolerance] > 0 && used[tolerance] != compute_trial_value(tolerance);
  }
}

std::optional<grid::Tolerances> ToleranceLearner::add_snapshot(const grid::Tolerances& used, const Evidence& evidence) {
  if (round_count_ == 0 && used != grid::apply_fixed_tolerances(fixed_)) resume_learning(used);
  snapshot_count_ = used == used_ ? std::min(snapshot_count_ + 1, kPooledSnapshotCount) : 1;
  used_ = used;
  pool_evidence(evidence, snapshot_count_, mean_evidence_);
  // Later, a step that is not significant needs pooled evidence, so that noise causes no stream of changes.
  const bool may_explore = round_count_ < kRoundLimit || snapshot_count_ == kPooledSnapshotCount;
  const double smallest_sigma_count =
      round_count_ < kRoundLimit ? 0.5 : kVisibleSigmaCount / std::sqrt(snapshot_count_);
  round_count_ = std::min(round_count_ + 1, kRoundLimit);
  grid::Tolerances proposal;
  const auto get_proposed = [&](grid::Tolerance tolerance) -> double& {
    return proposal.values[static_cast<std::size_t>(tolerance)];
  };
  // Overstated noise leaves residuals as small as those of an exact model.
  bool is_noise_overstated = false;
  for (const grid::Tolerance tolerance : kHeldTolerances) {
    get_proposed(tolerance) = learn_sigma(tolerance, /*is_present=*/false, may_explore);
    is_noise_overstated |= !fixed_[static_cast<std::size_t>(tolerance)] && get_proposed(tolerance) < used[tolerance];
  }
  const bool may_be_exact = may_model_be_exact(may_explore && !is_noise_overstated);
  for (const grid::Tolerance tolerance : kBranchTolerances) {
    const std::optional<double> value =
        test_absence(mean_evidence_, used, tolerance, {may_be_exact, may_explore, snapshot_count_},
                     is_zero_refuted_[static_cast<std::size_t>(tolerance)]);
    get_proposed(tolerance) = value ? *value : learn_sigma(tolerance, /*is_present=*/true, may_explore);
  }
  // A network may have too few transformers to judge their ratios.
  const bool is_exact =
      may_be_exact && grid::apply_fixed_tolerances(fixed_, proposal)[grid::Tolerance::kImpedance] == 0;
  for (std::size_t index = 0; const grid::ToleranceDefinition& definition : grid::kToleranceDefinitions) {
    const auto tolerance = static_cast<grid::Tolerance>(index);
    double& value = get_proposed(tolerance);
    if (tolerance == grid::Tolerance::kResistance) {
      value = learn_resistance(is_exact, smallest_sigma_count);
    } else if (grid::is_probability(tolerance)) {
      // Few rows may be testable. Unless the model is exact, those must outweigh one fault at the starting rate.
      value = learn_probability(get_sums(mean_evidence_, tolerance), used[tolerance], definition.starting_value,
                                is_exact ? 1 : 1 / definition.starting_value);
    } else if (tolerance == grid::Tolerance::kInstrument) {
      value = learn_instrument(may_be_exact, is_exact || proposal[grid::Tolerance::kRatio] == 0, may_explore);
    } else if (std::ranges::count(kBranchTolerances, tolerance) + std::ranges::count(kHeldTolerances, tolerance) == 0) {
      // In a mesh, a calibration corrects the impedances only for the mean flows.
      value = learn_sigma(tolerance, tolerance == grid::Tolerance::kCalibratedImpedance && !is_exact, may_explore);
    }
    value = std::clamp(value, definition.minimum, definition.maximum);
    ++index;
  }
  limit_narrowing(mean_evidence_, used, is_exact, proposal);
  if (may_explore) raise_equipment_tolerances(mean_evidence_, used, fixed_, proposal);
  // The biases were fitted to the same sensors, so no residual shows the error that they still share. Without it, the
  // calibrated sensors would confirm the voltage level that they were calibrated to.
  double& calibrated = get_proposed(grid::Tolerance::kCalibratedInstrument);
  calibrated = std::max(calibrated, kCalibratedInstrumentShare *
                                        grid::apply_fixed_tolerances(fixed_, proposal)[grid::Tolerance::kInstrument]);
  proposal = grid::apply_fixed_tolerances(fixed_, proposal);
  return proposal == used ? std::nullopt : std::optional(proposal);
}

}  // namespace gridse::estimation
