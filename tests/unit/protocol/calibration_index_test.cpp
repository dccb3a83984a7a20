#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "grid/planning/planner.h"
#include "protocol/calibration/index.h"
#include "support/three_feeder_network.h"

namespace gridse::protocol {
namespace {

using Plans = std::map<Id, std::shared_ptr<const grid::FeederPlan>>;

// Returns the plan that owns each node.
Plans plan_nodes(const grid::Network& network) {
  const grid::Planner planner(network, {});
  Plans plans;
  for (const auto& plan : planner.get_plan().get_feeder_plans()) {
    for (const grid::ZonePlan& zone : plan->zones) {
      std::ranges::for_each(zone.get_owned_nodes(), [&](const grid::PlanNode& node) { plans[node.id] = plan; });
    }
  }
  return plans;
}

TEST(CalibrationIndexTest, LoadTransferSelectsTheProposalsOfThePreviousFeeder) {
  grid::Network network = ThreeFeederNetwork().get_network();
  Plans plans = plan_nodes(network);
  CalibrationIndex index;
  const auto insert_feeder = [&](int feeder, const std::string& digest) {
    CalibrationIndex::Entry entry = make_entry(*plans.at(ThreeFeederNetwork::get_node_id(feeder, 0)));
    entry.mutable_proposals()->set_digest(digest);
    insert_entry(entry, index);
  };
  const auto select_digests = [&](int feeder) {
    std::vector<std::string> digests;
    std::ranges::transform(select_proposals(index, *plans.at(ThreeFeederNetwork::get_node_id(feeder, 0))),
                           std::back_inserter(digests), &BlobReference::digest);
    return digests;
  };
  insert_feeder(0, "a");
  insert_feeder(1, "b");
  EXPECT_THAT(select_digests(0), testing::ElementsAre("a"));
  EXPECT_THAT(select_digests(2), testing::IsEmpty());

  for (grid::Line& line : network.lines) {
    line.from_status = line.id != ThreeFeederNetwork::get_line_id(1, 100);
  }
  plans = plan_nodes(network);
  EXPECT_THAT(select_digests(0), testing::ElementsAre("a", "b"));
  insert_feeder(0, "c");
  EXPECT_THAT(select_digests(0), testing::ElementsAre("b", "c"));
  EXPECT_THAT(select_digests(2), testing::IsEmpty());
}

// Returns a feeder that owns `node_ids`, and holds branch 9 between the nodes 1 and 2.
grid::FeederPlan create_feeder(Id id, const std::vector<Id>& node_ids, bool is_closed) {
  grid::ZonePlan zone{.owned_bus_count = static_cast<Index>(node_ids.size()), .feeder_id = id};
  for (Index bus = 0; const Id node_id : node_ids) {
    zone.nodes.push_back({node_id, bus++});
  }
  zone.branches.push_back({.id = 9, .ends = {grid::BranchEnd{{}, 1, is_closed}, grid::BranchEnd{{}, 2, is_closed}}});
  return {id, {zone}};
}

TEST(CalibrationIndexTest, FollowsNodesAcrossATieThatWasOpenOrClosed) {
  for (const bool was_closed : {false, true}) {
    CalibrationIndex index;
    insert_entry(make_entry(create_feeder(10, {1}, was_closed)), index);
    EXPECT_EQ(select_proposals(index, create_feeder(20, {2}, was_closed)).size(), 0) << was_closed;
    EXPECT_EQ(select_proposals(index, create_feeder(20, {1, 2}, true)).size(), 1) << was_closed;
  }
}

}  // namespace
}  // namespace gridse::protocol
