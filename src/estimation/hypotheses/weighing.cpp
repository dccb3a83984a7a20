#include "estimation/hypotheses/weighing.h"

#include <list>
#include <map>

#include "estimation/hypotheses/outages.h"
#include "estimation/hypotheses/priors.h"

namespace gridse::estimation {
namespace {

// Of the hypotheses that compete, so many are solved for their voltages. So is each error of the model with this
// probability, since those move different buses.
constexpr std::size_t kSolvedLimit = 4;
constexpr double kSolvedProbability = 0.005;
// Smaller odds vanish in a sum with those of the reported topology.
constexpr double kVanishingLogOdds = -40;
// The trees lack the mutual impedances and the neutral, which make a load on another phase act up to so much more.
constexpr double kCoupledShiftScale = 3;

class HypothesisScorer {
 public:
  HypothesisScorer(const FeederModel& model, const HypothesisTable& table, const Selection& selection)
      : model_(model), table_(table), selection_(selection) {}

  [[nodiscard]] std::vector<WeighedAnomaly> weigh_anomalies(const Competition& competition) const {
    std::vector<WeighedAnomaly> anomalies;
    ScratchBuffer<double> rest;
    for (const ScoredCandidate& score : competition.candidates) {
      const double probability = compute_exponential(score.log_evidence - competition.log_evidence);
      if (probability < kNegligibleProbability) break;
      if (!score.candidate->cause) continue;
      WeighedAnomaly anomaly{*score.candidate->cause, table_.nodes[score.candidate->node].zone, probability};
      const bool is_solved =
          anomalies.size() < kSolvedLimit || (probability > kSolvedProbability && is_model_error(anomaly.cause.kind));
      if (anomaly.cause.kind < CauseKind::kSensorFault) anomaly.state = describe_state(score);
      anomaly.shift_scale = compute_shift_scale(anomaly);
      if (is_solved || anomaly.cause.kind < CauseKind::kSensorFault) {
        const Fit fit = create_fit(score);
        if (anomaly.cause.kind != CauseKind::kShuntStatus)
          anomaly.cause.estimated_offset *= static_cast<float>(fit.compute_first_amplitude(fit.get_member_count() - 1));
        if (rest.empty()) rest = score.rest->fit.compute_potentials();
        if (is_solved) {
          set_magnitudes(fit.compute_potentials(), rest, anomaly);
        }
      }
      anomalies.push_back(std::move(anomaly));
    }
    return anomalies;
  }

  std::vector<TopologyChange> weigh_changes(std::span<const BorderEntry> borders) && {
    const Outages outages = list_outages(model_, table_, borders);
    // The log odds of the wires of one branch add up.
    const double min_log_evidence = model_.is_per_phase() ? -kInfinity : min_log_evidence_;
    for (const ScoredChange& score : score_changes(selection_.pool, reported_, outages.changes, min_log_evidence)) {
      const Index node = score.change->cut.node;
      add_change(score, {.open_id = score.change->branch_id,
                         .outage_node = node,
                         .has_zero_reading = outages.has_zero_reading[node]});
    }
    if (model_.is_per_phase()) add_ganged_openings();
    std::vector<bool> is_tested(table_.nodes.size());
    for (const TableTie& tie : table_.ties) {
      if (tie.other_node != kNoIndex) add_loop_changes(tie, is_tested);
    }
    std::ranges::stable_sort(scores_, std::greater(), [](const auto& entry) { return entry.second.log_odds; });
    std::vector<TopologyChange> changes;
    for (auto& [score, change] : scores_) {
      if (changes.size() < kSolvedLimit && change.log_odds > compute_logarithm(kNegligibleProbability))
        change.magnitudes = compute_magnitudes(score.create_fit().compute_potentials(), change.outage_node);
      changes.push_back(std::move(change));
    }
    return changes;
  }

 private:
  [[nodiscard]] double compute_shift_scale(const WeighedAnomaly& anomaly) const {
    if (anomaly.cause.kind == CauseKind::kPhaseLabel) return kCoupledShiftScale;
    // Two standard deviations of its size. A sensor on one phase shows that of a tap for the others too.
    const bool is_phase_tap = anomaly.cause.kind == CauseKind::kTapPosition && model_.is_per_phase();
    if (!anomaly.state || (anomaly.cause.kind != CauseKind::kBadJoint && !is_phase_tap)) return 1;
    return 1 + std::min(2 / anomaly.state->normalized_residual, 1.0);
  }

  // A selected anomaly already has its columns.
  [[nodiscard]] Fit create_fit(const ScoredCandidate& score) const {
    const std::vector<Member>& members = selection_.explanation.anomalies;
    const auto member = std::ranges::find(members, score.candidate->compact_form, &Hypothesis::compact_form);
    if (member == members.end() || score.candidate->compact_form == nullptr) return score.create_fit();
    Fit fit = score.rest->fit;
    fit.add_member(*member);
    return fit;
  }

  void add_change(const ScoredChange& score, TopologyChange change) {
    change.log_odds = score.log_evidence - reported_.fit.get_log_evidence();
    scores_.emplace_back(score, std::move(change));
  }

  // A switch opens all wires of its branch at the prior odds of one. Each wire has a tree of its own, so their
  // likelihood ratios multiply. The outages of the wires share the odds of that hypothesis equally. The legs of a
  // three-winding transformer count as separate branches, because the subtree of one contains those of the others.
  void add_ganged_openings() {
    using BranchKey = std::pair<Id, grid::BranchKind>;
    const auto get_key = [](const TableNode& node) { return BranchKey(node.branch->id, node.branch->kind); };
    std::map<BranchKey, std::vector<TopologyChange*>> openings;
    for (auto& [score, change] : scores_) {
      if (change.open_id) openings[get_key(table_.nodes[change.outage_node])].push_back(&change);
    }
    std::erase_if(openings, [](const auto& entry) { return entry.second.size() < 2; });
    std::map<BranchKey, std::size_t> wire_counts;
    for (const TableNode& node : table_.nodes) {
      if (node.branch != nullptr && node.is_energized && openings.contains(get_key(node))) ++wire_counts[get_key(node)];
    }
    const double log_prior = compute_logarithm(kOpeningOdds);
    for (const auto& [key, wires] : openings) {
      // A wire whose outage the readings refute has no score.
      if (wires.size() < wire_counts[key]) continue;
      double log_share = log_prior - compute_logarithm(static_cast<double>(wires.size()));
      for (const TopologyChange* wire : wires) log_share += wire->log_odds - log_prior;
      for (TopologyChange* const wire : wires) {
        wire->is_ganged = log_share > wire->log_odds;
        wire->log_odds = add_logarithms(wire->log_odds, log_share);
      }
    }
  }

  void add_openings(const FittedExplanation& explanation, std::vector<Change> openings, std::optional<Id> closed_id) {
    for (const ScoredChange& score :
         score_changes(selection_.pool, explanation, candidates_.emplace_back(std::move(openings)), min_log_evidence_))
      add_change(score, {.open_id = score.change->branch_id, .closed_id = closed_id});
  }

  // `is_tested` is by node, and marks the openings of earlier closed ties.
  void add_loop_changes(const TableTie& tie, std::vector<bool>& is_tested) {
    const TableNode& leaf = table_.nodes[tie.leaf];
    const double log_weight =
        compute_logarithm((leaf.is_closed ? kOpeningOdds : kTransferOdds) / table_.compute_loop_determinant(tie));
    std::vector<Change> openings;
    for (const Index node : table_.list_path(tie)) {
      if (leaf.is_closed ? is_tested[node] : node == tie.leaf) continue;
      is_tested[node] = is_tested[node] || leaf.is_closed;
      openings.push_back(table_.create_opening(node, log_weight));
    }
    if (leaf.is_closed) return add_openings(reported_, std::move(openings), std::nullopt);
    const Change closure{.branch_id = leaf.branch_id,
                         .equations = solve_columns(table_.model, table_.create_closure(tie, kClosureOdds))};
    for (const ScoredChange& score : score_changes(selection_.pool, reported_, candidates_.emplace_back(1, closure))) {
      add_change(score, {.closed_id = leaf.branch_id});
      Explanation closed = score.rest->explanation;
      closed.add_fixed(closure.equations);
      add_openings(closed_explanations_.emplace_back(closed), openings, leaf.branch_id);
    }
  }

  [[nodiscard]] std::optional<RejectedState> describe_state(const ScoredCandidate& score) const {
    const Cause& cause = *score.candidate->cause;
    const TableNode& node = table_.nodes[score.candidate->node];
    const AugmentedMatrix prediction = score.rest->fit.predict_values(*score.candidate);
    const double gradient = prediction.get_last_entry(0);
    const double amplitude = -gradient / prediction[0][0];
    RejectedState state{cause.element_id, StateAttribute::kStatus, cause.estimated_offset,
                        std::abs(gradient) / std::sqrt(-prediction[0][0])};
    if (cause.kind == CauseKind::kTapPosition) {
      state.attribute = StateAttribute::kTapPosition;
      state.estimated_offset = amplitude + (node.branch->correction ? node.branch->correction->tap_offset : 0);
      if (std::abs(state.estimated_offset) < 0.5) return std::nullopt;
    } else if (cause.kind == CauseKind::kBadJoint) {
      state.attribute = StateAttribute::kResistance;
      state.estimated_offset *= amplitude * square(node.branch->ends[1].u_rated) / kBasePower;
    } else if (std::ranges::find(model_.plan->zones[node.zone].appliances, cause.element_id, &grid::PlanAppliance::id)
                   ->has_wrong_status) {
      return std::nullopt;
    }
    return std::isfinite(state.estimated_offset + state.normalized_residual) ? std::optional(state) : std::nullopt;
  }

  // `rest` has the potentials without the hypothesis.
  void set_magnitudes(std::span<const double> potentials, std::span<const double> rest, WeighedAnomaly& anomaly) const {
    anomaly.magnitudes = convert_potentials(model_, potentials);
    anomaly.shift_limits.resize(anomaly.magnitudes.size());
    run_vectorized<4>([&]<std::size_t>() {
      const std::span<const float> magnitudes = anomaly.magnitudes;
      float* const limits = anomaly.shift_limits.data();
      for (std::size_t vertex = 0; vertex < magnitudes.size(); ++vertex)
        limits[vertex] = static_cast<float>(std::abs(potentials[vertex] - rest[vertex])) / magnitudes[vertex];
    });
  }

  [[nodiscard]] AlternativeMagnitudes compute_magnitudes(std::span<const double> potentials, Index outage_node) const {
    AlternativeMagnitudes magnitudes = convert_potentials(model_, potentials);
    for (Index vertex = outage_node; vertex < magnitudes.size(); ++vertex) {
      const Index parent = table_.nodes[vertex].parent;
      if (vertex == outage_node || (parent != kNoIndex && std::isnan(magnitudes[parent])))
        magnitudes[vertex] = std::numeric_limits<float>::quiet_NaN();
    }
    return magnitudes;
  }

  const FeederModel& model_;
  const HypothesisTable& table_;
  const Selection& selection_;
  FittedExplanation reported_{selection_.explanation};
  double min_log_evidence_ = reported_.fit.get_log_evidence() + kVanishingLogOdds;
  // `scores_` refers to these two.
  std::list<std::vector<Change>> candidates_;
  std::list<FittedExplanation> closed_explanations_;
  std::vector<std::pair<ScoredChange, TopologyChange>> scores_;
};

}  // namespace

AlternativeMagnitudes convert_potentials(const FeederModel& model, std::span<const double> potentials) {
  AlternativeMagnitudes magnitudes(model.tree.vertices.size());
  run_vectorized<4>([&]<std::size_t>() {
    // Unlike std::max, this sum vectorizes.
    std::ranges::transform(potentials.first(magnitudes.size()), magnitudes.begin(), [](double potential) {
      return std::sqrt(static_cast<float>(potential + std::abs(potential)));
    });
  });
  return magnitudes;
}

Weighing weigh_hypotheses(const FeederModel& model, const HypothesisTable& table, const Selection& selection,
                          std::span<const BorderEntry> borders) {
  HypothesisScorer scorer(model, table, selection);
  Weighing weighing{table.layout};
  for (const Competition& competition : selection.competitions)
    weighing.competitions.push_back(scorer.weigh_anomalies(competition));
  weighing.changes = std::move(scorer).weigh_changes(borders);
  return weighing;
}

}  // namespace gridse::estimation
