// Times the reduction tree on a generated network under field conditions, and compares it with one flat solve.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <ranges>

#include "cluster/areas.h"
#include "estimation/factor_codec.h"
#include "estimation/group_estimator.h"
#include "estimation/reduction_tree.h"
#include "estimation/substation_solver.h"
#include "grid/planning/planner.h"
#include "records/model/network_division.h"
#include "synthetic/generator/snapshot_generator.h"

namespace gridse::estimation {
namespace {

constexpr int kSolveCount = 3;
constexpr double kIntervalSigmaCount = 1.96;
constexpr double kOutlierSigmaCount = 6;
constexpr int kListedErrorCount = 5;

// The vectors have one entry per substation.
struct BorderProblem {
  std::deque<BorderFactor> storage;
  std::vector<const BorderFactor*> factors;
  std::vector<TreeLeaf> leaves;
  Index area_count = 0;
  std::unordered_map<Id, double> true_magnitudes;
};

BorderFactor compute_factor(std::span<const grid::PlannedFeeder> feeders, std::span<const grid::Reading> all_readings,
                            const grid::Tolerances& tolerances) {
  std::vector<std::shared_ptr<const GroupEstimator>> members;
  std::vector<grid::Reading> readings;
  for (const grid::PlannedFeeder& feeder : feeders) {
    members.push_back(std::make_shared<GroupEstimator>(feeder.plan));
    for (const Index sensor : *feeder.sensor_indices) readings.push_back(all_readings[sensor]);
  }
  return get_border_factor(*GroupEstimator(members).estimate_zones(readings, tolerances));
}

BorderProblem generate_problem(const synthetic::GeneratorOptions& options, const grid::Tolerances& tolerances) {
  synthetic::SnapshotGenerator generator(options);
  const grid::Network& network = generator.get_network();
  const grid::NetworkPlan plan = grid::plan_network(network);
  const grid::SensorCatalog catalog(network);
  const synthetic::GeneratedSnapshot snapshot = generator.generate_snapshot(0);
  const std::vector readings =
      grid::compute_snapshot_readings(catalog, snapshot.scenario.sensors, grid::UnlistedValues::kDrop);
  const protocol::Directory directory =
      protocol::divide_network(plan, catalog, grid::PlannerOptions().target_area_size).directory;
  std::map<Id, std::vector<grid::PlannedFeeder>> groups;
  for (const grid::PlannedFeeder& feeder : plan.feeders) groups[feeder.substation_id].push_back(feeder);
  BorderProblem problem{.area_count = static_cast<Index>(directory.areas_size())};
  for (const auto& [substation_id, feeders] : groups) {
    problem.factors.push_back(&problem.storage.emplace_back(compute_factor(feeders, readings, tolerances)));
    problem.leaves.push_back(
        describe_leaf(problem.storage.back(), protocol::get_substation_area(directory, substation_id)));
  }
  for (std::size_t node = 0; node < network.nodes.size(); ++node) {
    problem.true_magnitudes[network.nodes[node].id] = std::abs(snapshot.truth.voltages[node]);
  }
  return problem;
}

// The CPU times and bytes of the largest node at one depth.
struct LevelCost {
  int node_count = 0;
  double upward_ms = 0;
  double downward_ms = 0;
  std::size_t factor_byte_count = 0;
  std::size_t correction_byte_count = 0;
};

auto measure_call(double& longest_ms, const auto& call) {
  const std::clock_t start = std::clock();
  auto result = call();
  longest_ms = std::max(longest_ms, 1e3 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);
  return result;
}

// Runs one subtree, and records its costs by depth.
class TimedNode {
 public:
  TimedNode(const BorderProblem& problem, const TreeShape& shape, std::size_t depth,
            std::map<std::size_t, LevelCost>& costs)
      : cost_(&costs[depth]) {
    for (const std::size_t index : shape.factor_indices) factors_.push_back(problem.factors[index]);
    for (const TreeShape& child_shape : shape.children) {
      TimedNode& child = children_.emplace_back(problem, child_shape, depth + 1, costs);
      reductions_.push_back(
          measure_call(child.cost_->upward_ms, [&] { return Reduction(child.factors_, child_shape.stale_bus_ids); }));
      factors_.push_back(&reductions_.back().get_factor());
    }
    std::size_t byte_count = 0;
    for (const BorderFactor* factor : factors_) byte_count += encode_factor(*factor).size();
    cost_->factor_byte_count = std::max(cost_->factor_byte_count, byte_count);
    ++cost_->node_count;
  }

  void solve_root() {
    pass_down(measure_call(cost_->upward_ms, [this] { return solve_substation(factors_); }));
  }

 private:
  void pass_down(const std::vector<Correction>& corrections) {
    std::size_t byte_count = 0;
    for (const std::string& correction : encode_corrections(corrections)) byte_count += correction.size();
    cost_->correction_byte_count = std::max(cost_->correction_byte_count, byte_count);
    for (std::size_t index = 0; index < children_.size(); ++index) {
      children_[index].pass_down(measure_call(children_[index].cost_->downward_ms, [&] {
        return reductions_[index].expand_correction(corrections[index]);
      }));
    }
  }

  LevelCost* cost_;
  std::vector<TimedNode> children_;
  std::vector<Reduction> reductions_;
  std::vector<const BorderFactor*> factors_;
};

void print_errors(std::string_view label, const BorderProblem& problem, std::span<const Correction> corrections) {
  std::map<Id, std::pair<double, double>> errors;
  for (std::size_t index = 0; index < corrections.size(); ++index) {
    for (std::size_t position = 0; const Variable& variable : problem.factors[index]->variables) {
      const VariableSolution& solution = corrections[index].variables[position++];
      if (variable.kind != VariableKind::kBusVoltage) continue;
      errors[variable.id] = {std::abs(solution.value) - problem.true_magnitudes.at(variable.id),
                             solution.magnitude_sigma};
    }
  }
  std::vector<std::tuple<double, double, Id>> sorted;
  double square_sum = 0;
  double covered_count = 0;
  int outlier_count = 0;
  for (const auto& [id, entry] : errors) {
    const auto [error, sigma] = entry;
    sorted.emplace_back(std::abs(error), sigma, id);
    square_sum += square(error);
    covered_count += static_cast<int>(std::abs(error) < kIntervalSigmaCount * sigma);
    outlier_count += static_cast<int>(std::abs(error) > kOutlierSigmaCount * sigma);
  }
  std::ranges::sort(sorted, std::greater());
  const auto count = static_cast<double>(errors.size());
  fmt::print("{}: {} border buses, RMS error {:.2e} pu, median {:.2e} pu, coverage {:.3f}, {} over {} sigma\n", label,
             count, std::sqrt(square_sum / count), std::get<0>(sorted[sorted.size() / 2]), covered_count / count,
             outlier_count, kOutlierSigmaCount);
  for (const auto& [error, sigma, id] : sorted | std::views::take(kListedErrorCount))
    fmt::print("  bus {}: error {:.2e} pu, sigma {:.2e} pu\n", id, error, sigma);
}

void run_benchmark(const synthetic::GeneratorOptions& options, const grid::Tolerances& tolerances) {
  const BorderProblem problem = generate_problem(options, tolerances);
  const TreeShape shape = build_tree_shape(problem.leaves, problem.area_count);
  print_errors("flat", problem, solve_substation(problem.factors));
  print_errors("tree", problem, solve_reduction_tree(problem.factors, shape));
  for (int count = 0; count < kSolveCount; ++count) {
    double flat_ms = 0;
    measure_call(flat_ms, [&] { return solve_substation(problem.factors); });
    std::map<std::size_t, LevelCost> costs;
    TimedNode(problem, shape, 0, costs).solve_root();
    double tree_ms = 0;
    for (const auto& [depth, cost] : costs) {
      tree_ms += cost.upward_ms + cost.downward_ms;
      fmt::print("  {:3} nodes: up {:.0f} ms from {} kB, down {:.0f} ms to {} kB\n", cost.node_count, cost.upward_ms,
                 cost.factor_byte_count / 1000, cost.downward_ms, cost.correction_byte_count / 1000);
    }
    fmt::print("flat {:.0f} ms, slowest nodes of the tree {:.0f} ms\n", flat_ms, tree_ms);
  }
}

}  // namespace
}  // namespace gridse::estimation

int main(int argc, char** argv) try {
  gridse::synthetic::GeneratorOptions options{.scale = 100, .conditions = {gridse::synthetic::kFieldEffects}};
  CLI::App app("Measures the CPU time of the border solve");
  app.add_option("--scale", options.scale, "Scale of the Cuvara preset")
      ->check(CLI::Range(gridse::synthetic::kMinScale, gridse::synthetic::kMaxScale));
  app.add_option("--gross-errors", options.gross_error_fraction, "Fraction of the sensors")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--missing-streams", options.stream_dropout_fraction, "Fraction of the streams")
      ->check(CLI::Range(0.0, 1.0));
  gridse::grid::Tolerances tolerances;
  app.add_option("--resistance", tolerances.values[static_cast<std::size_t>(gridse::grid::Tolerance::kResistance)],
                 "The error that all lines' resistances share. It is not learned here; a cluster learns about 0.06")
      ->check(CLI::Range(-0.5, 0.5));
  CLI11_PARSE(app, argc, argv);
  gridse::estimation::run_benchmark(options, tolerances);
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
