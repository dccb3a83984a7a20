#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "coordinator/placement/cost_model.h"
#include "coordinator/placement/feeder_bundles.h"
#include "coordinator/placement/rebalance_backoff.h"

namespace gridse::protocol {
namespace {

// A name starts with the name of its machine.
std::vector<NodeDescription> make_nodes(int count, int nodes_per_machine = 1) {
  std::vector<NodeDescription> nodes(count);
  for (int index = 0; index < count; ++index) {
    const std::string machine = std::to_string(index / nodes_per_machine);
    nodes[index] = {fmt::format("{}/{}", machine, index), NodeRole::kWorker, machine};
  }
  return nodes;
}

std::size_t count_machines(const std::vector<std::string>& names) {
  std::set<std::string> machines;
  for (const std::string& name : names) {
    machines.insert(name.substr(0, name.find('/')));
  }
  return machines.size();
}

// Costs from 1 to 100.
Layout make_layout(int feeder_count = 200) {
  Layout layout;
  for (Id feeder_id = 0; feeder_id < feeder_count; ++feeder_id) {
    FeederLayout& feeder = *layout.add_feeders();
    feeder.set_feeder_id(feeder_id);
    feeder.set_cost(1 + (feeder_id * 37 % 100));
  }
  return layout;
}

PlacementProblem make_problem(const std::vector<NodeDescription>& workers, int feeder_count = 200) {
  return CostModel().make_problem(make_layout(feeder_count), workers, {});
}

// Each is a maximum over the workers, divided by the value that perfect balance gives.
struct Imbalance {
  double total = 0;
  double primary = 0;
  double failover = 0;
};

Imbalance compute_imbalance(const PlacementProblem& problem, const Placement& placement) {
  std::map<std::string, double> capacities;
  double total_capacity = 0;
  for (const PlacementProblem::Worker& worker : problem.workers) {
    total_capacity += capacities[worker.node.name] = worker.capacity;
  }
  std::map<std::string, double> loads;
  std::map<std::string, double> primary_loads;
  std::map<std::vector<std::string>, double> pair_loads;
  double total_cost = 0;
  for (const PlacementProblem::Feeder& feeder : problem.feeders) {
    const std::vector<std::string> twins = find_placed_workers(placement, feeder.id);
    EXPECT_EQ(count_machines(twins), 2);
    for (double* sum :
         {&total_cost, &loads[twins.at(0)], &loads[twins.at(1)], &primary_loads[twins[0]], &pair_loads[twins]}) {
      *sum += feeder.get_cost();
    }
  }
  Imbalance imbalance;
  for (const auto& [name, load] : loads) {
    const double fair_load = total_cost * capacities.at(name) / total_capacity;
    imbalance.total = std::max(imbalance.total, load / fair_load / 2);
    imbalance.primary = std::max(imbalance.primary, primary_loads[name] / fair_load);
  }
  for (const auto& [twins, load] : pair_loads) {
    const double fair_load = total_cost * capacities[twins[1]] / (total_capacity - capacities[twins[0]]);
    imbalance.failover = std::max(imbalance.failover, (primary_loads[twins[1]] + load) / fair_load);
  }
  return imbalance;
}

void expect_balance(const PlacementProblem& problem, const Placement& placement) {
  const Imbalance imbalance = compute_imbalance(problem, placement);
  EXPECT_LE(imbalance.total, 1.1);
  EXPECT_LE(imbalance.primary, 1.1);
  EXPECT_LE(imbalance.failover, 1.2);
}

// Replaces `placement`, and returns the fraction of the load that moved.
double update_placement(const PlacementProblem& problem, Placement& placement) {
  const Placement previous = std::exchange(placement, compute_placement(problem, placement));
  double moved_load = 0;
  double total_load = 0;
  for (const PlacementProblem::Feeder& feeder : problem.feeders) {
    const std::vector<std::string> before = find_placed_workers(previous, feeder.id);
    const std::vector<std::string> after = find_placed_workers(placement, feeder.id);
    EXPECT_EQ(std::ranges::count(before, after.at(0)), 1) << "the primary of feeder " << feeder.id << " is new";
    moved_load += std::ranges::count(before, after.at(1)) == 0 ? feeder.get_cost() : 0;
    total_load += 2 * feeder.get_cost();
  }
  return moved_load / total_load;
}

TEST(PlacementTest, SelectsNodesOnDifferentMachines) {
  for (int key = 0; key < 50; ++key) {
    EXPECT_EQ(count_machines(select_stores({make_nodes(6, 2), 3}, key)), 3);
    EXPECT_EQ(count_machines(select_stores({make_nodes(4, 2), 3}, key)), 2);
    EXPECT_EQ(select_stores({make_nodes(4, 2), 3}, key).size(), 3);
    EXPECT_EQ(select_stores({make_nodes(1), 3}, key).size(), 1);
  }
}

TEST(PlacementTest, AnAddedNodeTakesAnEqualShareOfTheKeysAndNoOtherKeyMoves) {
  std::map<std::string, int> key_counts;
  for (int key = 0; key < 11'000; ++key) {
    const std::string name = select_stores({make_nodes(11), 1}, key).at(0);
    ++key_counts[name];
    EXPECT_TRUE(name == "10/10" || name == select_stores({make_nodes(10), 1}, key).at(0));
  }
  for (const NodeDescription& node : make_nodes(11)) {
    EXPECT_NEAR(key_counts[node.name], 1000, 100);
  }
}

TEST(PlacementTest, KeepsTwinsOnDifferentMachines) {
  const PlacementProblem problem = make_problem(make_nodes(10, 2));
  const Placement placement = compute_placement(problem, {});
  expect_balance(problem, placement);
  EXPECT_LE(compute_imbalance(problem, placement).total, 1.02);
}

TEST(PlacementTest, SpreadsTheBackupsOfEachPrimary) {
  const PlacementProblem problem = make_problem(make_nodes(6, 2));
  const Placement placement = compute_placement(problem, {});
  std::map<std::vector<std::string>, double> pair_costs;
  double total_cost = 0;
  for (const PlacementProblem::Feeder& feeder : problem.feeders) {
    pair_costs[find_placed_workers(placement, feeder.id)] += feeder.get_cost();
    total_cost += feeder.get_cost();
  }
  ASSERT_EQ(pair_costs.size(), 24);
  for (const auto& [twins, cost] : pair_costs) {
    EXPECT_LE(cost, 1.3 * total_cost / 24);
  }
}

TEST(PlacementTest, FirstLossOrAdditionOfAWorkerMovesLittle) {
  for (const int worker_count : {9, 11}) {
    Placement placement = compute_placement(make_problem(make_nodes(10, 2)), {});
    const PlacementProblem problem = make_problem(make_nodes(worker_count, 2));
    EXPECT_LE(update_placement(problem, placement), 0.11) << worker_count << " workers";
    EXPECT_LE(compute_imbalance(problem, placement).total, 1.1) << worker_count << " workers";
  }
}

TEST(PlacementTest, LosingAndRestoringAWorkerMovesItsShareAndKeepsTheBalance) {
  for (const int worker_count : {3, 5, 10}) {
    const PlacementProblem problem = make_problem(make_nodes(worker_count));
    Placement placement = compute_placement(problem, {});
    for (int step = 0; step < 20; ++step) {
      SCOPED_TRACE(fmt::format("{} workers, step {}", worker_count, step));
      PlacementProblem reduced = problem;
      reduced.workers.erase(reduced.workers.begin() + (step % worker_count));
      for (const PlacementProblem& current : {reduced, problem}) {
        // The second update makes moved twins primaries.
        const double moved_fraction = update_placement(current, placement) + update_placement(current, placement);
        EXPECT_LE(moved_fraction, 1.4 / worker_count);
        expect_balance(current, placement);
      }
    }
  }
}

TEST(PlacementTest, FeederOnTwoDrainingWorkersMovesInTwoSteps) {
  PlacementProblem problem = make_problem(make_nodes(5));
  Placement placement = compute_placement(problem, {});
  problem.workers[0].node.state = problem.workers[1].node.state = NodeState::kDraining;
  update_placement(problem, placement);
  EXPECT_GT(placement.workers_size(), 3);
  update_placement(problem, placement);
  EXPECT_EQ(placement.workers_size(), 3);
}

TEST(PlacementTest, KeepsEachAreaOnFewWorkers) {
  constexpr int kAreaCount = 100;
  for (const int worker_count : {32, 200, 335, 600}) {
    PlacementProblem problem = make_problem(make_nodes(worker_count), 14 * kAreaCount);
    for (Index index = 0; PlacementProblem::Feeder & feeder : problem.feeders) {
      feeder.planned_cost = static_cast<double>(100 + (hash_key(feeder.id) % 200));
      feeder.area = index++ % kAreaCount;
    }
    const Placement placement = compute_placement(problem, {});
    std::set<std::pair<Index, std::string>> area_workers;
    for (const PlacementProblem::Feeder& feeder : problem.feeders) {
      for (const std::string& worker : find_placed_workers(placement, feeder.id)) {
        area_workers.emplace(feeder.area, worker);
      }
    }
    EXPECT_LE(area_workers.size(), 8 * kAreaCount) << worker_count;
    EXPECT_LE(compute_imbalance(problem, placement).total, 1.5) << worker_count;
  }
}

TEST(PlacementTest, RebalancingBacksOffWhileEveryCheckMovesFeeders) {
  RebalanceBackoff backoff(kDefaultPeriod);
  Duration time{};
  const auto count_checks = [&](int period_count, bool has_moved_feeders) {
    int check_count = 0;
    for (; period_count-- > 0; time += kDefaultPeriod) {
      if (backoff.is_due(time)) {
        backoff.record_check(time, has_moved_feeders);
        ++check_count;
      }
    }
    return check_count;
  };
  EXPECT_EQ(count_checks(400, true), 4);
  count_checks(400, false);
  EXPECT_EQ(count_checks(10, false), 10);
}

TEST(PlacementTest, LosingOneOfManyWorkersMovesLittle) {
  for (const int feeder_count : {200, 1400, 19'000}) {
    PlacementProblem problem = make_problem(make_nodes(900), feeder_count);
    Placement placement = compute_placement(problem, {});
    problem.workers.erase(problem.workers.begin());
    EXPECT_LE(update_placement(problem, placement), 0.006) << feeder_count << " feeders";
  }
}

// Every second worker is half as fast, every tenth feeder costs five times its plan, and each report has 10% noise.
// Backups are on standby, so only a feeder's primary reports its cost.
class MeasuredPlacementTest : public testing::TestWithParam<int> {
 public:
  MeasuredPlacementTest() {
    for (std::size_t index = 0; index < truth.workers.size(); index += 2) {
      truth.workers[index].capacity = 0.5;
    }
    for (std::size_t index = 0; index < truth.feeders.size(); index += 10) {
      truth.feeders[index].cost_factor = 5;
    }
  }

  // Returns whether the placement changed, by the rule of WorkerPool.
  bool run_report_interval(CostModel& model) {
    for (const PlacementProblem::Worker& worker : truth.workers) {
      CostReport report;
      report.set_core_count(1);
      for (const PlacementProblem::Feeder& feeder : truth.feeders) {
        if (find_placed_workers(placement, feeder.id).front() == worker.node.name) {
          CostReport::Entry& entry = *report.add_entries();
          entry.set_feeder_id(feeder.id);
          entry.set_microseconds_per_planned_cost(
              static_cast<float>(3 * noise_(engine) * feeder.cost_factor / worker.capacity));
        }
      }
      model.add_report(worker.node.name, report, placement);
    }
    const PlacementProblem problem =
        model.make_problem(make_layout(20 * GetParam()), make_nodes(GetParam()), placement);
    const Placement proposal = compute_placement(problem, placement);
    const bool is_better = is_worth_moving(problem, placement, proposal);
    placement = is_better ? proposal : placement;
    return is_better;
  }

  PlacementProblem truth = make_problem(make_nodes(GetParam()), 20 * GetParam());
  Placement placement = compute_placement(truth, {});
  std::mt19937 engine{1};

 private:
  std::lognormal_distribution<double> noise_{0, 0.1};
};

TEST_P(MeasuredPlacementTest, ConvergesAndThenIgnoresNoiseAndACoordinatorRestart) {
  EXPECT_GT(compute_imbalance(truth, placement).total, 1.5);
  CostModel model;
  for (int interval = 0; interval < 30; ++interval) {
    run_report_interval(model);
  }
  EXPECT_LT(compute_imbalance(truth, placement).total, 1.25);
  for (int interval = 0; interval < 200; ++interval) {
    if (interval == 100) {
      model = CostModel();
    }
    EXPECT_FALSE(run_report_interval(model)) << "interval " << interval;
  }
}

// Noise can lift a real gain over the required one, so some seeds move again. The balance must hold throughout.
TEST_P(MeasuredPlacementTest, StaysBalancedAndRarelyMovesWithOtherSeeds) {
  const int seed_count = 100 / GetParam();
  int move_count = 0;
  for (int seed = 2; seed < 2 + seed_count; ++seed) {
    engine.seed(seed);
    placement = compute_placement(truth, {});
    CostModel model;
    for (int interval = 0; interval < 230; ++interval) {
      if (interval == 130) {
        model = CostModel();
      }
      const bool has_moved = run_report_interval(model);
      if (interval >= 30) {
        move_count += has_moved ? 1 : 0;
        ASSERT_LT(compute_imbalance(truth, placement).total, 1.25) << "seed " << seed << ", interval " << interval;
      }
    }
  }
  EXPECT_LE(move_count, seed_count / 2);
}

INSTANTIATE_TEST_SUITE_P(WorkerCounts, MeasuredPlacementTest, testing::Values(5, 10, 40));

TEST(FeederBundlesTest, SmallLayoutHasOneBundlePerFeeder) {
  EXPECT_EQ(bundle_feeders(make_layout()).SerializeAsString(), make_layout().SerializeAsString());
}

TEST(FeederBundlesTest, BundlesAreBoundedKeepTheCostAndSurviveARemovedFeeder) {
  Layout layout = make_layout(200'000);
  const auto sum_costs = [](const Layout& summed) {
    std::uint64_t cost = 0;
    for (const FeederLayout& feeder : summed.feeders()) {
      cost += feeder.cost();
    }
    return cost;
  };
  const Layout bundles = bundle_feeders(layout);
  EXPECT_LE(bundles.feeders_size(), kPlacementEntryLimit);
  EXPECT_GT(bundles.feeders_size(), kPlacementEntryLimit / 2);
  EXPECT_EQ(sum_costs(bundles), sum_costs(layout));
  layout.mutable_feeders()->DeleteSubrange(bundles.feeders(1).feeder_id() + 1, 1);
  EXPECT_TRUE(std::ranges::equal(bundle_feeders(layout).feeders(), bundles.feeders(), {}, &FeederLayout::feeder_id,
                                 &FeederLayout::feeder_id));
}

}  // namespace
}  // namespace gridse::protocol
