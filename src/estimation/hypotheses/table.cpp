#include "estimation/hypotheses/table.h"

#include "estimation/error_model/constants.h"
#include "estimation/hypotheses/joints.h"
#include "estimation/hypotheses/phase_anomalies.h"
#include "estimation/hypotheses/priors.h"

namespace gridse::estimation {

const TableTie* find_tie(const TableLayout& layout, const TieFinding& finding) {
  const auto tie = std::ranges::find_if(layout.ties, [&](const TableTie& entry) {
    const TableNode& leaf = layout.nodes[entry.leaf];
    return leaf.branch_id == finding.branch_id && leaf.wire == finding.wire && entry.other_node == kNoIndex;
  });
  return tie == layout.ties.end() ? nullptr : &*tie;
}

Selection HypothesisTable::explain_readings(std::vector<Member> observations) const {
  Explanation start{std::make_shared<const Fit>(model, fixed), std::move(observations)};
  Fit fit = start.create_fit();
  Selection selection{.joints = list_supported_joints(*this, fit, kAdditionLogOdds), .explanation = std::move(start)};
  std::vector<const Anomaly*> supported;
  screen_anomalies(fit, anomalies, kAdditionLogOdds, supported);
  screen_anomalies(fit, selection.joints, kAdditionLogOdds, supported);
  std::vector<Hypothesis> others;
  if (is_per_phase) others = screen_phase_anomalies(*this, selection.joints, fit, kAdditionLogOdds);
  const auto add_candidates = [&](std::span<const Hypothesis> hypotheses) {
    const std::size_t count = selection.candidates.size();
    std::ranges::copy_if(hypotheses, std::back_inserter(selection.candidates),
                         [&](const Hypothesis& hypothesis) { return fit.compute_gain(hypothesis) > kAdditionLogOdds; });
    return selection.candidates.size() - count;
  };
  selection.candidates.reserve(supported.size() + others.size() + level_changes.size());
  for (const Anomaly* const anomaly : supported) selection.candidates.push_back(anomaly->create_hypothesis());
  add_candidates(others);
  if (is_per_phase) add_candidates(list_ganged_faults(channels, nodes));
  const std::size_t level_count = add_candidates(level_changes);
  // Meters leave no doubt about a reversed sensor, so it only matters as a rival of the priors' common errors.
  if (const std::size_t count = level_changes.empty() ? 0 : add_candidates(list_reversals(channels, nodes)); count > 0)
    selection.level_rival_count = level_count + count;
  select_explanation(selection);
  return selection;
}

std::vector<Index> HypothesisTable::list_path(const TableTie& tie) const {
  constexpr std::size_t kUsualPathLength = 64;
  std::vector<Index> path;
  path.reserve(kUsualPathLength);
  Index lower = tie.leaf;
  Index upper = tie.other_node == kNoIndex ? nodes[lower].root : tie.other_node;
  // Two trees of the forest meet above their roots.
  for (; lower != upper; lower = nodes[lower].parent) {
    if (lower == kNoIndex || (upper != kNoIndex && lower < upper)) std::swap(lower, upper);
    if (nodes[lower].parent != kNoIndex) path.push_back(lower);
  }
  return path;
}

Complex HypothesisTable::sum_impedances(const TableTie& tie) const {
  Complex sum;
  for (const Index node : list_path(tie)) sum += states[node].impedance;
  return sum;
}

double HypothesisTable::compute_loop_determinant(const TableTie& tie) const {
  return compute_squared_magnitude(sum_impedances(tie)) + square(kPotentialFloor / nodes[tie.leaf].capacity);
}

Change HypothesisTable::create_opening(Index node, double log_weight) const {
  return {{node, kDropMultiplier, kPotentialRange, square(kPowerFloor * nodes[node].capacity)},
          log_weight,
          nodes[node].branch_id};
}

Hypothesis HypothesisTable::create_closure(const TableTie& tie, double odds) const {
  const TableNode& leaf = nodes[tie.leaf];
  Hypothesis closure{Cause{CauseKind::kClosedBranch, leaf.branch_id}, tie.leaf,
                     compute_logarithm(odds * compute_loop_determinant(tie))};
  const auto create_difference = [&](Quantity quantity, Index component) {
    return Direction{{get_unknown(tie.leaf, quantity, component), 1},
                     {get_unknown(tie.other_node, quantity, component), -1}};
  };
  for (Index component = 0; component < 2; ++component)
    closure.add_free_term(create_difference(kBalanceMultiplier, component), kHighestLoading * leaf.capacity);
  const double angle = model.get_means()[get_unknown(tie.leaf, kPotential, 1)] -
                       model.get_means()[get_unknown(tie.other_node, kPotential, 1)];
  closure.add_observation(create_difference(kPotential, 0), 0, square(kPotentialFloor));
  // The angles of two trees have no common frame.
  const bool has_frame = nodes[tie.leaf].root == nodes[tie.other_node].root;
  closure.add_observation(create_difference(kPotential, 1), has_frame ? angle - wrap_angle(angle) : angle,
                          square(has_frame ? kPotentialFloor : kWrongPotentialSigma));
  return closure;
}

}  // namespace gridse::estimation
