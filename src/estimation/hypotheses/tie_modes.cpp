#include "estimation/hypotheses/tie_modes.h"

#include "estimation/error_model/constants.h"
#include "estimation/hypotheses/priors.h"

namespace gridse::estimation {
namespace {

constexpr std::size_t kOpeningModeLimit = 8;
constexpr std::size_t kAnomalyModeLimit = 4;
// A mode is left out if its own feeder's readings favor another by this log ratio.
constexpr double kModeLogRatio = 12;

// Only a shunt makes the modes of a tie differ outside these nodes.
std::vector<Index> list_solved_path(const HypothesisTable& table, const TableTie& tie) {
  std::vector<Index> path = table.list_path(tie);
  path.push_back(table.nodes[tie.leaf].root);
  return path;
}

class ModeFinder {
 public:
  ModeFinder(const HypothesisTable& table, const TableTie& tie, const Explanation& reported)
      : table_(table),
        tie_(tie),
        pool_(reported.anomalies),
        solved_path_(list_solved_path(table, tie)),
        probe_(solve_columns(table.model, create_port_probe(table, tie), solved_path_)),
        origin_(reported.create_fit().get_log_evidence()) {}

  std::vector<TieMode> find_modes(Explanation loaded) && {
    const TableNode& leaf = table_.nodes[tie_.leaf];
    Explanation idle = loaded;
    Hypothesis change;
    for (Index component = 0; component < 2; ++component) {
      if (leaf.branch->is_closed()) {
        change.add_observation({{get_unknown(tie_.leaf, kExport, component), 1}}, 0,
                               square(kPowerFloor * leaf.capacity));
      } else {
        change.add_free_term({{get_unknown(tie_.leaf, kBalanceMultiplier, component), 1}},
                             kHighestLoading * leaf.capacity);
      }
    }
    Explanation& changed = leaf.branch->is_closed() ? idle : loaded;
    changed.add_fixed(solve_columns(table_.model, std::move(change), solved_path_));
    refine_anomalies(pool_, changed);
    add_mode(TieState::kIdle, idle.create_fit());
    add_mode(TieState::kLoaded, loaded.create_fit());
    std::vector<Index> path = table_.list_path(tie_);
    if (leaf.branch->is_closed()) add_anomaly_modes(loaded, path);
    // An opening above another closed tie leaves this one's power undetermined, so only the path below that counts.
    for (const TableTie& other : table_.ties) {
      if (other.leaf == tie_.leaf || !table_.nodes[other.leaf].branch->is_closed()) continue;
      const std::vector<Index> other_path = table_.list_path(other);
      path.erase(std::find_first_of(path.begin() + 1, path.end(), other_path.begin(), other_path.end()), path.end());
    }
    std::vector<Hypothesis> openings;
    for (const Index node : std::span(path).subspan(1)) openings.push_back(table_.create_opening(node, 1));
    add_modes(TieState::kSupplied, score_changes(pool_, loaded, openings), kOpeningModeLimit);
    return std::move(modes_);
  }

 private:
  // The free power of a closed tie hides these anomalies, and only the other side can reveal them.
  void add_anomaly_modes(const Explanation& loaded, std::span<const Index> path) {
    std::vector<Hypothesis> candidates = table_.level_changes;
    for (const Anomaly& anomaly : table_.anomalies) {
      if (anomaly.get_kind() == CauseKind::kShuntStatus ||
          (anomaly.get_quantity() == kExport && std::ranges::count(path, anomaly.get_node()) > 0))
        candidates.push_back(anomaly.create_hypothesis());
    }
    add_modes(TieState::kLoaded, rank_candidates(loaded, candidates, -kModeLogRatio), kAnomalyModeLimit);
  }

  void add_modes(TieState state, std::span<const ScoredCandidate> ranking, std::size_t limit) {
    for (const ScoredCandidate& entry : ranking.first(std::min(limit, ranking.size()))) {
      if (entry.log_evidence < std::max(origin_, ranking[0].log_evidence) - kModeLogRatio) return;
      const Hypothesis& candidate = *entry.candidate;
      Fit fit = entry.rest->create_fit();
      fit.add_member(candidate.cause && candidate.cause->kind == CauseKind::kShuntStatus
                         ? solve_columns(table_.model, candidate)
                         : std::make_shared<const Hypothesis>(candidate));
      add_mode(state, std::move(fit), state == TieState::kSupplied ? candidate.cause->element_id : 0);
    }
  }

  void add_mode(TieState state, Fit fit, Id open_branch_id = 0) {
    auto [means, covariance] = fit.predict_values(*probe_);
    // The amplitude of a factor is its prior variance times the value of its direction, plus an independent error.
    constexpr double kVariance = square(kLoadLevelSigma);
    means[kLoadLevel] *= kVariance;
    for (double& entry : std::span(covariance).last(kPortVariableCount)) entry *= kVariance;
    covariance.back() = kVariance * (1 + covariance.back());
    TieMode mode{state, open_branch_id, static_cast<float>(fit.get_log_evidence() - origin_)};
    float* entry = mode.port.covariance.data();
    double sum = mode.log_evidence;
    for (std::size_t row = 0; row < kPortVariableCount; ++row) {
      sum += mode.port.mean[row] = static_cast<float>(means[row]);
      for (std::size_t column = 0; column <= row; ++column)
        sum += * entry++ = static_cast<float>(covariance[(row * kPortVariableCount) + column]);
    }
    if (std::isfinite(sum)) modes_.push_back(mode);
  }

  const HypothesisTable& table_;
  const TableTie& tie_;
  std::span<const Member> pool_;
  std::vector<Index> solved_path_;
  Member probe_;
  double origin_;
  std::vector<TieMode> modes_;
};

}  // namespace

Hypothesis create_port_probe(const HypothesisTable& table, const TableTie& tie) {
  const TableNode& leaf = table.nodes[tie.leaf];
  const Index port = tie.end == 1 && leaf.branch->is_closed() ? leaf.parent : tie.leaf;
  const Index head = get_unknown(table.nodes[tie.leaf].root, kPotential);
  Hypothesis probe;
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
  std::vector<TieSide> sides;
  for (const TableTie& tie : table.ties) {
    if (tie.other_node != kNoIndex) continue;
    const TableNode& leaf = table.nodes[tie.leaf];
    const Index root = table.nodes[tie.leaf].root;
    const Complex impedance = table.sum_impedances(tie) - (tie.end == 1 ? leaf.impedance : 0);
    sides.push_back({.branch_id = leaf.branch->id,
                     .end = static_cast<std::uint8_t>(tie.end),
                     .wire = leaf.wire,
                     .is_closed = leaf.branch->is_closed(),
                     .feeder_id = model.plan->id,
                     .path_impedance = {static_cast<float>(impedance.real()), static_cast<float>(impedance.imag())},
                     .has_head = !model.tree.vertices[root].is_owned,
                     .head_id = table.nodes[root].bus_id,
                     .anchor_id = table.nodes[root].bus_id,
                     .head_conductor = table.nodes[root].conductor,
                     .anchor_conductor = table.nodes[root].conductor,
                     .modes = ModeFinder(table, tie, explanation).find_modes(explanation)});
  }
  return sides;
}

}  // namespace gridse::estimation
