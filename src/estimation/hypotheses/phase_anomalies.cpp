#include "estimation/hypotheses/phase_anomalies.h"

#include "estimation/hypotheses/priors.h"

namespace gridse::estimation {
namespace {

// The relative standard deviations of the power that a lateral moves, and of the difference of the phases' potentials.
constexpr double kMovedPowerSigma = 0.2;
constexpr double kPhaseRiseShare = 0.5;
constexpr double kSmallestPhaseRiseSigma = 0.002;

// Anomalies at different nodes, with the same amplitudes and priors.
using Parts = boost::container::small_vector<const Anomaly*, 3>;

class PhaseScreen {
 public:
  explicit PhaseScreen(const HypothesisTable& table) : table_(table) { moves_.reserve(3 * table.phase_moves.size()); }

  // The anomalies of the wires of one branch follow each other.
  void add_ganged_anomalies(std::span<const Anomaly> anomalies) {
    boost::container::small_vector<std::pair<double, Parts>, 8> sizes;  // ascending
    Id branch_id = 0;
    const auto add_sizes = [&] {
      for (const auto& [mean, parts] : sizes) {
        if (parts.size() > 1) add_candidate(parts);
      }
      sizes.clear();
    };
    for (const Anomaly& anomaly : anomalies) {
      if (anomaly.get_quantity() != kDropMultiplier) continue;
      const TableNode& node = table_.nodes[anomaly.get_node()];
      if (std::exchange(branch_id, node.branch_id) != node.branch_id) add_sizes();
      const double mean = anomaly.get_prior_mean();
      auto size = std::ranges::find_if(sizes, [&](const auto& entry) { return entry.first >= mean; });
      if (size == sizes.end() || size->first > mean) size = sizes.emplace(size);
      size->first = mean;
      Parts& parts = size->second;
      const auto has_same_tree = [&](const Anomaly* part) { return table_.nodes[part->get_node()].root == node.root; };
      if (std::ranges::none_of(parts, has_same_tree)) parts.push_back(&anomaly);
    }
    add_sizes();
  }

  // The lateral's power moves to the other conductor, and its potential follows that one's.
  void add_moved_laterals(std::span<const double> potentials) {
    std::vector<double> path_impedances;
    path_impedances.reserve(table_.nodes.size());
    for (const NodeState* state = table_.states.data(); const TableNode& node : table_.nodes) {
      const double impedance = compute_magnitude(state++->impedance);
      path_impedances.push_back(node.parent == kNoIndex ? 0 : path_impedances[node.parent] + impedance);
    }
    for (const auto& [index, other] : table_.phase_moves) {
      const TableNode& node = table_.nodes[index];
      const NodeState& state = table_.states[index];
      if (!node.is_energized || !table_.nodes[node.parent].is_energized || !table_.nodes[other].is_energized) continue;
      const double rise = compute_squared_magnitude(state.ratio) * (potentials[other] - potentials[node.parent]);
      // The move itself changes the potentials of both phases.
      const double variance = square(kPhaseRiseShare * rise) + square(kSmallestPhaseRiseSigma) +
                              compute_squared_magnitude(2 * path_impedances[node.parent] * state.export_power);
      const auto create_part = [&](Index target, Quantity quantity, Complex power, double rise_weight) {
        return &moves_.emplace_back(Cause{CauseKind::kPhaseLabel, node.branch_id}, target, quantity, kLateralPhaseOdds)
                    .add_error(power, 1, square(kMovedPowerSigma))
                    .add_error(rise_weight, rise, variance);
      };
      add_candidate({create_part(index, kDropMultiplier, 0, 1),
                     create_part(node.parent, kBalanceMultiplier, -state.export_power, 0),
                     create_part(other, kBalanceMultiplier, state.export_power, 0)});
    }
  }

  // The screening takes the parts as independent.
  [[nodiscard]] std::vector<Hypothesis> screen_candidates(const Fit& fit, double min_gain) const {
    const std::vector<Anomaly::Projection> projections = project_anomalies(fit, parts_);
    std::vector<Hypothesis> hypotheses;
    for (std::size_t first = 0; const std::size_t count : part_counts_) {
      Anomaly::Projection sum{};
      for (const auto& [covariance, mean] : std::span(projections).subspan(first, count))
        sum = {sum.covariance + covariance, sum.mean + mean};
      if (parts_[first]->bound_gain(sum) > min_gain)
        hypotheses.push_back(join_parts(std::span(parts_).subspan(first, count)));
      first += count;
    }
    return hypotheses;
  }

 private:
  void add_candidate(const Parts& parts) {
    parts_.insert(parts_.end(), parts.begin(), parts.end());
    part_counts_.push_back(parts.size());
  }

  static Hypothesis join_parts(std::span<const Anomaly* const> parts) {
    Hypothesis hypothesis = parts[0]->create_hypothesis();
    hypothesis.compact_form = nullptr;
    hypothesis.cause->conductor = 0;
    for (const Anomaly* const part : parts.subspan(1)) {
      const Hypothesis added = part->create_hypothesis();
      for (std::size_t index = 0; const Equation& equation : added.equations) {
        Direction& direction = hypothesis.equations[index++].direction;
        direction.insert(direction.end(), equation.direction.begin(), equation.direction.end());
      }
    }
    return hypothesis;
  }

  const HypothesisTable& table_;
  ScratchVector<Anomaly> moves_;  // three for each move
  // Of all candidates.
  std::vector<const Anomaly*> parts_;
  std::vector<std::size_t> part_counts_;
};

}  // namespace

std::vector<Hypothesis> screen_phase_anomalies(const HypothesisTable& table, std::span<const Anomaly> joints,
                                               const Fit& fit, double min_gain) {
  PhaseScreen screen(table);
  screen.add_ganged_anomalies(table.anomalies);
  screen.add_ganged_anomalies(joints);
  screen.add_moved_laterals(fit.compute_potentials());
  return screen.screen_candidates(fit, min_gain);
}

}  // namespace gridse::estimation
