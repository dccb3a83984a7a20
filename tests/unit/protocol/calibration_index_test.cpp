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

}  // namespace
}  // namespace gridse::protocol
