#include "estimation/level/bad_data.h"

#include "estimation/level/gross_error_model.h"

namespace gridse::estimation {
namespace {

constexpr int kRoundLimit = 48;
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

// Returns the measurements that could explain the largest inconsistency, the most likely first.
std::vector<Candidate> find_candidates(const Level& level, const Posterior& posterior) {
  const MeasurementSet& measurements = level.get_problem().measurements;
  std::vector<Candidate> candidates;
  double largest = 0;
  for (std::size_t index = 0; index < measurements.items.size(); ++index) {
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

class BadDataSearch {
 public:
  BadDataSearch(Level& level, RejectionPolicy policy)
      : level_(&level), policy_(policy), was_restored_(level.get_problem().measurements.items.size()) {
    if (policy == RejectionPolicy::kMostLikely) relax_open_branch_constraints();
    reject_distant_angles();
  }

  LocalEstimate run_rounds() {
    for (int round = 0;; ++round) {
      const bool is_plausible = level_->find_linearization_point();
      if (!is_plausible) level_->eliminate_at_start();
      Posterior posterior = Posterior::solve_locally(*level_);
      const std::vector<Candidate> candidates = find_candidates(*level_, posterior);
      if (candidates.empty() && is_plausible) {
        if (round >= kRoundLimit) return {Consistency::kConsistent, std::move(posterior)};
        if (policy_ == RejectionPolicy::kMostLikely && downweight_worst_child(posterior)) continue;
        if (!restore_consistent_measurements(posterior)) return {Consistency::kConsistent, std::move(posterior)};
      } else if (candidates.empty() || round >= kRoundLimit || !remove_cause(posterior, candidates)) {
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
    return size * item.path_impedance < kCredibleVoltageDrop ||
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
      was_restored_[index] = is_changed = true;
    }
    return is_changed;
  }

  // Returns the active child whose disagreement is furthest above its expected range, and that excess.
  [[nodiscard]] std::pair<std::size_t, double> find_worst_child(const Posterior& posterior) const {
    std::pair<std::size_t, double> worst{0, 0};
    for (std::size_t child = 0; child < level_->get_problem().children.size(); ++child) {
      if (level_->get_problem().children[child].weight < 1) continue;
      const ChiSquare disagreement = posterior.compute_child_disagreement(child);
      const double excess = disagreement.value - (2 * disagreement.degrees_of_freedom);
      if (excess > worst.second) worst = {child, excess};
    }
    return worst;
  }

  bool downweight_worst_child(const Posterior& posterior) {
    const auto [child, excess] = find_worst_child(posterior);
    if (excess <= kDownweightChiSquare) return false;
    level_->set_child_weight(child, kDownweightFactor / std::sqrt(excess));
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
    level_->set_measurement_state(best.index, MeasurementState::kRejected,
                                  is_clear ? best.fault.cause : FaultCause::kUnclear);
    return true;
  }

  // Returns false if the policy allows no removal.
  bool remove_cause(const Posterior& posterior, std::span<const Candidate> candidates) {
    const Candidate& best = candidates[0];
    if (best.is_outweighed() && level_->get_problem().children.empty()) return reject_outweighed(candidates);

    const auto [child, child_excess] = find_worst_child(posterior);
    double explained = 0;
    for (const Candidate& candidate : candidates) {
      explained = best.is_outweighed() && candidate.is_outweighed() ? explained + candidate.chi_square
                                                                    : std::max(explained, candidate.chi_square);
    }
    // A child without readings has only the model to blame, and loses nothing if it is downweighted wrongly.
    const bool has_readings =
        child_excess == 0 || !level_->get_problem().children[child].factor->is_mostly_constraints();
    if (child_excess >
        (has_readings ? kChildCauseRatio * explained : (kModelCauseRatio * explained) + kDownweightChiSquare)) {
      if (policy_ == RejectionPolicy::kCertain) return false;
      // This child can no longer convict good measurements or move other feeders' voltages. It ends up suspect.
      level_->set_child_weight(child, kDownweightFactor / std::sqrt(child_excess));
      return true;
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
        level_->set_measurement_state(candidate.index, MeasurementState::kRejected);
      }
    }
    return true;
  }

  Level* level_;
  RejectionPolicy policy_;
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
