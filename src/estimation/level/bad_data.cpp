#include "estimation/level/bad_data.h"

#include <numeric>
#include <ranges>
#include <utility>

#include "estimation/level/error_regions.h"
#include "estimation/level/gross_error_model.h"
#include "estimation/level/group_start.h"

namespace gridse::estimation {
namespace {

constexpr int kRoundLimit = 48;
// With more measurements, the threshold between groups rises so that a false rejection, which repeats the whole
// network's solve, stays as rare as with this many.
constexpr double kUnadjustedTestCount = 200;
constexpr double kDistantAngle = 0.5;
// A rejected injection that would drop more voltage than this is not restored merely because nothing contradicts it.
constexpr double kCredibleVoltageDrop = 0.1;
constexpr double kRelaxedConstraintSigma = 3e-4;  // pu
// A linearization that a gross error has displaced resolves that error to about 1 / sqrt(this) of its size.
constexpr double kLargestResolvedChiSquare = 400;
// Measurements below this fraction of the largest chi-square wait for a later round.
constexpr double kCandidateFraction = 0.25;
// A measurement with this residual variance is outweighed by those that check it.
constexpr double kOutweighedVariance = 0.6;
constexpr double kCertainProbability = 0.999;
constexpr double kClearProbability = 0.8;
constexpr double kChildRivalRatio = 0.9;
// A child's factor, not a measurement, is the cause if it explains this many times as much.
constexpr double kChildCauseRatio = 3;
constexpr double kModelCauseRatio = 1.2;
// A child is downweighted if its disagreement exceeds this, even if no measurement fails.
constexpr double kDownweightChiSquare = 50;
constexpr double kDownweightFactor = 0.3;
constexpr std::size_t kDeferredRivalLimit = 4;

struct Candidate {
  std::size_t index = 0;
  ResidualStatistics statistics;
  double chi_square = 0;
  FaultAssessment fault;

  [[nodiscard]] bool is_outweighed() const { return statistics.covariance.diagonal().minCoeff() > kOutweighedVariance; }
};

// The active child whose disagreement is furthest above its expected range.
struct WorstChild {
  std::size_t index = 0;
  double excess = 0;
};

// The possible causes of the largest inconsistency in one region.
struct Region {
  std::vector<Candidate> candidates;  // the most likely first
  WorstChild child;
};

template <typename Indices>
std::vector<Candidate> find_candidates(const MeasurementSet& measurements, const Indices& indices,
                                       const Posterior& posterior) {
  std::vector<Candidate> candidates;
  double largest = 0;
  for (const std::size_t index : indices) {
    const Measurement& item = measurements.items[index];
    if (!item.is_active() || item.is_constraint()) continue;
    const ResidualStatistics& statistics = posterior.get_residual_statistics(index);
    const double chi_square = statistics.compute_chi_square();
    if (chi_square > get_rejection_threshold(item)) largest = std::max(largest, chi_square);
    if (chi_square > get_rejection_threshold(item) / 2) candidates.push_back({index, statistics, chi_square});
  }
  if (largest == 0) return {};
  std::erase_if(candidates, [&](const Candidate& entry) { return entry.chi_square < kCandidateFraction * largest; });
  for (Candidate& candidate : candidates) {
    const Measurement& item = measurements.items[candidate.index];
    candidate.fault = assess_fault(item, measurements.get_contributions(item), candidate.statistics,
                                   std::max(1.0, largest / kLargestResolvedChiSquare));
  }
  std::erase_if(candidates, [](const Candidate& candidate) { return std::isnan(candidate.fault.score); });
  std::ranges::stable_sort(candidates, std::greater(), [](const Candidate& entry) { return entry.fault.score; });
  return candidates;
}

std::vector<double> compute_child_excesses(const Problem& problem, const Posterior& posterior) {
  std::vector<double> excesses(problem.children.size());
  for (std::size_t child = 0; child < excesses.size(); ++child) {
    if (problem.children[child].weight < 1) continue;
    const ChiSquare disagreement = posterior.compute_child_disagreement(child);
    excesses[child] = std::max(0.0, disagreement.value - (2 * disagreement.degrees_of_freedom));
  }
  return excesses;
}

auto list_deferred_measurements(const ChildFactor& child) {
  return std::views::iota(std::size_t{child.first_measurement},
                          child.first_measurement + child.factor->deferred.items.size());
}

std::vector<Region> find_separate_regions(const Problem& problem, const Posterior& posterior) {
  const std::vector<double> excesses = compute_child_excesses(problem, posterior);
  const double test_count = has_groups(problem) ? static_cast<double>(problem.measurements.items.size()) : 0;
  const double margin = 2 * std::log(std::max(1.0, test_count / kUnadjustedTestCount));
  std::vector<double> scores(excesses.size());
  for (std::size_t child = 0; child < scores.size(); ++child) {
    scores[child] = excesses[child] > kDownweightChiSquare ? excesses[child] : 0;
    for (const std::size_t index : list_deferred_measurements(problem.children[child])) {
      const Measurement& item = problem.measurements.items[index];
      const double chi_square = posterior.get_residual_statistics(index).compute_chi_square();
      if (item.is_active() && !item.is_constraint() && chi_square > get_rejection_threshold(item) + margin)
        scores[child] = std::max(scores[child], chi_square);
    }
  }
  std::vector<Region> regions;
  for (const std::vector<Index>& children : find_error_regions(problem, scores)) {
    std::vector<std::size_t> indices;
    for (const Index child : children)
      std::ranges::copy(list_deferred_measurements(problem.children[child]), std::back_inserter(indices));
    const Index worst = std::ranges::max(children, {}, [&](Index child) { return excesses[child]; });
    regions.push_back({find_candidates(problem.measurements, indices, posterior), {worst, excesses[worst]}});
  }
  return regions;
}

// Returns the regions in which a test fails.
std::vector<Region> find_regions(const Problem& problem, const Posterior& posterior, RejectionPolicy policy) {
  if (policy == RejectionPolicy::kMostLikely && !problem.children.empty())
    return find_separate_regions(problem, posterior);
  Region region{
      find_candidates(problem.measurements, std::views::iota(0UL, problem.measurements.items.size()), posterior)};
  if (region.candidates.empty()) return {};
  for (std::size_t child = 0; const double excess : compute_child_excesses(problem, posterior)) {
    if (excess > region.child.excess) region.child = {child, excess};
    ++child;
  }
  return {std::move(region)};
}

class BadDataSearch {
 public:
  BadDataSearch(Level& level, RejectionPolicy policy)
      : level_(&level), policy_(policy), was_restored_(level.get_problem().measurements.items.size()) {
    if (policy == RejectionPolicy::kMostLikely) relax_open_branch_constraints();
    reject_distant_angles();
  }

  LocalEstimate run_rounds() {
    for (int round = 0;; ++round) {
      const bool is_plausible = update_linearization();

      Posterior posterior = Posterior::solve_locally(*level_);
      const std::vector<Region> regions = find_regions(level_->get_problem(), posterior, policy_);
      const bool is_consistent =
          is_plausible && std::ranges::all_of(regions, [](const Region& region) { return region.candidates.empty(); });
      bool is_changed = false;
      if (round < kRoundLimit) {
        for (const Region& region : regions)
          is_changed |=
              region.candidates.empty() ? is_plausible && downweight_child(region.child) : remove_cause(region);
        if (is_consistent && regions.empty()) is_changed = restore_consistent_measurements(posterior);
      }
      if (!is_changed) {
        if (is_consistent) return {Consistency::kConsistent, std::move(posterior)};
        return {is_plausible ? Consistency::kInconsistent : Consistency::kDiverged, std::move(posterior)};
      }
    }
  }

  // Undoes the changes that only served the search. Returns whether there were any.
  bool restore_problem() {
    for (const auto& [index, weight] : constraint_weights_) level_->set_measurement_weight(index, weight);
    return !constraint_weights_.empty();
  }

 private:
  // Returns false if no plausible voltages fit.
  bool update_linearization() {
    if (!needs_linearization_point_) {
      level_->eliminate_undamped();
    } else if (level_->find_linearization_point()) {
      needs_linearization_point_ = false;
    } else {
      level_->eliminate_at_start();
    }
    return !needs_linearization_point_;
  }

  void reject_candidate(const Candidate& candidate, FaultCause cause) {
    const Measurement& item = level_->get_problem().measurements.items[candidate.index];
    const double variance = candidate.statistics.covariance(0, 0);
    const double voltage_change =
        std::abs(candidate.statistics.residuals[0]) * (1 - variance) / (variance * item.weights[0]);
    const bool is_small = item.get_row_count() == 1 ? voltage_change < kHarmlessVoltageChange
                                                    : item.path_impedance > 0 && is_harmless(candidate);
    if (!is_small) needs_linearization_point_ = true;
    level_->set_measurement_state(candidate.index, MeasurementState::kRejected, cause);
  }

  // An angle far from the median frame would ruin the first linearization. It is restored if it proves consistent.
  void reject_distant_angles() {
    const Problem& problem = level_->get_problem();
    for (std::size_t index = 0; index < problem.measurements.items.size(); ++index) {
      const Measurement& item = problem.measurements.items[index];
      if (item.kind != MeasurementKind::kAngle || !item.is_active()) continue;
      const Complex residual = compute_residual(item, problem.measurements.get_terms(item), problem.voltages);
      if (std::abs(residual.real()) > kDistantAngle) level_->set_measurement_state(index, MeasurementState::kRejected);
    }
  }

  // A zero injection beside an open switch can be wrong, but an exact constraint has no residual to test.
  void relax_open_branch_constraints() {
    const std::vector<Measurement>& items = level_->get_problem().measurements.items;
    for (std::size_t index = 0; index < items.size(); ++index) {
      if (!items[index].is_constraint() || !items[index].is_at_open_branch) continue;
      constraint_weights_.emplace_back(index, items[index].weights[0]);
      level_->set_measurement_weight(index, 1 / kRelaxedConstraintSigma);
    }
  }

  [[nodiscard]] bool is_credible(const Measurement& item) const {
    const Problem& problem = level_->get_problem();
    const double size = compute_magnitude(item.value);
    return (!item.is_outsized && size * item.path_impedance < kCredibleVoltageDrop) ||
           compute_magnitude(compute_residual(item, problem.measurements.get_terms(item), problem.voltages)) < size / 2;
  }

  // Undoes rejections that only another error had caused.
  bool restore_consistent_measurements(const Posterior& posterior) {
    const std::vector<Measurement>& items = level_->get_problem().measurements.items;
    bool is_changed = false;
    for (std::size_t index = 0; index < items.size(); ++index) {
      if (items[index].state != MeasurementState::kRejected || was_restored_[index]) continue;
      const double chi_square = posterior.get_residual_statistics(index).compute_chi_square();
      if (chi_square > get_rejection_threshold(items[index]) / 2) continue;
      if (!is_credible(items[index])) continue;
      level_->set_measurement_state(index, MeasurementState::kActive);
      was_restored_[index] = is_changed = needs_linearization_point_ = true;
    }
    return is_changed;
  }

  // The child can then no longer make good measurements fail, or move other feeders' voltages. It ends up suspect.
  bool downweight_child(WorstChild child) {
    if (policy_ == RejectionPolicy::kCertain || child.excess == 0) return false;
    level_->set_child_weight(child.index, kDownweightFactor / std::sqrt(child.excess));
    needs_linearization_point_ = true;
    return true;
  }

  // If a few measurements are rivals and one of them lies on the border, the next level can tell them apart.
  bool defer_rivals(std::span<const Candidate> rivals) {
    const Problem& problem = level_->get_problem();
    const auto is_on_border = [&](const Candidate& rival) {
      return std::ranges::all_of(problem.measurements.get_terms(problem.measurements.items[rival.index]),
                                 [&](const Term& term) { return problem.is_border[term.bus]; });
    };
    if (rivals.size() < 2 || rivals.size() > kDeferredRivalLimit || std::ranges::none_of(rivals, is_on_border))
      return false;
    std::vector<std::size_t> indices(rivals.size());
    std::ranges::transform(rivals, indices.begin(), &Candidate::index);
    level_->defer_to_parent(indices);
    needs_linearization_point_ = true;
    return true;
  }

  [[nodiscard]] bool is_harmless(const Candidate& candidate) const {
    const Measurement& item = level_->get_problem().measurements.items[candidate.index];
    if (item.kind != MeasurementKind::kPower) return false;
    const double error = std::sqrt(candidate.chi_square / candidate.statistics.covariance.diagonal().minCoeff());
    return error / std::ranges::max(item.weights) * item.path_impedance < kHarmlessVoltageChange;
  }

  bool reject_most_likely(std::span<const Candidate> candidates) {
    const Candidate& best = candidates[0];
    double total_odds = 0;
    std::size_t rival_count = 0;
    for (const Candidate& candidate : candidates) {
      const double odds = std::exp(candidate.fault.score - best.fault.score);
      total_odds += odds;
      if (odds > 1 - kCertainProbability) ++rival_count;
    }
    const auto rivals = candidates.first(rival_count);
    const bool is_certain = best.fault.cause == FaultCause::kSensor && 1 / total_odds > kCertainProbability;
    if (policy_ == RejectionPolicy::kCertain && !is_certain) return false;
    if (defer_rivals(rivals)) return true;
    const bool may_be_switch = std::ranges::any_of(
        rivals, [](const Candidate& rival) { return rival.fault.cause == FaultCause::kClosedSwitch; });
    const bool is_clear = best.fault.cause != FaultCause::kSensor ||
                          (1 / total_odds > kClearProbability && !may_be_switch) ||
                          std::ranges::all_of(rivals, [&](const Candidate& rival) { return is_harmless(rival); });
    reject_candidate(best, is_clear ? best.fault.cause : FaultCause::kUnclear);
    return true;
  }

  // Returns false if the policy allows no removal.
  bool remove_cause(const Region& region) {
    const std::span candidates = region.candidates;
    const Candidate& best = candidates[0];
    if (best.is_outweighed() && level_->get_problem().children.empty()) return reject_outweighed(candidates);

    const auto [child, child_excess] = region.child;
    double explained = 0;
    for (const Candidate& candidate : candidates) {
      explained = best.is_outweighed() && candidate.is_outweighed() ? explained + candidate.chi_square
                                                                    : std::max(explained, candidate.chi_square);
    }
    // A child without readings can fail only through a model error, and loses nothing if it is downweighted wrongly.
    const bool has_readings =
        child_excess == 0 || !level_->get_problem().children[child].factor->is_mostly_constraints();
    if (child_excess >
        (has_readings ? kChildCauseRatio * explained : (kModelCauseRatio * explained) + kDownweightChiSquare)) {
      return downweight_child(region.child);
    }
    if (policy_ == RejectionPolicy::kCertain && child_excess > kChildRivalRatio * explained) {
      // The child that holds a deferred voltage reading's bus always explains it too, but only by an implausible flow.
      const Measurement& item = level_->get_problem().measurements.items[best.index];
      if (item.get_row_count() != 1 || !best.is_outweighed()) return false;
    }
    return best.is_outweighed() ? reject_outweighed(candidates) : reject_most_likely(candidates);
  }

  // Outweighed measurements hardly affect each other's residuals, so one round can reject many.
  bool reject_outweighed(std::span<const Candidate> candidates) {
    for (const Candidate& candidate : candidates) {
      const Measurement& item = level_->get_problem().measurements.items[candidate.index];
      const bool has_failed = candidate.chi_square > get_rejection_threshold(item);
      if (&candidate == candidates.data() || (candidate.is_outweighed() && has_failed)) {
        reject_candidate(candidate, FaultCause::kSensor);
      }
    }
    return true;
  }

  Level* level_;
  RejectionPolicy policy_;
  bool needs_linearization_point_ = true;
  std::vector<bool> was_restored_;
  std::vector<std::pair<std::size_t, double>> constraint_weights_;
};

}  // namespace

double get_rejection_threshold(const Measurement& item) {
  return item.weights[0] > 0 && item.weights[1] > 0 ? 21.6 : 18.2;
}

LocalEstimate estimate_level(Level& level, RejectionPolicy policy) {
  Consistency consistency = Consistency::kConsistent;
  if (policy != RejectionPolicy::kNone) {
    BadDataSearch search(level, policy);
    LocalEstimate estimate = search.run_rounds();
    consistency = estimate.consistency;
    if (!search.restore_problem() && consistency != Consistency::kDiverged) return estimate;
    if (consistency == Consistency::kDiverged) consistency = Consistency::kInconsistent;
  }
  if (!level.find_linearization_point()) {
    consistency = Consistency::kDiverged;
    level.eliminate_undamped();
  }
  return {consistency, Posterior::solve_locally(level)};
}

}  // namespace gridse::estimation
