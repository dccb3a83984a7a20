// Compares the reduction tree with one flat solve of the same factors.

#include "estimation/reduction_tree.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "estimation/factor_codec.h"
#include "estimation/feeder_estimator.h"
#include "estimation/level/level.h"
#include "estimation/level/weight_updates.h"
#include "estimation/linear/row_covariance.h"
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

// The factors of the substations of a generated network, in its first snapshot.
class GroupFactors {
 public:
  explicit GroupFactors(const synthetic::GeneratorOptions& options) {
    synthetic::SnapshotGenerator generator(options);
    const grid::NetworkPlan plan = grid::plan_network(generator.get_network());
    const auto readings = plan.split_readings(
        grid::compute_snapshot_readings(grid::SensorCatalog(generator.get_network()),
                                        generator.generate_snapshot(0).scenario.sensors, grid::UnlistedValues::kDrop));
    std::map<Id, std::vector<const BorderFactor*>> substations;
    for (std::size_t index = 0; const grid::PlannedFeeder& feeder : plan.feeders) {
      substations[feeder.substation_id].push_back(&feeder_factors_.emplace_back(
          get_border_factor(*FeederEstimator(feeder.plan).estimate_zones(readings[index++], {}))));
    }
    for (const auto& [id, members] : substations) {
      PartitionCache partitions;
      factors_.push_back(&groups_.emplace_back(members, partitions).get_factor());
    }
  }

  [[nodiscard]] std::span<const BorderFactor* const> get_factors() const { return factors_; }

  [[nodiscard]] const std::deque<BorderFactor>& get_feeder_factors() const { return feeder_factors_; }

 private:
  std::deque<BorderFactor> feeder_factors_;
  std::deque<Reduction> groups_;
  std::vector<const BorderFactor*> factors_;
};

void expect_equal_voltages(const BorderFactor& factor, const Correction& actual, const Correction& expected) {
  for (std::size_t index = 0; index < factor.variables.size(); ++index) {
    if (!factor.variables[index].is_voltage()) continue;
    const VariableSolution& voltage = expected.variables[index];
    EXPECT_LT(std::abs(actual.variables[index].value - voltage.value), 0.05 * voltage.magnitude_sigma);
    EXPECT_NEAR(actual.variables[index].magnitude_sigma, voltage.magnitude_sigma, 0.01 * voltage.magnitude_sigma);
    EXPECT_EQ(actual.variables[index].null_entries, voltage.null_entries);
  }
}

TEST(ReductionTree, PassesCompleteIslandsOnBesideTheDenseFactor) {
  constexpr Index kIslandCount = 5;
  std::deque<GroupFactors> islands;
  std::vector<const BorderFactor*> factors;
  for (std::uint64_t seed = 1; seed <= kIslandCount; ++seed) {
    const auto metering = seed % 2 == 0 ? synthetic::Metering::kSparse : synthetic::Metering::kDense;
    islands.emplace_back(synthetic::GeneratorOptions{.seed = seed, .scale = 0.02, .metering = metering});
    std::ranges::copy(islands.back().get_factors(), std::back_inserter(factors));
  }
  // The last island has a part in each half, so the first half has dense columns too.
  std::ranges::rotate(factors, factors.end() - 1);
  const std::span all(std::as_const(factors));
  const auto middle = all.begin() + 1 + std::ssize(islands[0].get_factors()) + std::ssize(islands[1].get_factors());
  const Reduction first_area({all.begin(), middle}, {});
  const Reduction second_area({middle, middle + std::ssize(islands[2].get_factors())}, {});
  const std::array areas{&first_area.get_factor(), &second_area.get_factor()};
  const Reduction region(areas, {});
  const BorderFactor sent = decode_factor(encode_factor(region.get_factor()));
  std::vector root_factors(middle + std::ssize(islands[2].get_factors()), all.end());
  root_factors.push_back(&sent);

  const Correction received = decode_correction(encode_correction(solve_substation(root_factors).back()));
  const std::vector<Correction> area_corrections = region.expand_correction(received);
  std::vector<Correction> corrections = first_area.expand_correction(area_corrections[0]);
  std::ranges::copy(second_area.expand_correction(area_corrections[1]), std::back_inserter(corrections));

  EXPECT_EQ(sent.islands.size(), 3);
  EXPECT_EQ(sent.column_count, factors[0]->column_count);
  const std::vector<Correction> flat = solve_substation(factors);
  for (std::size_t index = 0; index < corrections.size(); ++index)
    expect_equal_voltages(*factors[index], corrections[index], flat[index]);
}

TEST(ReductionTree, GroupDefersABoundedNumberOfInjections) {
  const GroupFactors groups(
      {.seed = 4, .scale = 1, .metering = synthetic::Metering::kSparse, .conditions = {synthetic::kHarshEffects}});
  std::vector<const BorderFactor*> members;
  for (const BorderFactor& factor : groups.get_feeder_factors()) members.push_back(&factor);
  members.resize(members.size() * 3 / 4);
  PartitionCache partitions;

  const Reduction group(members, partitions);

  EXPECT_EQ(std::ranges::count(group.get_factor().rows, RowKind::kInjection, &Row::kind), 16);
}

TEST(ReductionTree, EncodesItsMatricesExactlyInUnderFiveBytesPerEntry) {
  const GroupFactors groups({.seed = 3, .scale = 1, .conditions = {synthetic::kFieldEffects}});
  const auto factors = groups.get_factors();
  const Reduction area(factors.first(factors.size() / 2), {});
  std::vector root_factors(factors.begin() + (std::ssize(factors) / 2), factors.end());
  root_factors.push_back(&area.get_factor());
  BorderFactor factor = area.get_factor();
  Correction correction = solve_substation(root_factors).back();

  const auto check_matrix = [](auto& message, std::vector<double>& matrix, const auto& encode, const auto& decode) {
    const std::string bytes = encode(message);
    EXPECT_EQ(decode(bytes), matrix);
    const auto nonzero_count = matrix.size() - std::ranges::count(matrix, 0.0);
    ASSERT_GT(nonzero_count, 500);
    std::ranges::fill(matrix, 0.0);
    EXPECT_LT(bytes.size() - encode(message).size(), 5 * nonzero_count);
  };
  check_matrix(factor, factor.matrix, encode_factor, [](const auto& bytes) { return decode_factor(bytes).matrix; });
  check_matrix(correction, correction.columns.covariance_root, encode_correction,
               [](const auto& bytes) { return decode_correction(bytes).columns.covariance_root; });
}

TEST(ReductionTree, EncodesAnyDoubleExactly) {
  const std::vector<double> entries{-0.0, 1e300, 0.1, 0x1p-1070, -3, kInfinity, 1e-300, 0, std::nan("")};
  const Correction correction{.columns = {{0, 0, 0}, entries}};

  const std::vector<double> decoded = decode_correction(encode_correction(correction)).columns.covariance_root;

  EXPECT_TRUE(std::ranges::equal(std::as_bytes(std::span(decoded)), std::as_bytes(std::span(entries))));
}

Posterior solve_problem(const Problem& problem, LinearSystem& system) {
  Posterior posterior;
  system.eliminate(problem, std::make_shared<const Partition>(problem, Scope::kLocal));
  system.solve(problem, {}, Detail::kFaultTests, posterior);
  return posterior;
}

void expect_equal_posteriors(const Problem& problem, const Posterior& actual, const Posterior& expected) {
  for (std::size_t index = 0; index < problem.variables.size(); ++index)
    ASSERT_LT(std::abs(to_complex(actual.steps[index] - expected.steps[index])), 1e-6) << index;
  for (std::size_t index = 0; index < problem.rows.size(); ++index) {
    const auto& [covariance, residual] = expected.rows[index];
    for (int part = 0; part < 2 && is_tested_row(problem.rows[index]); ++part) {
      const double variance = covariance(part, part);
      ASSERT_NEAR(actual.rows[index].covariance(part, part), variance, 1e-6 * variance) << index;
      ASSERT_NEAR(actual.rows[index].residual[part], residual[part], 1e-5 * std::sqrt(variance)) << index;
    }
  }
}

TEST(WeightUpdates, EqualAnotherEliminationAfterWeightsAndTargetsChange) {
  const GroupFactors groups({.seed = 2, .scale = 2, .conditions = {synthetic::kFieldEffects}});
  Problem problem = stack_factors(groups.get_factors());
  problem.is_above_feeders = true;
  prepare_sweeps(problem);
  LinearSystem system;
  Posterior posterior = solve_problem(problem, system);
  ASSERT_TRUE(WeightUpdates::is_applicable(problem, system.get_partition()));
  ASSERT_GT(std::ranges::count_if(problem.rows, is_tested_row), 4 * kBatchSize);
  WeightUpdates updates(problem, system, posterior);

  for (const std::size_t stride : {2, 3}) {
    for (std::size_t index = 0; index < problem.rows.size(); index += stride) {
      Row& row = problem.rows[index];
      if (!row.is_flow() || !is_tested_row(row)) continue;
      row.total_variance *= index % 4 < 2 ? 0.1 : 30;
      if (index % 5 == 0) row.value *= 1.1;
    }
    ASSERT_TRUE(updates.update_posterior(problem, posterior));

    LinearSystem other_system;
    expect_equal_posteriors(problem, posterior, solve_problem(problem, other_system));
  }
  std::ranges::find_if_not(problem.rows, is_tested_row)->total_variance += 1;
  EXPECT_FALSE(updates.update_posterior(problem, posterior));
}

}  // namespace
}  // namespace gridse::estimation
