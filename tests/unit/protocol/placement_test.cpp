#include "protocol/placement.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

namespace gridse::protocol {
namespace {

// Consecutive pairs share a machine, and a name starts with the name of its machine.
std::vector<NodeDescription> make_nodes(int count) {
  std::vector<NodeDescription> nodes(count);
  for (int index = 0; index < count; ++index) {
    nodes[index] = {fmt::format("{}/{}", index / 2, index), NodeRole::kWorker, std::to_string(index / 2)};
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

// 200 feeders with costs from 1 to 100.
constexpr double kTotalCost = 10'100;
Layout make_layout() {
  Layout layout;
  for (Id feeder_id = 0; feeder_id < 200; ++feeder_id) {
    FeederLayout& feeder = *layout.add_feeders();
    feeder.set_feeder_id(feeder_id);
    feeder.set_cost(1 + (feeder_id * 37 % 100));
  }
  return layout;
}

TEST(PlacementTest, SelectsNodesOnDifferentMachines) {
  for (int key = 0; key < 50; ++key) {
    EXPECT_EQ(count_machines(select_nodes(make_nodes(6), key, 3)), 3);
    EXPECT_EQ(count_machines(select_nodes(make_nodes(4), key, 3)), 2);
    EXPECT_EQ(select_nodes(make_nodes(4), key, 3).size(), 3);
    EXPECT_EQ(select_nodes(make_nodes(1), key, 3).size(), 1);
  }
}

TEST(PlacementTest, BalancesCostWithTwinsOnDifferentMachines) {
  const Layout layout = make_layout();
  const Placement placement = compute_placement(layout, make_nodes(10), {});
  EXPECT_LE(compute_peak_load(layout, placement), 1.02 * kTwinCount * kTotalCost / 10);
  for (const FeederLayout& feeder : layout.feeders()) {
    EXPECT_EQ(count_machines(find_placed_workers(placement, feeder.feeder_id())), 2);
  }
}

TEST(PlacementTest, SpreadsTheBackupsOfEachPrimary) {
  const Layout layout = make_layout();
  const Placement placement = compute_placement(layout, make_nodes(6), {});
  std::map<std::vector<std::string>, double> pair_costs;
  for (const FeederLayout& feeder : layout.feeders()) {
    pair_costs[find_placed_workers(placement, feeder.feeder_id())] += static_cast<double>(feeder.cost());
  }
  ASSERT_EQ(pair_costs.size(), 24);
  for (const auto& [workers, cost] : pair_costs) {
    EXPECT_LE(cost, 1.3 * kTotalCost / 24);
  }
}

TEST(PlacementTest, LosingOrAddingAWorkerMovesFewFeedersAndKeepsOneTwinOfEach) {
  const Layout layout = make_layout();
  const Placement before = compute_placement(layout, make_nodes(10), {});
  for (const int worker_count : {9, 11}) {
    const Placement after = compute_placement(layout, make_nodes(worker_count), before);
    std::uint64_t moved_cost = 0;
    for (const FeederLayout& feeder : layout.feeders()) {
      const auto kept_count =
          std::ranges::count_if(find_placed_workers(after, feeder.feeder_id()), [&](const auto& name) {
            return std::ranges::count(find_placed_workers(before, feeder.feeder_id()), name) > 0;
          });
      EXPECT_GE(kept_count, 1);
      moved_cost += (kTwinCount - kept_count) * feeder.cost();
    }
    EXPECT_LE(moved_cost, 0.11 * kTwinCount * kTotalCost);
    EXPECT_LE(compute_peak_load(layout, after), 1.1 * kTwinCount * kTotalCost / worker_count);
  }
}

}  // namespace
}  // namespace gridse::protocol
