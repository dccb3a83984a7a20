#include "estimation/hypotheses/phase_anomalies.h"

#include <map>

#include "estimation/hypotheses/priors.h"

namespace gridse::estimation {
namespace {

// The relative standard deviations of the power that a lateral moves, and of the difference of the phases' potentials.
constexpr double kMovedPowerSigma = 0.2;
constexpr double kPhaseRiseShare = 0.5;
constexpr double kSmallestPhaseRiseSigma = 0.002;

// Anomalies at different nodes, with the same amplitudes and priors.
using Parts = boost::container::small_vector<Anomaly, 3>;

class PhaseScreen {
 public:
  PhaseScreen(const HypothesisTable& table, const Fit& fit, double min_gain)
      : table_(table), pivots_(fit.list_pivot_columns()), min_gain_(min_gain) {}

  // The anomalies of the wires of one branch follow each other.
  void add_ganged_anomalies() {
    std::map<double, Parts> sizes;
    Id branch_id = 0;
    const auto add_sizes = [&] {
      for (const auto& [mean, parts] : sizes) {
        if (parts.size() > 1) add_hypothesis(parts);
      }
      sizes.clear();
    };
    for (const Anomaly& anomaly : table_.anomalies) {
      if (anomaly.get_quantity() != kDropMultiplier) continue;
      const TableNode& node = table_.nodes[anomaly.get_node()];
      if (std::exchange(branch_id, node.branch->id) != node.branch->id) add_sizes();
      Parts& parts = sizes[anomaly.get_prior_mean()];
      const auto has_same_tree = [&](const Anomaly& part) { return table_.nodes[part.get_node()].root == node.root; };
      if (std::ranges::none_of(parts, has_same_tree)) parts.push_back(anomaly);
    }
    add_sizes();
  }

  // The lateral's power moves to the other conductor, and its potential follows that one's.
  void add_moved_laterals(std::span<const double> potentials) {
    std::vector<double> path_impedances;
    for (const TableNode& node : table_.nodes)
      path_impedances.push_back(
          node.parent == kNoIndex ? 0 : path_impedances[node.parent] + compute_magnitude(node.impedance));
    for (const auto& [index, other] : table_.phase_moves) {
      const TableNode& node = table_.nodes[index];
      if (!node.is_energized || !table_.nodes[other].is_energized) continue;
      const double rise = compute_squared_magnitude(node.ratio) * (potentials[other] - potentials[node.parent]);
      // The move itself changes the potentials of both phases.
      const double variance = square(kPhaseRiseShare * rise) + square(kSmallestPhaseRiseSigma) +
                              compute_squared_magnitude(2 * path_impedances[node.parent] * node.export_power);
      const auto create_part = [&](Index target, Quantity quantity, Complex power, double rise_weight) {
        return Anomaly({CauseKind::kPhaseLabel, node.branch->id}, target, quantity, kLateralPhaseOdds)
            .add_error(power, 1, square(kMovedPowerSigma))
            .add_error(rise_weight, rise, variance);
      };
      add_hypothesis({create_part(index, kDropMultiplier, 0, 1),
                      create_part(node.parent, kBalanceMultiplier, -node.export_power, 0),
                      create_part(other, kBalanceMultiplier, node.export_power, 0)});
    }
  }

  std::vector<Hypothesis> take_hypotheses() && { return std::move(hypotheses_); }

 private:
  // The screening takes the parts as independent.
  void add_hypothesis(const Parts& parts) {
    Anomaly::Projection sum{};
    for (const Anomaly& part : parts) {
      const Anomaly::Projection projection = part.project_fit(table_.model, pivots_);
      sum = {sum.covariance + projection.covariance, sum.mean + projection.mean};
    }
    if (!(parts[0].bound_gain(sum) > min_gain_)) return;
    Hypothesis& hypothesis = hypotheses_.emplace_back(parts[0].create_hypothesis());
    hypothesis.compact_form = nullptr;
    hypothesis.cause->conductor = 0;
    for (const Anomaly& part : std::span(parts.data(), parts.size()).subspan(1)) {
      const Hypothesis added = part.create_hypothesis();
      for (std::size_t index = 0; const Equation& equation : added.equations) {
        Direction& direction = hypothesis.equations[index++].direction;
        direction.insert(direction.end(), equation.direction.begin(), equation.direction.end());
      }
    }
  }

  const HypothesisTable& table_;
  PivotColumns pivots_;
  double min_gain_;
  std::vector<Hypothesis> hypotheses_;
};

}  // namespace

std::vector<Hypothesis> screen_phase_anomalies(const HypothesisTable& table, const Fit& fit, double min_gain) {
  PhaseScreen screen(table, fit, min_gain);
  screen.add_ganged_anomalies();
  screen.add_moved_laterals(fit.compute_potentials());
  return std::move(screen).take_hypotheses();
}

}  // namespace gridse::estimation
