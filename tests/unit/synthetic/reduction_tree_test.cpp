// Compares the reduction tree with one flat solve of the same factors.

#include "estimation/reduction_tree.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "estimation/feeder_estimator.h"
#include "estimation/substation_solver.h"
#include "grid/planning/planner.h"
#include "synthetic/generator/snapshot_generator.h"

namespace gridse::estimation {
namespace {

TEST(ReductionTree, MatchesTheFlatSolveWhileFeedersAreStale) {
  constexpr Index kAreaCount = 20;
  synthetic::SnapshotGenerator generator({.seed = 1, .scale = 0.5, .meshing = synthetic::Meshing::kUrban});
  const grid::NetworkPlan plan = grid::plan_network(generator.get_network());
  const auto readings = plan.split_readings(
      grid::compute_snapshot_readings(grid::SensorCatalog(generator.get_network()),
                                      generator.generate_snapshot(0).scenario.sensors, grid::UnlistedValues::kDrop));
  std::multimap<Id, std::size_t> feeders_by_substation;
  for (std::size_t index = 0; index < plan.feeders.size(); ++index) {
    if (index % 5 != 4) feeders_by_substation.emplace(plan.feeders[index].substation_id, index);
  }
  std::deque<BorderFactor> storage;
  std::vector<const BorderFactor*> factors;
  std::vector<TreeLeaf> leaves;
  for (const auto& [substation_id, index] : feeders_by_substation) {
    const FeederEstimator estimator(plan.feeders[index].plan);
    factors.push_back(&storage.emplace_back(get_border_factor(*estimator.estimate_zones(readings[index], {}))));
    leaves.push_back(describe_leaf(storage.back(), leaves.size() * kAreaCount / feeders_by_substation.size()));
  }
  const TreeShape shape = build_tree_shape(leaves, kAreaCount);
  ASSERT_FALSE(shape.children.at(0).children.at(0).stale_bus_ids.empty());

  const std::vector<Correction> flat = solve_substation(factors);
  const std::vector<Correction> tree = solve_reduction_tree(factors, shape);

  for (std::size_t index = 0; index < factors.size(); ++index) {
    for (std::size_t position = 0; const Variable& variable : factors[index]->variables) {
      const VariableSolution& expected = flat[index].variables.at(position);
      const VariableSolution& actual = tree[index].variables.at(position++);
      if (variable.kind != VariableKind::kBusVoltage) continue;
      ASSERT_NEAR(std::abs(actual.value), std::abs(expected.value), 0.1 * expected.magnitude_sigma) << variable.id;
      ASSERT_NEAR(actual.magnitude_sigma, expected.magnitude_sigma, 0.1 * expected.magnitude_sigma) << variable.id;
    }
  }
}

}  // namespace
}  // namespace gridse::estimation
