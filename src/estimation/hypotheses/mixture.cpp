#include "estimation/hypotheses/mixture.h"

#include <map>
#include <numbers>
#include <ranges>
#include <set>

#include "estimation/error_model/constants.h"
#include "estimation/hypotheses/outages.h"
#include "estimation/hypotheses/priors.h"
#include "estimation/hypotheses/tie_modes.h"

namespace gridse::estimation {
namespace {

// Of the hypotheses that compete, only so many are solved for their voltages.
constexpr std::size_t kSolvedLimit = 4;
constexpr std::ptrdiff_t kObservedBorderLimit = 4;
// A shift that exceeds both misleads.
constexpr double kUncoveredSigmaCount = 5;
constexpr double kNegligibleShift = 0.004;

// Another topology.
struct Change {
  double log_odds = 0;
  // Either may be missing. A branch of another feeder has no node.
  std::optional<Id> open_id;
  std::optional<Id> closed_id;
  std::optional<ScoredCandidate> score;  // if this feeder has scored it
  double port_shift = 0;                 // else
  Index outage_node = kNoIndex;
};

// How far the hypotheses move one magnitude from its estimate.
struct Shifts {
  double second_moment = 0;
  double largest = 0;
  double misleading_probability = 0;
};

class MixtureBuilder {
 public:
  MixtureBuilder(const FeederModel& model, const HypothesisTable& table, std::span<const ZoneSolution> zones)
      : model_(model), table_(table), zones_(zones), estimates_(model.tree.vertices.size()) {
    for (const ZoneSolution& zone : zones) {
      for (Index bus = 0; bus < zone.plan->buses.size(); ++bus) {
        if (const Index variable = zone.circuit->bus_variables[bus]; variable != kNoIndex)
          estimates_[model.tree.bus_vertices[zone.zone][bus]] = &zone.variables[variable];
      }
    }
    shifts_.resize(estimates_.size());
    mixture_.suspicions.resize(model.circuits.size());
    mixture_.causes.resize(model.circuits.size());
    mixture_.rejected_states.resize(model.circuits.size());
  }

  Mixture build_mixture(const Correction& correction) && {
    Explanation explanation{table_.fixed};
    for (const TieFinding& finding : correction.tie_findings) add_finding(finding, explanation);
    observe_borders(explanation);
    const std::vector<Member> borders = explanation.anomalies;
    const std::vector<Hypothesis> candidates = screen_candidates(table_.model, explanation, table_.anomalies);
    const std::vector<Competition> competitions = select_anomalies(table_.model, candidates, explanation);
    Explanation merged = merge_competitors(explanation, competitions);
    pool_ = merged.anomalies;
    std::ranges::copy_if(borders, std::back_inserter(pool_),
                         [&](const Member& member) { return std::ranges::count(merged.anomalies, member) == 0; });
    add_own_changes(merged);
    const double reported_probability = weigh_changes();
    for (const Competition& competition : competitions) weigh_anomalies(competition, reported_probability);
    for (const BusShift& shift : correction.bus_shifts) add_bus_shift(shift);
    for (const Shifts& shifts : shifts_)
      mixture_.sigmas.push_back(std::min(
          std::min(std::sqrt(shifts.second_moment / kCoveredProbability), shifts.largest) / kAlternativeSigmaCount,
          kSigmaLimit));
    mark_shared_buses();
    for (std::vector<Cause>& causes : mixture_.causes) {
      std::erase_if(causes, [&](const Cause& cause) {
        return cause.probability < kListedProbability &&
               !(cause.kind == CauseKind::kOpenBranch && shown_outage_ids_.contains(cause.element_id));
      });
      std::ranges::stable_sort(causes, std::greater(), &Cause::probability);
    }
    return std::move(mixture_);
  }

 private:
  // Like an anomaly, an observation of a border may be removed. `volume` is the range of its values if it is wrong.
  void add_border_observation(Hypothesis observation, double volume, Explanation& explanation) const {
    observation.log_weight += compute_logarithm(volume / kWrongBorderOdds);
    explanation.anomalies.push_back(solve_columns(table_.model, std::move(observation)));
  }

  // The estimate of a head, or of a busbar whose feeders have voltage readings, stands for the readings beyond it.
  void observe_borders(Explanation& explanation) const {
    std::set<Index> nodes;
    for (const auto& [border, evidence] : list_border_evidence(model_, zones_)) {
      const bool is_head = table_.nodes[border->foreign_vertex].parent == kNoIndex;
      if (is_head) nodes.insert(border->foreign_vertex);
      if (!is_head && evidence.sides[1 - border->own_end].has_voltage_reading &&
          !tie_leaves_.contains(border->foreign_vertex))
        nodes.insert(border->own_vertex);
    }
    for (const Index node : nodes | std::views::take(kObservedBorderLimit)) {
      const VariableSolution* const estimate = estimates_[node];
      if (estimate == nullptr || !estimate->fragment.has_voltage_reading) continue;
      Hypothesis observation;
      observation.add_observation({{get_unknown(node, kPotential), 1}}, compute_squared_magnitude(estimate->value) / 2,
                                  square(std::fmax(estimate->magnitude_sigma, kHeadMagnitudeSigma)));
      add_border_observation(std::move(observation), std::sqrt(2 * std::numbers::pi) * kWrongPotentialSigma,
                             explanation);
    }
  }

  void add_finding(const TieFinding& finding, Explanation& explanation) {
    const auto tie = std::ranges::find_if(table_.ties, [&](const TableTie& entry) {
      return table_.nodes[entry.leaf].branch->id == finding.branch_id && entry.other_node == kNoIndex;
    });
    if (tie == table_.ties.end()) return;
    tie_leaves_.insert(tie->leaf);
    const bool is_closed = table_.nodes[tie->leaf].branch->is_closed();
    for (const TieOutcome& outcome : finding.outcomes) {
      changes_.push_back({.log_odds = outcome.log_odds,
                          .open_id = outcome.has_open_branch ? std::optional(outcome.open_branch_id) : std::nullopt,
                          .closed_id = is_closed ? std::nullopt : std::optional(finding.branch_id),
                          .port_shift = outcome.port_shift});
    }
    if (is_closed && (finding.outcomes.empty() || finding.outcomes[0].log_odds < 0))
      observe_other_side(*tie, finding.other_side, explanation);
  }

  // Each variable is observed less its regression on the earlier ones, so that the errors are independent.
  void observe_other_side(const TableTie& tie, const PackedGaussian<4>& other, Explanation& explanation) const {
    const Hypothesis probe = create_port_probe(table_, tie);
    std::array<Direction, 4> directions;
    std::array<double, 4> values{};
    std::array<std::array<double, 4>, 4> covariance{};
    for (std::size_t row = 0, entry = 0; row < 4; ++row) {
      directions[row] = {probe.equations[row + 1].direction[0]};
      values[row] = other.mean[row];
      for (std::size_t column = 0; column <= row; ++column) covariance[row][column] = other.covariance[entry++];
    }
    const double angle = table_.model.get_means()[directions[1][0].unknown];
    values[1] = angle + wrap_angle(values[1] - angle);
    const double capacity = table_.nodes[tie.leaf].capacity;
    Hypothesis observation;
    for (std::size_t pivot = 0; pivot < 4; ++pivot) {
      const double variance =
          std::abs(covariance[pivot][pivot]) + square(pivot < 2 ? kPotentialFloor : kVisibleFlow * capacity / 4);
      observation.add_observation(directions[pivot], values[pivot], variance);
      for (std::size_t row = pivot + 1; row < 4; ++row) {
        const double slope = covariance[row][pivot] / variance;
        for (const auto& [unknown, value] : directions[pivot]) directions[row].push_back({unknown, -slope * value});
        values[row] -= slope * values[pivot];
        for (std::size_t column = pivot + 1; column <= row; ++column)
          covariance[row][column] -= slope * covariance[column][pivot];
      }
    }
    add_border_observation(std::move(observation),
                           square(2 * std::numbers::pi * kWrongPotentialSigma * kTieFlowSigma * capacity), explanation);
  }

  void add_changes(const Explanation& explanation, std::vector<Hypothesis> candidates, double origin,
                   std::optional<Id> closed_id = {}) {
    for (const ScoredCandidate& score :
         score_changes(table_.model, pool_, explanation, candidates_.emplace_back(std::move(candidates))))
      changes_.push_back({score.log_evidence - origin, score.candidate->cause->element_id, closed_id, score});
  }

  void add_own_changes(const Explanation& reported) {
    const double origin = reported.create_fit(table_.model).get_log_evidence();
    outages_ = list_outages(model_, table_, list_border_evidence(model_, zones_));
    for (const ScoredCandidate& score : score_changes(table_.model, pool_, reported, outages_.hypotheses)) {
      const std::optional<Cause>& cause = score.candidate->cause;
      changes_.push_back({.log_odds = score.log_evidence - origin,
                          .open_id = cause ? std::optional(cause->element_id) : std::nullopt,
                          .score = score,
                          .outage_node = score.candidate->node});
    }
    std::vector<bool> is_tested(table_.nodes.size());
    for (const TableTie& tie : table_.ties) {
      if (tie.other_node == kNoIndex) continue;
      const grid::PlanBranch& branch = *table_.nodes[tie.leaf].branch;
      std::vector<Hypothesis> openings;
      for (const Index node : table_.list_path(tie)) {
        if (branch.is_closed() ? is_tested[node] : node == tie.leaf) continue;
        is_tested[node] = is_tested[node] || branch.is_closed();
        openings.push_back(table_.create_opening(node, branch.is_closed() ? kOpeningOdds : kTransferOdds,
                                                 table_.compute_loop_determinant(tie)));
      }
      if (branch.is_closed()) {
        add_changes(reported, std::move(openings), origin);
        continue;
      }
      const Member closure = solve_columns(table_.model, table_.create_closure(tie, kClosureOdds));
      for (const ScoredCandidate& score :
           score_changes(table_.model, pool_, reported, candidates_.emplace_back(1, *closure))) {
        changes_.push_back({score.log_evidence - origin, std::nullopt, branch.id, score});
        Explanation closed = *score.rest;
        closed.fixed.push_back(closure);
        add_changes(closed, openings, origin, branch.id);
      }
    }
  }

  // Returns the probability of the reported topology.
  double weigh_changes() {
    std::ranges::stable_sort(changes_, std::greater(), &Change::log_odds);
    double log_total = 0;
    for (const Change& change : changes_) log_total = add_logarithms(log_total, change.log_odds);
    // Any unmetered loop may have opened. That alone must not widen the error bars of every flawless snapshot.
    const bool is_improbable = 1 - compute_exponential(-log_total) < kListedProbability;
    std::map<Id, double> branch_probabilities;
    std::vector<double> outage_probabilities(table_.nodes.size());
    double switch_probability = 0;
    for (std::size_t rank = 0; const Change& change : changes_) {
      const double probability = compute_exponential(change.log_odds - log_total);
      if (probability < kNegligibleProbability) break;
      const bool is_shown = change.outage_node != kNoIndex && outages_.has_zero_reading[change.outage_node];
      if (is_improbable && !is_shown) continue;
      if (is_shown && change.open_id) shown_outage_ids_.insert(*change.open_id);
      (change.outage_node == kNoIndex ? switch_probability : outage_probabilities[change.outage_node]) += probability;
      for (const std::optional<Id>& id : {change.open_id, change.closed_id}) {
        if (id) branch_probabilities[*id] += probability;
      }
      if (!change.score) {
        for (Index vertex = 0; vertex < estimates_.size(); ++vertex) add_shift(vertex, change.port_shift, probability);
      } else if (!is_improbable && rank++ < kSolvedLimit) {
        add_shifts(change.score->create_fit(table_.model), nullptr, probability, change.outage_node);
      }
    }
    add_branch_causes(branch_probabilities);
    mark_suspect_zones(branch_probabilities, std::move(outage_probabilities), switch_probability);
    return compute_exponential(-log_total);
  }

  void add_branch_causes(const std::map<Id, double>& branch_probabilities) {
    for (const TableNode& node : table_.nodes) {
      const auto entry =
          node.branch == nullptr ? branch_probabilities.end() : branch_probabilities.find(node.branch->id);
      if (entry == branch_probabilities.end() || node.zone == kNoIndex) continue;
      add_cause(node.zone, {node.branch->is_closed() ? CauseKind::kOpenBranch : CauseKind::kClosedBranch, entry->first},
                entry->second);
    }
  }

  // `outage_probabilities` is by node, without the outages of its ancestors.
  void mark_suspect_zones(const std::map<Id, double>& branch_probabilities, std::vector<double> outage_probabilities,
                          double switch_probability) {
    const bool misleads =
        std::ranges::max(shifts_, {}, &Shifts::misleading_probability).misleading_probability > kSuspectProbability;
    const bool is_suspect = switch_probability > (misleads ? kSuspectProbability : kSuspectHarmlessProbability);
    Suspicion suspicion{SuspectReason::kSwitchState};
    const auto best =
        std::ranges::max_element(branch_probabilities, {}, [](const auto& entry) { return entry.second; });
    if (best != branch_probabilities.end() && best->second > kSuspectProbability) suspicion.element_id = best->first;
    std::vector<bool> has_outage(estimates_.size());
    for (Index vertex = 0; vertex < estimates_.size(); ++vertex) {
      const TableNode& node = table_.nodes[vertex];
      has_outage[vertex] = outages_.has_zero_reading[vertex] && outage_probabilities[vertex] > kCoveredProbability;
      if (node.parent != kNoIndex) outage_probabilities[vertex] += outage_probabilities[node.parent];
      if (outage_probabilities[vertex] > kSuspectProbability || (node.parent != kNoIndex && has_outage[node.parent]))
        has_outage[vertex] = true;
      if (node.zone != kNoIndex && (is_suspect || (has_outage[vertex] && model_.tree.vertices[vertex].is_owned)))
        mixture_.suspicions[node.zone] = suspicion;
    }
  }

  void weigh_anomalies(const Competition& competition, double reported_probability) {
    std::map<std::tuple<Id, CauseKind, std::uint8_t>, double> probabilities;
    std::optional<std::vector<double>> rest;
    for (std::size_t rank = 0; const ScoredCandidate& score : competition.candidates) {
      const double probability =
          reported_probability * compute_exponential(score.log_evidence - competition.log_evidence);
      if (probability < kNegligibleProbability) break;
      if (!score.candidate->cause) continue;
      Cause cause = *score.candidate->cause;
      double& sum = probabilities[{cause.element_id, cause.kind, cause.conductor}];
      const double threshold = cause.kind == CauseKind::kTapPosition ? kRejectedTapProbability : kRejectedProbability;
      const bool was_rejected = sum >= threshold;
      sum += probability;
      const bool is_model_error = cause.kind < CauseKind::kSensorFault;
      const Fit fit = score.create_fit(table_.model);
      if (cause.kind != CauseKind::kShuntStatus)
        cause.estimated_offset *= static_cast<float>(fit.compute_first_amplitude(fit.get_members().size() - 1));
      add_cause(table_.nodes[score.candidate->node].zone, cause, probability);
      if (!was_rejected && sum >= threshold) add_rejected_state(score);
      if (rank++ >= kSolvedLimit) continue;
      if (!rest) rest = score.rest->create_fit(table_.model).compute_unknowns();
      add_shifts(fit, is_model_error && probability > 0.5 ? nullptr : &*rest, probability);
    }
  }

  void add_cause(Index zone, Cause cause, double probability) {
    std::vector<Cause>& causes = mixture_.causes[zone];
    auto entry = std::ranges::find_if(causes, [&](const Cause& other) {
      return other.kind == cause.kind && other.element_id == cause.element_id && other.conductor == cause.conductor;
    });
    if (entry == causes.end()) entry = causes.insert(entry, cause);
    entry->probability = static_cast<float>(std::min(entry->probability + probability, 1.0));
  }

  void add_rejected_state(const ScoredCandidate& score) {
    const Cause& cause = *score.candidate->cause;
    const TableNode& node = table_.nodes[score.candidate->node];
    const auto [gradient, curvature] = score.rest->create_fit(table_.model).predict_values(*score.candidate);
    const double amplitude = -gradient[0] / curvature[0];
    RejectedState state{cause.element_id, StateAttribute::kStatus, cause.estimated_offset,
                        std::abs(gradient[0]) / std::sqrt(-curvature[0])};
    if (cause.kind == CauseKind::kTapPosition) {
      state.attribute = StateAttribute::kTapPosition;
      state.estimated_offset = amplitude + (node.branch->correction ? node.branch->correction->tap_offset : 0);
      if (std::abs(state.estimated_offset) < 0.5) return;
    } else if (cause.kind == CauseKind::kBadJoint) {
      state.attribute = StateAttribute::kResistance;
      state.estimated_offset *= amplitude * square(node.branch->ends[1].u_rated) / kBasePower;
    } else if (cause.kind != CauseKind::kShuntStatus ||
               std::ranges::find(model_.plan->zones[node.zone].appliances, cause.element_id, &grid::PlanAppliance::id)
                   ->has_wrong_status) {
      return;
    }
    if (std::isfinite(state.estimated_offset + state.normalized_residual))
      mixture_.rejected_states[node.zone].push_back(state);
  }

  void add_shift(Index vertex, double shift, double probability) {
    if (estimates_[vertex] == nullptr) return;
    const double sigma = estimates_[vertex]->magnitude_sigma;
    Shifts& shifts = shifts_[vertex];
    shifts.second_moment += probability * square(shift);
    shifts.largest = std::max(shifts.largest, std::abs(shift));
    if (std::abs(shift) > std::max(kUncoveredSigmaCount * sigma, kNegligibleShift))
      shifts.misleading_probability += probability;
  }

  // The table is less exact than the estimate, so a shift is at most the difference from `rest`, if that is not null.
  void add_shifts(const Fit& fit, const std::vector<double>* rest, double probability, Index outage_node = kNoIndex) {
    const std::vector<double> unknowns = fit.compute_unknowns();
    std::vector<bool> is_dead(estimates_.size());
    for (Index vertex = 0; vertex < estimates_.size(); ++vertex) {
      const Index parent = table_.nodes[vertex].parent;
      is_dead[vertex] = vertex == outage_node || (parent != kNoIndex && is_dead[parent]);
      if (estimates_[vertex] == nullptr || is_dead[vertex]) continue;
      const double potential = unknowns[get_unknown(vertex, kPotential)];
      const double magnitude = std::sqrt(2 * std::max(potential, 0.0));
      const double limit =
          rest == nullptr ? kInfinity : std::abs(potential - (*rest)[get_unknown(vertex, kPotential)]) / magnitude;
      add_shift(vertex, std::fmin(std::abs(magnitude - compute_magnitude(estimates_[vertex]->value)), limit),
                probability);
    }
  }

  // A bus that another feeder holds must keep the bits of its standard deviation.
  void mark_shared_buses() {
    for (const ZoneSolution& zone : zones_) {
      for (Index bus = 0; bus < zone.plan->buses.size(); ++bus) {
        if (zone.plan->buses[bus].scope != grid::BusScope::kSubstation) continue;
        const Index vertex = model_.tree.bus_vertices[zone.zone][bus];
        if (bus < zone.plan->owned_bus_count && shifts_[vertex].misleading_probability > kSuspectProbability &&
            !mixture_.suspicions[zone.zone])
          mixture_.suspicions[zone.zone] = {SuspectReason::kResiduals};
      }
    }
  }

  void add_bus_shift(const BusShift& shift) {
    if (std::ranges::count(table_.nodes, shift.bus_id, &TableNode::bus_id) == 0) return;
    for (Index vertex = 0; vertex < estimates_.size(); ++vertex) add_shift(vertex, shift.shift, shift.probability);
  }

  const FeederModel& model_;
  const HypothesisTable& table_;
  std::span<const ZoneSolution> zones_;
  std::vector<const VariableSolution*> estimates_;  // by vertex; null without one
  std::set<Index> tie_leaves_;                      // of the ties with a finding
  std::set<Id> shown_outage_ids_;                   // of the branches above a zero reading
  std::vector<Shifts> shifts_;                      // by vertex
  std::vector<Member> pool_;
  std::vector<std::vector<Hypothesis>> candidates_;  // which changes_ refer to
  Outages outages_;
  std::vector<Change> changes_;
  Mixture mixture_;
};

}  // namespace

Mixture compute_mixture(const FeederModel& model, const HypothesisTable& table, std::span<const ZoneSolution> zones,
                        const Correction& correction) {
  return MixtureBuilder(model, table, zones).build_mixture(correction);
}

void report_causes(const Mixture& mixture, Index zone, ZoneResult& result) {
  if (mixture.causes.empty()) return;
  result.causes = mixture.causes[zone];
  const std::optional<Suspicion>& suspicion = mixture.suspicions[zone];
  const bool is_vague = !result.suspicion || result.suspicion->reason == SuspectReason::kResiduals;
  if (suspicion && (suspicion->element_id || is_vague)) result.suspicion = suspicion;
  std::vector<RejectedState>& states = result.rejected_states;
  // The estimate knows no joints, and lets a tap absorb one.
  if (std::ranges::count(mixture.rejected_states[zone], StateAttribute::kResistance, &RejectedState::attribute) > 0) {
    std::erase_if(states, [&](const RejectedState& state) {
      return std::ranges::count(result.causes, state.element_id, &Cause::element_id) == 0;
    });
  }
  for (const RejectedState& state : mixture.rejected_states[zone]) {
    if (std::ranges::count(states, state.element_id, &RejectedState::element_id) == 0) states.push_back(state);
  }
  if (result.suspicion) states.clear();
}

void widen_sigmas(const FeederTree& tree, const Mixture& mixture, ZoneSolution& zone, std::vector<RowWeight>* weights) {
  for (Index bus = 0; bus < zone.plan->buses.size() && !mixture.sigmas.empty(); ++bus) {
    const double floor = mixture.sigmas[tree.bus_vertices[zone.zone][bus]];
    if (!(floor > 0)) continue;
    double& sigma = zone.variables[zone.circuit->bus_variables[bus]].magnitude_sigma;
    if (zone.plan->buses[bus].scope != grid::BusScope::kSubstation) sigma = std::max(sigma, floor);
    // A coordinator may have given a shared bus the same limit.
    if (weights != nullptr && bus < zone.plan->owned_bus_count && sigma == floor)
      weights->push_back({zone.plan->buses[bus].id, RowWeight::kBusLeg, {}, {static_cast<float>(square(floor))}});
  }
}

}  // namespace gridse::estimation
