#include "estimation/hypotheses/tie_scoring.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <numbers>

#include "estimation/error_model/significance.h"
#include "estimation/hypotheses/bus_shifts.h"
#include "estimation/hypotheses/outages.h"
#include "estimation/hypotheses/priors.h"

namespace gridse::estimation {
namespace {

constexpr std::size_t kOutcomeLimit = 8;
// A smaller disagreement of two sides makes no anomaly probable.
constexpr double kConsistentChiSquare = 7;
// Of the difference between the voltages at the ends of an open tie.
constexpr double kOpenTieVoltageSigma = 0.01;

struct TieKey {
  Id branch_id = 0;
  std::uint8_t end = 0;
  std::uint8_t wire = 0;

  [[nodiscard]] TieKey get_other_end() const { return {branch_id, static_cast<std::uint8_t>(1 - end), wire}; }
  auto operator<=>(const TieKey&) const = default;
};

using BusKey = std::pair<Id, std::uint8_t>;  // with the number of the conductor
using Weights = std::initializer_list<std::pair<std::size_t, double>>;

double compute_log_density(double residual, double variance) {
  return -((square(residual) / variance) + compute_logarithm(2 * std::numbers::pi * variance)) / 2;
}

// The variables of one mode, or of two.
template <std::size_t kSize>
class PortPosterior {
 public:
  explicit PortPosterior(const TieMode& mode) : log_evidence_(mode.log_evidence) {
    // This share covers the rounding of a covariance.
    constexpr double kRoundingShare = 1e-5;
    const float* entry = mode.port.covariance.data();
    for (std::size_t row = 0; row < kPortVariableCount; ++row) {
      means_[row] = mode.port.mean[row];
      for (std::size_t column = 0; column <= row; ++column)
        covariance_[row][column] = covariance_[column][row] = *entry++;
      covariance_[row][row] = std::abs(covariance_[row][row]) * (1 + kRoundingShare);
    }
  }

  // The two are independent.
  PortPosterior(const PortPosterior<kPortVariableCount>& first, const PortPosterior<kPortVariableCount>& second)
      : log_evidence_(first.log_evidence_ + second.log_evidence_), chi_square_(first.chi_square_ + second.chi_square_) {
    for (std::size_t start = 0; const auto* part : {&first, &second}) {
      std::ranges::copy(part->means_, &means_[start]);
      for (std::size_t row = start; const auto& entries : part->covariance_)
        std::ranges::copy(entries, &covariance_[row++][start]);
      start += kPortVariableCount;
    }
  }

  [[nodiscard]] double get_log_evidence() const { return log_evidence_; }

  // Of the observations, if none of them is wrong.
  [[nodiscard]] double get_chi_square() const { return chi_square_; }

  void limit_evidence(double log_limit) { log_evidence_ = std::fmin(log_evidence_, log_limit); }

  [[nodiscard]] double compute_mean(Weights weights) const {
    double sum = 0;
    for (const auto& [index, weight] : weights) sum += weight * means_[index];
    return sum;
  }

  [[nodiscard]] double compute_covariance(Weights first, Weights second) const {
    double sum = 0;
    for (const auto& [row, row_weight] : first) {
      for (const auto& [column, weight] : second) sum += row_weight * weight * covariance_[row][column];
    }
    return sum;
  }

  void add_observation(Weights weights, double value, double variance, double log_weight = 0) {
    const double total = compute_covariance(weights, weights) + variance;
    const double precision = 1 / total;
    const double residual = value - compute_mean(weights);
    log_evidence_ += log_weight + compute_log_density(residual, total);
    chi_square_ += square(residual) * precision;
    run_vectorized<4>([&]<std::size_t kLaneCount>() {
      using Row = Panel<kLaneCount, kSize>;
      Row cross{};
      for (const auto& [index, weight] : weights) cross = cross + Row::load(covariance_[index].data()) * weight;
      (Row::load(means_.data()) + cross * precision * residual).store(means_.data());
      std::array<double, kSize> entries{};
      cross.store(entries.data());
      for (std::size_t row = 0; row < kSize; ++row)
        (Row::load(covariance_[row].data()) - cross * entries[row] * precision).store(covariance_[row].data());
    });
  }

  // With `odds`, the observation has a further error of `sigma`. A feeder may have judged its few voltage readings
  // wrongly, so the defaults are those of a potential.
  void add_robust_observation(Weights weights, double value, double variance, double odds = kWrongBorderOdds,
                              double sigma = kWrongPotentialSigma) {
    const double total = compute_covariance(weights, weights) + variance;
    const double residual = value - compute_mean(weights);
    // Odds below 1 / e need a chi-square above 2.
    const bool is_wrong =
        square(residual) > 2 * total && compute_logarithm(odds) + compute_log_density(residual, total + square(sigma)) >
                                            compute_log_density(residual, total);
    if (!is_wrong) return add_observation(weights, value, variance);
    chi_square_ = kInfinity;
    add_observation(weights, value, variance + square(sigma), compute_logarithm(odds));
  }

 private:
  template <std::size_t>
  friend class PortPosterior;

  double log_evidence_;
  double chi_square_ = 0;
  std::array<double, kSize> means_{};
  std::array<std::array<double, kSize>, kSize> covariance_{};
};

using ModePosterior = PortPosterior<kPortVariableCount>;
using PairPosterior = PortPosterior<2 * kPortVariableCount>;

// A side with the estimate of its head.
struct ResolvedSide {
  const TieSide* side = nullptr;
  std::size_t child = 0;
  bool has_head = false;
  double potential = 0;
  double angle = 0;
  double magnitude_variance = square(kForwardedHeadSigma);
  double angle_variance = square(kForwardedHeadSigma);
  // The estimate fits the heads to the closed tie only by contradicting other rows.
  bool is_contradicted = false;
};

BusKey get_bus_key(const Variable& variable) { return {variable.id, variable.conductor}; }
BusKey get_head_key(const TieSide& side) { return {side.head_id, side.head_conductor}; }
BusKey get_anchor_key(const TieSide& side) { return {side.anchor_id, side.anchor_conductor}; }

// Returns the index of each bus voltage.
boost::unordered_flat_map<BusKey, Index> index_buses(const Problem& problem) {
  boost::unordered_flat_map<BusKey, Index> indices;
  for (Index index = 0; index < problem.variables.size(); ++index) {
    if (problem.variables[index].kind == VariableKind::kBusVoltage)
      indices[get_bus_key(problem.variables[index])] = index;
  }
  return indices;
}

std::map<TieKey, ResolvedSide> collect_sides(const Problem& problem) {
  std::map<TieKey, ResolvedSide> sides;
  for (std::size_t child = 0; child < problem.children.size(); ++child) {
    for (const TieSide& side : problem.children[child].factor->tie_sides)
      sides[{side.branch_id, side.end, side.wire}] = {&side, child};
  }
  return sides;
}

void resolve_head(const VariableSolution& anchor, ResolvedSide& entry) {
  const TieSide& side = *entry.side;
  const bool is_head = get_anchor_key(side) == get_head_key(side);
  entry.potential = (is_head ? compute_squared_magnitude(anchor.value) : square(side.head_magnitude)) / 2;
  entry.angle = compute_angle(anchor.value) + side.head_angle;
  entry.has_head = anchor.fragment.has_voltage_reading && std::isfinite(entry.potential + entry.angle);
  if (!is_head) return;
  entry.magnitude_variance = square(std::fmax(anchor.magnitude_sigma, kHeadMagnitudeSigma));
  entry.angle_variance = square(kHeadAngleSigma);
}

// Each wire is scored alone. Other closed ties bias its likelihood ratios, so their product would be far too large.
class TieScorer {
 public:
  TieScorer(const ResolvedSide& from, const ResolvedSide& to) : sides_{&from, &to} {
    has_one_head_ = from.has_head && to.has_head && get_head_key(*from.side) == get_head_key(*to.side);
    const bool has_angles = from.has_head && to.has_head;
    angle_difference_ = to.angle - from.angle;
    angle_variance_ = has_angles ? from.angle_variance + to.angle_variance : kInfinity;
    if (has_one_head_) angle_variance_ = square(kPotentialFloor);
    score_modes();
  }

  // The outcomes of both ends are in the same order, the most probable first.
  [[nodiscard]] TieFinding build_finding(std::uint8_t end) const {
    const TieSide& side = *sides_[end]->side;
    TieFinding finding{side.branch_id, end, side.wire};
    if (!reported_) return finding;
    const std::size_t head = (end * kPortVariableCount) + kHeadPotential;
    for (const auto& [open_id, change] : changes_) {
      if (change.log_odds < compute_logarithm(kNegligibleProbability)) continue;
      const Weights port{{head + kPortRise, 1}};
      finding.outcomes.push_back(
          {static_cast<float>(change.log_odds), open_id.has_value(), open_id.value_or(0),
           static_cast<float>(change.best.compute_mean(port) - reported_->compute_mean(port)),
           static_cast<float>(sides_[end]->has_head ? change.best.compute_mean({{head, 1}}) - sides_[end]->potential
                                                    : 0)});
    }
    std::ranges::stable_sort(finding.outcomes, std::greater(), &TieOutcome::log_odds);
    finding.outcomes.resize(std::min(finding.outcomes.size(), kOutcomeLimit));
    if (!side.is_closed) return finding;
    finding.other_side = describe_other_side(create_pair(*reported_modes_[0], *reported_modes_[1]), end);
    finding.is_consistent = reported_->get_chi_square() < kConsistentChiSquare &&
                            (finding.outcomes.empty() || finding.outcomes[0].log_odds < 0) &&
                            reported_modes_[end] == &*std::ranges::find(side.modes, TieState::kLoaded, &TieMode::state);
    return finding;
  }

 private:
  // The pairs of modes with one state.
  struct Change {
    double log_odds;  // their evidence, until all pairs are added
    PairPosterior best;
  };

  void score_modes() {
    for (std::size_t end = 0; end < 2; ++end) {
      const ResolvedSide& side = *sides_[end];
      posteriors_[end].reserve(side.side->modes.size());
      for (const TieMode& mode : side.side->modes) {
        ModePosterior& posterior = posteriors_[end].emplace_back(mode);
        if (side.has_head)
          posterior.add_robust_observation({{kHeadPotential, 1}}, side.potential, side.magnitude_variance);
      }
    }
    for (const TieMode& from : sides_[0]->side->modes) {
      for (const TieMode& to : sides_[1]->side->modes) add_mode_pair(from, to);
    }
    if (!reported_) changes_.clear();
    for (auto& [open_id, change] : changes_)
      change.log_odds = change.log_odds + compute_log_prior(open_id) - reported_evidence_;
  }

  [[nodiscard]] double compute_log_prior(std::optional<Id> open_id) const {
    if (sides_[0]->side->is_closed) return sides_[0]->is_contradicted ? 0 : compute_logarithm(kOpeningOdds);
    return compute_logarithm(kClosureOdds * (open_id ? kTransferOdds : 1));
  }

  void add_mode_pair(const TieMode& from, const TieMode& to) {
    const bool is_idle = from.state == TieState::kIdle;
    if (from.state == to.state ? from.state == TieState::kSupplied : is_idle || to.state == TieState::kIdle) return;
    const PairPosterior pair = join_modes(from, to);
    if (!std::isfinite(pair.get_log_evidence())) return;
    if (from.state == to.state && is_idle != sides_[0]->side->is_closed) {
      reported_evidence_ = add_logarithms(reported_evidence_, pair.get_log_evidence());
      if (reported_ && reported_->get_log_evidence() >= pair.get_log_evidence()) return;
      reported_ = pair;
      reported_modes_ = {&from, &to};
      return;
    }
    std::optional<Id> open_id = is_idle ? std::optional(sides_[0]->side->branch_id) : std::nullopt;
    if (from.state != to.state) open_id = (from.state == TieState::kSupplied ? from : to).open_branch_id;
    auto& [log_evidence, best] = changes_.try_emplace(open_id, -kInfinity, pair).first->second;
    log_evidence = add_logarithms(log_evidence, pair.get_log_evidence());
    if (pair.get_log_evidence() > best.get_log_evidence()) best = pair;
  }

  [[nodiscard]] PairPosterior create_pair(const TieMode& from, const TieMode& to) const {
    return {posteriors_[0][&from - sides_[0]->side->modes.data()], posteriors_[1][&to - sides_[1]->side->modes.data()]};
  }

  [[nodiscard]] PairPosterior join_modes(const TieMode& from, const TieMode& to) const {
    constexpr std::size_t kTo = kPortVariableCount;
    PairPosterior pair = create_pair(from, to);
    pair.add_robust_observation({{kLoadLevel, 1}, {kTo + kLoadLevel, -1}}, 0, square(kLevelDifferenceSigma),
                                kLoadLevelOdds, 4 * kLoadLevelSigma);
    if (from.state == TieState::kIdle) return pair;
    // The tie's losses and charging, and the linearization of the feeders' losses, leave this share of its power.
    constexpr double kImbalanceShare = 0.02;
    const double imbalance =
        square(kImbalanceShare) * compute_squared_magnitude({pair.compute_mean({{kPortActivePower, 1}}),
                                                             pair.compute_mean({{kPortReactivePower, 1}})});
    for (const std::size_t power : {kPortActivePower, kPortReactivePower})
      pair.add_observation({{power, 1}, {kTo + power, 1}}, 0, imbalance + square(kPowerFloor));
    const double head_weight = has_one_head_ ? 0 : 1;
    // A loop has the determinant of its impedance as its Jacobian, and a radial path 1.
    Complex impedance;
    for (const ResolvedSide* entry : sides_)
      impedance += Complex(entry->side->path_impedance[0], entry->side->path_impedance[1]);
    // Other closed ties have free powers here, and can take this one's without any drop. The Jacobian then overrates a
    // closure, so its evidence is limited to that with a prior for its power.
    double evidence_limit = kInfinity;
    const double power_variance = square(kOpenTieVoltageSigma) / compute_squared_magnitude(impedance);
    const auto is_free = [&](const TieMode& mode) {
      return mode.port.covariance[kPortActivePower * (kPortActivePower + 3) / 2] > power_variance;
    };
    if (from.state == to.state && !sides_[0]->side->is_closed && (is_free(from) || is_free(to))) {
      PairPosterior bound = pair;
      for (const std::size_t power : {kPortActivePower, kPortReactivePower})
        bound.add_observation({{power, 1}}, 0, power_variance);
      evidence_limit = bound.get_log_evidence();
    }
    const Weights potentials{
        {kHeadPotential, head_weight}, {kPortRise, 1}, {kTo + kHeadPotential, -head_weight}, {kTo + kPortRise, -1}};
    if (from.state == to.state) {
      pair.add_observation(potentials, 0, square(kPotentialFloor),
                           compute_logarithm(compute_squared_magnitude(impedance)));
    } else {
      pair.add_robust_observation(potentials, 0, square(kPotentialFloor));
    }
    const Weights angles{{kPortAngle, 1}, {kTo + kPortAngle, -1}};
    const double angle = pair.compute_mean(angles);
    const bool is_known = angle_variance_ < kInfinity;
    pair.add_observation(angles, angle + (is_known ? wrap_angle(angle_difference_ - angle) : 0),
                         is_known ? angle_variance_ : square(kWrongPotentialSigma));
    pair.limit_evidence(evidence_limit);
    return pair;
  }

  [[nodiscard]] PackedGaussian<4> describe_other_side(const PairPosterior& pair, std::size_t end) const {
    const std::size_t other = (1 - end) * kPortVariableCount;
    const Weights potential{{other + kHeadPotential, 1}, {other + kPortRise, 1}};
    const Weights angle{{other + kPortAngle, 1}};
    const Weights active_power{{other + kPortActivePower, -1}};
    const Weights reactive_power{{other + kPortReactivePower, -1}};
    const std::array variables{potential, angle, active_power, reactive_power};
    PackedGaussian<4> result;
    float* entry = result.covariance.data();
    for (std::size_t row = 0; row < variables.size(); ++row) {
      result.mean[row] = static_cast<float>(pair.compute_mean(variables[row]));
      for (std::size_t column = 0; column <= row; ++column)
        *entry++ = static_cast<float>(pair.compute_covariance(variables[row], variables[column]));
    }
    result.mean[1] += static_cast<float>(end == 0 ? angle_difference_ : -angle_difference_);
    result.covariance[2] += static_cast<float>(std::min(angle_variance_, square(kPotentialRange)));
    return result;
  }

  std::array<const ResolvedSide*, 2> sides_;
  std::array<std::vector<ModePosterior>, 2> posteriors_;  // by end and mode, with the estimate of the head
  bool has_one_head_;
  double angle_difference_;  // of the to side's head, minus that of the from side's
  double angle_variance_;
  // The best pair with the reported state, and the evidence of all such pairs.
  std::optional<PairPosterior> reported_;
  std::array<const TieMode*, 2> reported_modes_{};
  double reported_evidence_ = -kInfinity;
  std::map<std::optional<Id>, Change> changes_;  // by the open branch
};

double sum_log_odds(const TieFinding& finding) {
  double sum = -kInfinity;
  for (const TieOutcome& outcome : finding.outcomes) sum = add_logarithms(sum, outcome.log_odds);
  return sum;
}

// An outcome competes with the other ties of the far feeder too, which its receiver does not know.
void discount_findings(const std::map<TieKey, ResolvedSide>& sides, std::map<TieKey, TieFinding>& findings) {
  std::multimap<Id, std::pair<TieKey, double>> log_odds_by_feeder;
  for (const auto& [key, finding] : findings) {
    if (!finding.outcomes.empty())
      log_odds_by_feeder.emplace(sides.at(key).side->feeder_id, std::pair(key, sum_log_odds(finding)));
  }
  for (auto& [key, finding] : findings) {
    const auto other = sides.find(key.get_other_end());
    if (other == sides.end()) continue;
    double log_total = 0;
    for (auto [entry, last] = log_odds_by_feeder.equal_range(other->second.side->feeder_id); entry != last; ++entry) {
      // The receiver counts its own ties to that feeder.
      const auto is_own = [&](const TieKey& end) {
        const auto side = sides.find(end);
        return side != sides.end() && side->second.side->feeder_id == sides.at(key).side->feeder_id;
      };
      const auto& [rival, log_odds] = entry->second;
      if (!is_own(rival) && !is_own(rival.get_other_end())) log_total = add_logarithms(log_total, log_odds);
    }
    for (TieOutcome& outcome : finding.outcomes) outcome.log_odds -= static_cast<float>(log_total);
  }
}

// The readings that a wrong topology misplaces have also pulled the estimate of the head, by an unknown amount.
BusShift compute_head_shift(Id head_id, const TieFinding& finding) {
  const double log_odds = sum_log_odds(finding);
  double square_sum = square(kHeadDistortion);
  for (const TieOutcome& outcome : finding.outcomes)
    square_sum += compute_exponential(outcome.log_odds - log_odds) * square(outcome.head_shift);
  return {head_id, static_cast<float>(std::sqrt(square_sum)),
          static_cast<float>(compute_exponential(log_odds - add_logarithms(0, log_odds)))};
}

// Returns the parent's findings for `sides`, and those of the ties whose two sides meet at this level.
std::map<TieKey, TieFinding> collect_findings(const std::map<TieKey, ResolvedSide>& sides, const Correction& parent) {
  std::map<TieKey, TieFinding> findings;
  for (const TieFinding& finding : parent.tie_findings) {
    if (const TieKey key{finding.branch_id, finding.end, finding.wire}; sides.contains(key)) findings[key] = finding;
  }
  for (const auto& [key, from] : sides) {
    const auto to = key.end == 0 ? sides.find(key.get_other_end()) : sides.end();
    if (to == sides.end()) continue;
    const TieScorer scorer(from, to->second);
    findings[key] = scorer.build_finding(0);
    findings[to->first] = scorer.build_finding(1);
  }
  discount_findings(sides, findings);
  return findings;
}

}  // namespace

std::vector<TieSide> forward_tie_sides(const Level& level) {
  const Problem& problem = level.get_problem();
  const std::vector<Variable>& border = level.get_factor().variables;
  const auto buses = index_buses(problem);
  const auto sides = collect_sides(problem);
  std::vector<TieSide> forwarded;
  for (const auto& [key, entry] : sides) {
    const auto is_current = [&](const Variable& variable) {
      return !variable.is_voltage() && variable.id == key.branch_id;
    };
    // The other side of a closed branch that is no border any more is a feeder's head.
    if (sides.contains(key.get_other_end()) || (entry.side->is_closed && std::ranges::none_of(border, is_current)))
      continue;
    TieSide& side = forwarded.emplace_back(*entry.side);
    side.has_head &= buses.contains(get_anchor_key(side));
    const auto is_bus = [](const Variable& variable) { return variable.kind == VariableKind::kBusVoltage; };
    if (!side.has_head || std::ranges::any_of(border, [&](const Variable& variable) {
          return is_bus(variable) && get_bus_key(variable) == get_anchor_key(side);
        }))
      continue;
    const Index old_anchor = buses.at(get_anchor_key(side));
    const auto anchor = std::ranges::find_if(border, [&](const Variable& variable) {
      return is_bus(variable) && variable.fragment == problem.variables[old_anchor].fragment;
    });
    side.has_head = anchor != border.end();
    if (!side.has_head) continue;
    if (get_anchor_key(side) == get_head_key(side))
      side.head_magnitude = static_cast<float>(compute_magnitude(problem.values[old_anchor]));
    side.head_angle +=
        static_cast<float>(compute_angle(problem.values[old_anchor] / problem.values[buses.at(get_bus_key(*anchor))]));
    std::tie(side.anchor_id, side.anchor_conductor) = get_bus_key(*anchor);
  }
  return forwarded;
}

std::vector<Correction> distribute_corrections(const Level& level, LevelSolution solution, const Correction& parent) {
  const Problem& problem = level.get_problem();
  const auto buses = index_buses(problem);
  auto sides = collect_sides(problem);
  for (auto& [key, entry] : sides) {
    const auto anchor = buses.find(get_anchor_key(*entry.side));
    if (entry.side->has_head && anchor != buses.end()) resolve_head(solution.variables[anchor->second], entry);
    const auto current = std::ranges::find_if(problem.variables, [&](const Variable& variable) {
      return variable.kind == VariableKind::kBranchCurrent && variable.id == key.branch_id &&
             variable.conductor == key.wire;
    });
    entry.is_contradicted =
        entry.side->is_closed && current != problem.variables.end() &&
        is_border_cluster(solution.variables[current - problem.variables.begin()].contradiction_count,
                          problem.settings.tolerances[grid::Tolerance::kSensorFault]);
  }
  std::map<TieKey, TieFinding> findings = collect_findings(sides, parent);

  std::vector<BusShift> shifts = find_bus_shifts(problem, solution);
  shifts.insert(shifts.end(), parent.bus_shifts.begin(), parent.bus_shifts.end());
  for (const auto& [key, finding] : findings) {
    BusShift shift = compute_head_shift(sides.at(key).side->head_id, finding);
    // A joint in a loop moves the flows of both feeders, as an opening does.
    const auto other = sides.find(key.get_other_end());
    if (sides.at(key).side->has_joint || (other != sides.end() && other->second.side->has_joint)) shift.probability = 1;
    if (shift.probability > 0.5 && buses.contains(get_head_key(*sides.at(key).side))) shifts.push_back(shift);
  }
  widen_shared_sigmas(level, shifts, solution.variables);
  pass_outages_downstream(problem, solution.variables);
  std::vector<Correction> corrections(problem.children.size());
  for (std::size_t child = 0; child < corrections.size(); ++child) {
    corrections[child] = solution.take_correction(problem, child);
    corrections[child].bus_shifts = select_shifts(problem.children[child], shifts);
  }
  for (auto& [key, finding] : findings) {
    if (!finding.outcomes.empty() || finding.other_side.covariance[0] > 0)
      corrections[sides.at(key).child].tie_findings.push_back(std::move(finding));
  }
  return corrections;
}

}  // namespace gridse::estimation
