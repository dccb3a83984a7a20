#include "estimation/convergence.h"

#include "common/parallel_for.h"
#include "estimation/level/down_pass.h"
#include "estimation/substation_solver.h"

namespace gridse::estimation {
namespace {

constexpr double kConvergenceTolerance = 1e-9;
constexpr int kUndampedPassLimit = 100;
constexpr int kDampedPassLimit = 8;
// A step that shrinks to 40% with each pass converges within this count.
constexpr int kFastPassLimit = 20;
// Later steps that do not contract are taken to oscillate, and the prior on them becomes narrower.
constexpr int kTransientPassCount = 8;
constexpr double kContractionLimit = 0.9;
constexpr double kPriorWeightGrowth = 1.3;
constexpr double kFinalStepLimit = 1e-3;
constexpr double kOnePassAccuracy = 2e-4;
constexpr double kDriftSigmaCount = 4;
constexpr double kSigmaShrinkageLimit = 3;
constexpr double kBorderlineSigmaRatio = 2;

// Whether a standard deviation has moved across `limit` by more than a borderline one can.
bool has_crossed_limit(double first_sigma, double second_sigma, double limit) {
  const auto [smaller, larger] = std::minmax(first_sigma, second_sigma);
  return smaller <= limit && larger > std::max(limit, kBorderlineSigmaRatio * smaller);
}

bool is_near_first_pass(const BusSolution& first, const BusSolution& second, double sigma_limit) {
  if (!first.null_magnitude.is_zero()) return true;
  if (has_crossed_limit(first.magnitude_sigma, second.magnitude_sigma, sigma_limit)) return false;
  const double sigma = std::min(first.magnitude_sigma, second.magnitude_sigma);
  if (sigma > sigma_limit) return true;
  if (first.magnitude_sigma > kSigmaShrinkageLimit * second.magnitude_sigma) return false;
  if (first.null_angle.is_zero() && has_crossed_limit(first.angle_sigma, second.angle_sigma, sigma_limit)) return false;
  return std::abs(compute_magnitude(second.voltage) - compute_magnitude(first.voltage)) <=
         kDriftSigmaCount * (sigma + kOnePassAccuracy);
}

struct Node {
  Level* level = nullptr;
  BorderFactor* factor = nullptr;
  const Level* parent = nullptr;
  std::size_t child_index = 0;

  [[nodiscard]] double apply_step() const {
    std::vector<Complex> border_voltages;
    for (const Index bus : parent->get_problem().children[child_index].buses) {
      border_voltages.push_back(parent->get_problem().voltages[bus]);
    }
    return level->apply_step(border_voltages);
  }
};

// Returns the solution of the feeder's level, followed by those of its children.
std::vector<std::vector<BusSolution>> solve_levels(const FeederPass& pass, const Correction& correction) {
  const LevelSolution feeder = solve_level(*pass.level, correction);
  std::vector<std::vector<BusSolution>> solutions{feeder.buses};
  for (std::size_t child = 0; child < feeder.corrections.size(); ++child) {
    solutions.push_back(solve_level(pass.zones[child]->level, feeder.corrections[child]).buses);
  }
  return solutions;
}

bool has_drifted(const NetworkPass& first, const NetworkPass& second, double sigma_limit) {
  const auto are_near = [&](const std::vector<BusSolution>& before, const std::vector<BusSolution>& after) {
    return std::ranges::equal(before, after, [&](const BusSolution& first_bus, const BusSolution& second_bus) {
      return is_near_first_pass(first_bus, second_bus, sigma_limit);
    });
  };
  for (std::size_t index = 0; index < first.feeders.size(); ++index) {
    if (!std::ranges::equal(solve_levels(*first.feeders[index], first.corrections[index]),
                            solve_levels(*second.feeders[index], second.corrections[index]), are_near)) {
      return true;
    }
  }
  return false;
}

// A mutable copy of a pass's levels, at its corrected voltages.
class Hierarchy {
 public:
  Hierarchy(const NetworkPass& first, const EstimatorOptions& options, unsigned thread_count)
      : thread_count_(thread_count) {
    std::vector<const BorderFactor*> factors;
    factors.reserve(first.feeders.size());
    for (const auto& feeder : first.feeders) factors.push_back(&feeder->factor);
    root_ = std::make_unique<Level>(estimate_substation_level(factors, options));
    std::vector<Complex> voltages = root_->get_problem().voltages;
    for (std::size_t index = 0; index < factors.size(); ++index) {
      add_feeder(*first.feeders[index], first.corrections[index]);
      auto solution = first.corrections[index].buses.begin();
      for (const Index bus : root_->get_problem().children[index].buses) voltages[bus] = (solution++)->voltage;
    }
    root_->set_voltages(std::move(voltages));
  }

  // Returns the largest change of a voltage, or infinity if the step is implausible.
  double take_step(double prior_weight, bool damps_branches) {
    for (const auto* nodes : {&zone_nodes_, &feeder_nodes_}) {
      visit_nodes(*nodes, [&](const Node& node) {
        node.level->eliminate_for_step(prior_weight, damps_branches);
        *node.factor = node.level->build_numerical_factor();
      });
    }
    root_->eliminate_for_step(prior_weight, damps_branches);
    std::mutex mutex;
    double largest_distance = root_->apply_step({});
    for (const auto* nodes : {&feeder_nodes_, &zone_nodes_}) {
      visit_nodes(*nodes, [&](const Node& node) {
        const double distance = node.apply_step();
        const std::scoped_lock lock(mutex);
        largest_distance = std::max(largest_distance, distance);
      });
    }
    return largest_distance;
  }

  NetworkPass finish_pass() {
    for (const auto* nodes : {&zone_nodes_, &feeder_nodes_}) {
      visit_nodes(*nodes, [](const Node& node) {
        node.level->eliminate_undamped();
        *node.factor = node.level->build_factor();
      });
    }
    return {feeders_, describe_substation_level(*root_)};
  }

 private:
  static Node attach_level(Level& level, BorderFactor& factor, Level& parent, std::size_t child_index,
                           const std::vector<BusSolution>& solution) {
    level.set_voltages(extract_voltages(solution));
    parent.set_child_factor(child_index, factor);
    return {&level, &factor, &parent, child_index};
  }

  void add_feeder(const FeederPass& first, const Correction& correction) {
    const auto pass = std::make_shared<FeederPass>(first);
    const auto level = std::make_shared<Level>(*first.level);
    pass->level = level;
    const auto solutions = solve_levels(first, correction);
    feeder_nodes_.push_back(attach_level(*level, pass->factor, *root_, feeders_.size(), solutions[0]));
    for (std::size_t child = 0; child + 1 < solutions.size(); ++child) {
      const auto zone = std::make_shared<ZonePass>(*first.zones[child]);
      pass->zones[child] = zone;
      zone_nodes_.push_back(attach_level(zone->level, zone->factor, *level, child, solutions[child + 1]));
    }
    feeders_.push_back(pass);
  }

  void visit_nodes(const std::vector<Node>& nodes, const auto& visit) const {
    visit_in_parallel(nodes.size(), thread_count_, [&](std::size_t index) { visit(nodes[index]); });
  }

  unsigned thread_count_;
  std::unique_ptr<Level> root_;
  std::vector<std::shared_ptr<const FeederPass>> feeders_;
  std::vector<Node> feeder_nodes_;
  std::vector<Node> zone_nodes_;
};

enum class Convergence : std::uint8_t {
  // The rate is the weight of the second-order terms, so the standard deviations at this optimum hold.
  kFast,
  kSlow,
  kFailed,
};

Convergence iterate_undamped(Hierarchy& hierarchy) {
  double distance = 1;
  double prior_weight = 1;
  int pass_count = 0;
  for (; pass_count < kUndampedPassLimit && distance > kConvergenceTolerance && std::isfinite(distance); ++pass_count) {
    const double previous_distance = std::exchange(distance, hierarchy.take_step(prior_weight, false));
    if (pass_count > kTransientPassCount && distance > kContractionLimit * previous_distance) {
      prior_weight *= kPriorWeightGrowth;
    }
  }
  if (distance > kFinalStepLimit) return Convergence::kFailed;
  return prior_weight == 1 && pass_count <= kFastPassLimit ? Convergence::kFast : Convergence::kSlow;
}

Convergence iterate_damped(Hierarchy& hierarchy) {
  for (int pass_count = 0; pass_count < kDampedPassLimit; ++pass_count) {
    if (std::isinf(hierarchy.take_step(1, true))) return Convergence::kFailed;
  }
  return Convergence::kSlow;
}

}  // namespace

NetworkPass repeat_until_converged(NetworkPass first, const EstimatorOptions& options, unsigned thread_count) {
  for (const auto iterate : {iterate_undamped, iterate_damped}) {
    Hierarchy hierarchy(first, options, thread_count);
    const Convergence convergence = iterate(hierarchy);
    if (convergence == Convergence::kFailed) continue;
    NetworkPass pass = hierarchy.finish_pass();
    if (convergence == Convergence::kFast || !has_drifted(first, pass, options.sigma_limit_pu)) return pass;
  }
  return first;
}

}  // namespace gridse::estimation
