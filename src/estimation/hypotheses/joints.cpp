#include "estimation/hypotheses/joints.h"

#include "estimation/hypotheses/priors.h"

namespace gridse::estimation {
namespace {

// The drops in pu for which a joint has hypotheses. Their resistances are a geometric series of multiples of the line's
// impedance.
constexpr double kSmallestJointDrop = 0.002;
constexpr double kLargeJointDrop = 0.06;
constexpr double kSmallestJoint = 5;
constexpr double kUsualJoint = 20;
constexpr double kLargestJoint = 2000;
constexpr double kJointSizeOdds = kJointOdds / 2;

void append_joints(const HypothesisTable& table, Index index, ScratchVector<Anomaly>& joints) {
  const TableNode& node = table.nodes[index];
  const double size = compute_magnitude(table.states[index].impedance);
  const Complex rise = size * std::conj(table.states[index].export_power);
  const double drop = compute_magnitude(rise);
  const Cause cause{CauseKind::kBadJoint, node.branch_id, 0, static_cast<float>(size), node.conductor};
  for (double mean = kSmallestJoint; mean <= kUsualJoint || (mean * drop < kLargeJointDrop && mean < kLargestJoint);
       mean *= kUsualJoint / kSmallestJoint) {
    if (mean * drop < kSmallestJointDrop) continue;
    joints.emplace_back(cause, index, kDropMultiplier, kJointSizeOdds)
        .add_error(rise, mean, square(mean / 2))
        .set_injection(-compute_squared_magnitude(rise) / size);
  }
}

// Returns the chi-square of a free resistance in the branch of one of `nodes` in each lane. It is infinite if rounding
// errors dominate its variance. `entries` has room for one per pivot.
template <typename Real>
Real compute_joint_chi_squares(const HypothesisTable& table, const PivotColumns& pivots, std::span<const Index> nodes,
                               Real* entries) {
  const auto gather = [&](const auto& get_entries) {
    return gather_pairs<Real>(
        [&](std::size_t lane) -> const void* { return get_entries(nodes[std::min(lane, nodes.size() - 1)]); });
  };
  const LanePair<Real> rise = gather([&](Index node) { return &table.states[node].export_power; }).conjugate();
  const Real injection = -rise.compute_squared_magnitude();
  const auto project_drop = [&](const auto& get_entries) {
    const LanePair<Real> drop = gather(get_entries);
    return (rise.first * drop.first) + (rise.second * drop.second);
  };
  const auto project = [&](const double* values) {
    return project_drop([&](Index node) { return values + get_unknown(node, kDropMultiplier); }) +
           (injection * gather([&](Index node) { return values + get_unknown(node, kBalanceMultiplier); }).first);
  };
  const auto project_column = [&](Index column) {
    return project_drop([&](Index node) { return table.model.get_covariances(node, kDropMultiplier, column); });
  };
  const Real balance = gather([&](Index node) {
                         return table.model.get_covariances(node, kBalanceMultiplier, kBalanceMultiplier);
                       }).first;
  Real information =
      -((rise.first * project_column(kDropMultiplier)) + (rise.second * project_column(kDropMultiplier + 1)) +
        (injection * ((2 * project_column(kBalanceMultiplier)) + (injection * balance))));
  Real gradient = project(table.model.get_means().data());
  const double* factor = pivots.lower.data();
  for (std::size_t row = 0; const PivotColumns::Entry& pivot : pivots.entries) {
    Real entry = project(pivot.column);
    for (std::size_t column = 0; column < row; ++column) entry -= entries[column] * *factor++;
    entries[row++] = entry;
    information += entry * entry * pivot.inverse_diagonal;
    gradient += entry * pivot.amplitude;
  }
  const Real chi_square = information > 0 ? gradient * gradient / information : Real{} + kInfinity;
  return (gradient * gradient) + (information * information) == 0 ? Real{} : chi_square;
}

}  // namespace

ScratchVector<Anomaly> list_supported_joints(const HypothesisTable& table, const Fit& fit, double min_gain) {
  constexpr std::size_t kLaneLimit = 8;
  const std::span<const Index> nodes = table.layout->line_nodes;
  const PivotColumns pivots = fit.list_pivot_columns();
  ScratchBuffer<double> chi_squares(round_up(nodes.size(), kLaneLimit));
  ScratchBuffer<double> storage(kLaneLimit * pivots.entries.size());
  void* const entries = storage.data();
  run_vectorized<kLaneLimit>([&]<std::size_t kLaneCount>() {
    for (std::size_t first = 0; first < nodes.size(); first += kLaneCount) {
      store_lanes(
          compute_joint_chi_squares(table, pivots, nodes.subspan(first), static_cast<Lanes<kLaneCount>*>(entries)),
          &chi_squares[first]);
    }
  });
  const double limit = 2 * (min_gain - Anomaly::kGainBoundExcess - compute_logarithm(kJointSizeOdds));
  ScratchVector<Anomaly> joints;
  for (std::size_t first = 0, end = 0; first < nodes.size(); first = end) {
    double sum = chi_squares[end++];
    while (table.is_per_phase && end < nodes.size() &&
           table.nodes[nodes[end]].branch_id == table.nodes[nodes[first]].branch_id)
      sum += chi_squares[end++];
    if (sum < limit) continue;
    joints.reserve(nodes.size());
    for (const Index node : nodes.subspan(first, end - first)) append_joints(table, node, joints);
  }
  return joints;
}

}  // namespace gridse::estimation
