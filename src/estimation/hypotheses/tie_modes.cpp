#include "estimation/hypotheses/tie_modes.h"

#include <boost/container/static_vector.hpp>

#include "estimation/error_model/constants.h"
#include "estimation/hypotheses/priors.h"

namespace gridse::estimation {
namespace {

constexpr std::size_t kOpeningModeLimit = 8;
constexpr std::size_t kAnomalyModeLimit = 4;
// A mode is left out if its own feeder's readings favor another by this log ratio.
constexpr double kModeLogRatio = 12;

// Returns by node the number of closed ties whose path has it.
std::vector<int> count_closed_ties(const HypothesisTable& table) {
  std::vector<int> counts(table.nodes.size());
  for (const TableTie& tie : table.ties) {
    if (!table.nodes[tie.leaf].is_closed) continue;
    for (const Index node : table.list_path(tie)) ++counts[node];
  }
  return counts;
}

// Returns the anomalies of the shunts and of the flows if a tie to another feeder is closed.
std::vector<const Anomaly*> list_hidden_anomalies(const HypothesisTable& table) {
  const auto is_closed = [&](const TableTie& tie) {
    return tie.other_node == kNoIndex && table.nodes[tie.leaf].is_closed;
  };
  if (std::ranges::none_of(table.ties, is_closed)) return {};
  std::vector<const Anomaly*> anomalies;
  for (const Anomaly& anomaly : table.anomalies) {
    if (anomaly.get_kind() == CauseKind::kShuntStatus || anomaly.get_quantity() == kExport)
      anomalies.push_back(&anomaly);
  }
  return anomalies;
}

// What the ties of one table share.
struct TieContext {
  const HypothesisTable& table;
  FittedExplanation reported;
  std::vector<int> closed_tie_counts = count_closed_ties(table);
  std::vector<const Anomaly*> hidden_anomalies = list_hidden_anomalies(table);
};

bool has_joint_on_path(const HypothesisTable& table, const TableTie& tie, const Explanation& explanation) {
  return std::ranges::any_of(explanation.anomalies, [&](const Member& anomaly) {
    return anomaly->cause && anomaly->cause->kind == CauseKind::kBadJoint &&
           std::ranges::count(table.list_path(tie), anomaly->node) > 0;
  });
}

std::vector<Index> list_path_with_root(const HypothesisTable& table, const TableTie& tie) {
  std::vector<Index> path = table.list_path(tie);
  path.push_back(table.nodes[tie.leaf].root);
  return path;
}

// Both have their columns on the path of a tie.
struct PortEquations {
  PortEquations(const HypothesisTable& table, const TableTie& tie, std::span<const Index> path)
      : probe(create_port_probe(table, tie)) {
    const TableNode& leaf = table.nodes[tie.leaf];
    boost::container::static_vector<Equation*, kPortVariableCount + 2> equations;
    for (Equation& equation : probe.equations) equations.push_back(&equation);
    for (Index part = 0; part < 2 && !leaf.is_closed; ++part) {
      change.add_free_term({{get_unknown(tie.leaf, kBalanceMultiplier, part), 1}}, kHighestLoading * leaf.capacity);
    }
    for (Equation& equation : change.equations) equations.push_back(&equation);
    solve_columns(table.model, std::span(equations.data(), equations.size()), path);
    for (Index part = 0; part < 2 && leaf.is_closed; ++part) {
      const Equation& power = probe.equations[kPortActivePower + part];
      change.add_observation(power.direction, 0, square(kPowerFloor * leaf.capacity)).equations.back().column =
          power.column;
    }
  }

  Hypothesis probe;
  Hypothesis change;  // gives the tie its other state
};

class ModeFinder {
 public:
  ModeFinder(const TieContext& context, const TableTie& tie) : context_(context), table_(context.table), tie_(tie) {}

  std::vector<TieMode> find_modes() && {
    const bool is_closed = table_.nodes[tie_.leaf].is_closed;
    const std::span<const Member> pool = context_.reported.explanation.anomalies;
    Explanation explanation = context_.reported.explanation;
    explanation.add_fixed(borrow_member(port_.change));
    refine_anomalies(pool, explanation);
    const FittedExplanation changed{std::move(explanation)};
    const FittedExplanation& loaded = is_closed ? context_.reported : changed;
    add_mode(TieState::kIdle, fixed_forecast_, (is_closed ? changed : context_.reported).fit);
    const Forecast forecast = fixed_forecast_.extend_fit(loaded.fit);
    add_mode(TieState::kLoaded, forecast, loaded.fit);
    const std::span<const Index> branches = std::span(path_).first(path_.size() - 1);
    if (is_closed) add_anomaly_modes(loaded, forecast, branches);
    std::vector<Change> openings;
    openings.reserve(branches.size());
    for (const Index node : branches.subspan(1)) {
      // An opening above another closed tie leaves this one's power undetermined.
      if (context_.closed_tie_counts[node] > (is_closed ? 1 : 0)) break;
      openings.push_back(table_.create_opening(node, 0));
    }
    const std::vector<ScoredChange> ranking = score_changes(pool, loaded, openings, origin_ - kModeLogRatio);
    for (const ScoredChange& score : select_modes(std::span(ranking), kOpeningModeLimit)) {
      add_mode(TieState::kSupplied, score.rest.get() == &loaded ? forecast : fixed_forecast_, score.create_fit(),
               *score.change->branch_id);
    }
    return {modes_.begin(), modes_.end()};
  }

 private:
  // The free power of a closed tie hides these anomalies, and only the other side can reveal them.
  void add_anomaly_modes(const FittedExplanation& loaded, const Forecast& forecast, std::span<const Index> path) {
    std::vector<Hypothesis> candidates = table_.level_changes;
    candidates.reserve(candidates.size() + context_.hidden_anomalies.size());
    for (const Anomaly* const anomaly : context_.hidden_anomalies) {
      if (anomaly->get_quantity() != kExport || std::ranges::count(path, anomaly->get_node()) > 0)
        candidates.push_back(anomaly->create_hypothesis());
    }
    const std::vector<ScoredCandidate> ranking = rank_candidates(loaded, candidates, -kModeLogRatio);
    for (const ScoredCandidate& score : select_modes(std::span(ranking), kAnomalyModeLimit)) {
      const Hypothesis& candidate = *score.candidate;
      Fit fit = loaded.fit;
      fit.add_member(candidate.cause && candidate.cause->kind == CauseKind::kShuntStatus
                         ? solve_columns(table_.model, candidate)
                         : borrow_member(candidate));
      add_mode(TieState::kLoaded, forecast, fit);
    }
  }

  // Returns the start of `ranking` that gets modes.
  template <typename Score>
  [[nodiscard]] std::span<const Score> select_modes(std::span<const Score> ranking, std::size_t limit) const {
    std::size_t count = 0;
    while (count < std::min(limit, ranking.size()) &&
           ranking[count].log_evidence >= std::max(origin_, ranking[0].log_evidence) - kModeLogRatio)
      ++count;
    return ranking.first(count);
  }

  // `start` is under the first members of `fit`.
  void add_mode(TieState state, const Forecast& start, const Fit& fit, Id open_branch_id = 0) {
    AugmentedMatrix port = start.extend_fit(fit).take_posterior();
    // The amplitude of a factor is its prior variance times the value of its direction, plus an independent error.
    constexpr double kVariance = square(kLoadLevelSigma);
    for (double& entry : std::span(port[kLoadLevel], kPortVariableCount + 1)) entry *= kVariance;
    port[kLoadLevel][kLoadLevel] = kVariance * (1 + port[kLoadLevel][kLoadLevel]);
    TieMode mode{state, open_branch_id, static_cast<float>(fit.get_log_evidence() - origin_)};
    float* entry = mode.port.covariance.data();
    double sum = mode.log_evidence;
    for (std::size_t row = 0; row < kPortVariableCount; ++row) {
      sum += mode.port.mean[row] = static_cast<float>(port.get_last_entry(row));
      for (std::size_t column = 0; column <= row; ++column) sum += * entry++ = static_cast<float>(port[row][column]);
    }
    if (std::isfinite(sum)) modes_.push_back(mode);
  }

  const TieContext& context_;
  const HypothesisTable& table_;
  const TableTie& tie_;
  // Only a shunt makes the modes of a tie differ outside these nodes.
  std::vector<Index> path_ = list_path_with_root(table_, tie_);
  PortEquations port_{table_, tie_, path_};
  Forecast fixed_forecast_{*context_.reported.explanation.fixed, port_.probe};
  double origin_ = context_.reported.fit.get_log_evidence();
  boost::container::small_vector<TieMode, 2 + kAnomalyModeLimit + kOpeningModeLimit> modes_;
};

}  // namespace

Hypothesis create_port_probe(const HypothesisTable& table, const TableTie& tie) {
  const TableNode& leaf = table.nodes[tie.leaf];
  const Index port = tie.end == 1 && leaf.is_closed ? leaf.parent : tie.leaf;
  const Index head = get_unknown(table.nodes[tie.leaf].root, kPotential);
  Hypothesis probe;
  probe.equations.reserve(kPortVariableCount);
  for (const Direction& direction :
       {Direction{{head, 1}}, Direction{{get_unknown(port, kPotential), 1}, {head, -1}},
        Direction{{get_unknown(port, kPotential, 1), 1}}, Direction{{get_unknown(tie.leaf, kExport), 1}},
        Direction{{get_unknown(tie.leaf, kExport, 1), 1}}})
    probe.add_observation(direction, 0, 1);
  probe.add_observation({}, 0, 1);
  if (table.load_factor) probe.equations.back() = table.load_factor->equations[0];
  return probe;
}

std::vector<TieSide> describe_ties(const FeederModel& model, const HypothesisTable& table,
                                   const Explanation& explanation) {
  const TieContext context{table, {explanation}};
  std::vector<TieSide> sides;
  for (const TableTie& tie : table.ties) {
    if (tie.other_node != kNoIndex) continue;
    const TableNode& leaf = table.nodes[tie.leaf];
    const Index root = table.nodes[tie.leaf].root;
    const Complex impedance = table.sum_impedances(tie) - (tie.end == 1 ? table.states[tie.leaf].impedance : 0);
    sides.push_back({.branch_id = leaf.branch_id,
                     .end = static_cast<std::uint8_t>(tie.end),
                     .wire = leaf.wire,
                     .is_closed = leaf.is_closed,
                     .has_joint = leaf.is_closed && has_joint_on_path(table, tie, explanation),
                     .feeder_id = model.plan->id,
                     .path_impedance = {static_cast<float>(impedance.real()), static_cast<float>(impedance.imag())},
                     .has_head = !model.tree.vertices[root].is_owned,
                     .head_id = table.nodes[root].bus_id,
                     .anchor_id = table.nodes[root].bus_id,
                     .head_conductor = table.nodes[root].conductor,
                     .anchor_conductor = table.nodes[root].conductor,
                     .modes = ModeFinder(context, tie).find_modes()});
  }
  return sides;
}

}  // namespace gridse::estimation
