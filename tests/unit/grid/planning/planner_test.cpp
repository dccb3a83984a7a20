#include "grid/planning/planner.h"

#include <gmock/gmock.h>

#include "common/input_error.h"
#include "grid/planning/base_layout.h"
#include "unit/grid/planning/test_networks.h"

namespace gridse::grid::planning_test {
namespace {

using testing::ElementsAre;
using testing::UnorderedElementsAre;

struct Owner {
  FeederLabel feeder;
  Id zone_id = 0;
  bool is_energized = false;
};

Owner find_owner(const NetworkPlan& plan, Id node_id) {
  for (const PlannedFeeder& feeder : plan.feeders) {
    for (const ZonePlan& zone : feeder.plan->zones) {
      const auto node = std::ranges::find(zone.nodes, node_id, &PlanNode::id);
      if (node != zone.nodes.end() && node->bus < zone.owned_bus_count) {
        return {{feeder.id, feeder.kind, feeder.substation_id}, zone.id, zone.buses[node->bus].is_energized};
      }
    }
  }
  throw std::out_of_range(fmt::format("no zone owns node {}", node_id));
}

std::vector<Index> list_zone_sizes(const NetworkPlan& plan) {
  std::vector<Index> sizes;
  for (const PlannedFeeder& feeder : plan.feeders) {
    std::ranges::transform(feeder.plan->zones, std::back_inserter(sizes), &ZonePlan::owned_bus_count);
  }
  return sizes;
}

std::vector<Id> list_changed_feeders(const NetworkPlan& before, const NetworkPlan& after) {
  std::vector<Id> ids;
  for (const PlannedFeeder& feeder : after.feeders) {
    if (std::ranges::count(before.feeders, feeder.plan, &PlannedFeeder::plan) == 0) {
      ids.push_back(feeder.id);
    }
  }
  return ids;
}

// Two substations on one high-voltage line. An open tie joins the ends of the feeders `west` and `east`.
struct TwoSubstationTest : testing::Test, NetworkBuilder {
  static constexpr PlannerOptions kOptions{.target_zone_size = 4};

  TwoSubstationTest() { set_status(tie, false); }

  Id source_node = add_source_node(kHighVoltage);
  Id remote_node = add_chain(source_node, 3).back();
  Id west_busbar = add_secondary(source_node);
  Id east_busbar = add_secondary(remote_node);
  std::vector<Id> west = add_chain(west_busbar, 10);
  std::vector<Id> north = add_chain(west_busbar, 10);
  std::vector<Id> east = add_chain(east_busbar, 10);
  Id low_voltage_node = add_chain(add_secondary(west[8], kLowVoltage), 5).back();
  Id tie = add_line(west.back(), east.back());
  FeederLabel west_substation{west_busbar, FeederKind::kSubstation, west_busbar};
  FeederLabel west_feeder{get_line_to(west[0]), FeederKind::kFeeder, west_busbar};
  FeederLabel east_feeder{get_line_to(east[0]), FeederKind::kFeeder, east_busbar};
};

TEST_F(TwoSubstationTest, DrawsOneFeederPerHeadBranchAndOneGroupPerSubstation) {
  const NetworkPlan plan = plan_network(network, kOptions);
  EXPECT_EQ(plan.feeders.size(), 5);
  EXPECT_EQ(find_owner(plan, source_node).feeder, west_substation);
  EXPECT_EQ(find_owner(plan, remote_node).feeder.id, east_busbar);
  EXPECT_EQ(find_owner(plan, low_voltage_node).feeder, west_feeder);
  EXPECT_EQ(find_owner(plan, east.back()).feeder, east_feeder);
}

TEST_F(TwoSubstationTest, ClosingTieChangesOnlyItsTwoFeedersAndMovesNoBus) {
  Planner planner(network, kOptions);
  const NetworkPlan before = planner.get_plan();
  set_status(tie, true);
  const NetworkPlan after = planner.replan_network(network);
  EXPECT_THAT(list_changed_feeders(before, after), ElementsAre(west_feeder.id, east_feeder.id));
  EXPECT_EQ(list_zone_sizes(after), list_zone_sizes(before));
}

TEST_F(TwoSubstationTest, LoadTransferMovesZonesToSupplyingFeeder) {
  Planner planner(network, kOptions);
  const Id zone_id = find_owner(planner.get_plan(), low_voltage_node).zone_id;
  set_status(tie, true);
  set_status(get_line_to(west[5]), false);
  const NetworkPlan plan = planner.replan_network(network);
  EXPECT_EQ(find_owner(plan, west[4]).feeder, west_feeder);
  EXPECT_EQ(find_owner(plan, west[5]).feeder, east_feeder);
  EXPECT_EQ(find_owner(plan, low_voltage_node).feeder, east_feeder);
  EXPECT_EQ(find_owner(plan, low_voltage_node).zone_id, zone_id);
}

TEST_F(TwoSubstationTest, TransferOfAllBusesRemovesFeeder) {
  Planner planner(network, kOptions);
  set_status(tie, true);
  set_status(west_feeder.id, false);
  EXPECT_FALSE(planner.replan_network(network).find_feeder(west_feeder.id));
}

TEST_F(TwoSubstationTest, HeadBranchThatWasOpenAtLoadTimeStartsFeeder) {
  const Network normal = network;
  set_status(tie, true);
  set_status(west_feeder.id, false);
  Planner planner(network, kOptions);
  EXPECT_EQ(find_owner(planner.get_plan(), west[0]).feeder, east_feeder);
  EXPECT_EQ(find_owner(planner.replan_network(normal), west.back()).feeder, west_feeder);
}

TEST_F(TwoSubstationTest, DeenergizedBusesFormOwnZonesInTheirBaseFeeder) {
  Planner planner(network, {.target_zone_size = 20});
  set_status(get_line_to(west[5]), false);
  const NetworkPlan plan = planner.replan_network(network);
  EXPECT_FALSE(find_owner(plan, west[5]).is_energized);
  EXPECT_EQ(find_owner(plan, west[5]).feeder, west_feeder);
  EXPECT_EQ(find_owner(plan, west[4]).zone_id, west[0]);
  EXPECT_EQ(find_owner(plan, low_voltage_node).zone_id, west[5]);
}

TEST_F(TwoSubstationTest, BackfedSubstationKeepsItsFeeders) {
  Planner planner(network, kOptions);
  set_status(tie, true);
  set_status(network.transformers.front().id, false);
  const NetworkPlan plan = planner.replan_network(network);
  EXPECT_EQ(plan.feeders.size(), 5);
  EXPECT_TRUE(find_owner(plan, north.back()).is_energized);
}

TEST_F(TwoSubstationTest, FeederBehindLinkIsTransferredWhenLinkOpens) {
  const Id bay_node = add_node();
  const Id breaker = add_link(west_busbar, bay_node);
  const std::vector<Id> south = add_chain(bay_node, 10);
  add_line(south.back(), east.back());
  Planner planner(network, kOptions);
  EXPECT_EQ(find_owner(planner.get_plan(), bay_node).feeder, west_substation);
  EXPECT_EQ(find_owner(planner.get_plan(), south[0]).feeder.id, get_line_to(south[0]));
  set_status(breaker, false);
  EXPECT_EQ(find_owner(planner.replan_network(network), bay_node).feeder, east_feeder);
}

TEST_F(TwoSubstationTest, ThreeWindingTransformerFormsOneSubstation) {
  const Id first_busbar = add_node();
  const Id second_busbar = add_node();
  add_three_winding_transformer({first_busbar, add_chain(source_node, 1).back(), second_busbar});
  const Id head_node = add_chain(second_busbar, 3).front();
  const FeederLabel expected{get_line_to(head_node), FeederKind::kFeeder, first_busbar};
  EXPECT_EQ(find_owner(plan_network(network, kOptions), head_node).feeder, expected);
}

TEST_F(TwoSubstationTest, ZoneSizeRangesFromOneBusToWholeIsland) {
  const Index bus_count = network.nodes.size();
  EXPECT_EQ(list_zone_sizes(plan_network(network, {1})), std::vector<Index>(bus_count, 1));
  EXPECT_THAT(list_zone_sizes(plan_network(network, {bus_count})), ElementsAre(bus_count));
  EXPECT_THAT(list_zone_sizes(plan_network(network, {std::numeric_limits<Index>::max()})), ElementsAre(bus_count));
  EXPECT_THROW(plan_network(network, {0}), InputError);
}

TEST_F(TwoSubstationTest, PartitionsOfTheFileSurviveLoadTransfer) {
  for (const Node& node : network.nodes) {
    const bool is_west = std::ranges::count(west, node.id) > 0;
    network.zones[is_west ? 7 : 8].push_back(node.id);
    network.feeders[is_west ? 70 : 80].push_back(node.id);
  }
  Planner planner(network);
  set_status(tie, true);
  set_status(get_line_to(west[5]), false);
  const Owner owner = find_owner(planner.replan_network(network), west.back());
  EXPECT_EQ(owner.zone_id, 7);
  EXPECT_EQ(owner.feeder, (FeederLabel{70, FeederKind::kFeeder, west_busbar}));
}

TEST(PlannerTest, SubtransmissionLevelIsNotAFeeder) {
  NetworkBuilder builder;
  const Id primary_node = builder.add_chain(builder.add_secondary(builder.add_source_node(132e3), 33e3), 3).back();
  const Id busbar = builder.add_secondary(primary_node, 11e3);
  const std::vector<Id> feeder = builder.add_chain(busbar, 10);
  const Id industrial_node = builder.add_secondary(feeder.back(), 3.3e3);
  const NetworkPlan plan = plan_network(builder.network, {4});
  EXPECT_EQ(find_owner(plan, primary_node).feeder.kind, FeederKind::kSubstation);
  EXPECT_EQ(find_owner(plan, industrial_node).feeder.id, builder.get_line_to(feeder[0]));
}

TEST(PlannerTest, PlansEmptyNetworkAndSingleNode) {
  NetworkBuilder builder;
  EXPECT_TRUE(plan_network(builder.network).feeders.empty());
  const Id node = builder.add_node();
  EXPECT_FALSE(find_owner(plan_network(builder.network), node).is_energized);
  builder.add_source(node);
  EXPECT_TRUE(find_owner(plan_network(builder.network), node).is_energized);
}

TEST(PlannerTest, EachSmallIslandIsOneZoneDespiteOpenTie) {
  NetworkBuilder builder;
  std::vector<Id> ends;
  for (const std::size_t length : {4, 3}) {
    const Id busbar = builder.add_source_node(kMediumVoltage);
    builder.add_chain(busbar, length);
    ends.push_back(builder.add_chain(busbar, length).back());
  }
  builder.set_status(builder.add_line(ends[0], ends[1]), false);
  EXPECT_THAT(list_zone_sizes(plan_network(builder.network, {9})), UnorderedElementsAre(9, 7));
}

TEST(PlannerTest, IsolatedNodesShareFeedersOfBoundedSize) {
  NetworkBuilder builder;
  for (Index count = 0; count < 2 * kMaxFeederSize; ++count) {
    builder.add_node();
  }
  const NetworkPlan plan = plan_network(builder.network);
  EXPECT_LT(plan.feeders.size(), 10);
  for (const PlannedFeeder& feeder : plan.feeders) {
    EXPECT_LE(feeder.plan->zones.size(), kMaxFeederSize);
  }
}

TEST(PlannerTest, SubstationKeepsOnlyItsLargestFeeders) {
  NetworkBuilder builder;
  const Id busbar = builder.add_source_node(kMediumVoltage);
  for (Index feeder = 0; feeder < 2 * kMaxSubstationFeederCount; ++feeder) {
    builder.add_chain(busbar, 1 + (feeder % 2));
  }
  std::map<Index, Index> feeder_counts_by_size;
  for (const auto& feeder : plan_network(builder.network).get_feeder_plans()) {
    ++feeder_counts_by_size[feeder->zones.at(0).owned_bus_count];
  }
  const std::map<Index, Index> expected{{2, kMaxSubstationFeederCount}, {kMaxSubstationFeederCount + 1, 1}};
  EXPECT_EQ(feeder_counts_by_size, expected);
}

TEST(PlannerTest, LatticeHasBoundedFeedersAndCompactZones) {
  constexpr std::size_t kSide = 150;
  NetworkBuilder builder(618'033);
  std::vector<Id> previous_row;
  for (const Id first : builder.add_chain(builder.add_source_node(kMediumVoltage), kSide)) {
    const std::vector<Id> row = builder.add_chain(first, kSide - 1);
    for (std::size_t column = 0; column < previous_row.size(); ++column) {
      builder.add_line(previous_row[column], row[column]);
    }
    previous_row = row;
  }
  std::size_t overlap_count = 0;
  std::map<Id, Id> feeder_ids_by_node;
  for (const auto& feeder : plan_network(builder.network, {64}).get_feeder_plans()) {
    Index bus_count = 0;
    for (const ZonePlan& zone : feeder->zones) {
      for (const PlanNode& node : zone.get_owned_nodes()) {
        feeder_ids_by_node[node.id] = feeder->id;
      }
      bus_count += zone.owned_bus_count;
      overlap_count += zone.buses.size() - zone.owned_bus_count;
    }
    EXPECT_LE(bus_count, kMaxFeederSize);
  }
  // Squares of 8 by 8 buses have 0.5 overlap buses per bus, and strips have 2.
  EXPECT_LT(overlap_count, 0.6 * kSide * kSide);
  // Straight cuts into eight equal parts have a length of four sides.
  const auto is_cut = [&](const auto& line) {
    return feeder_ids_by_node.at(line.from_node) != feeder_ids_by_node.at(line.to_node);
  };
  EXPECT_LT(std::ranges::count_if(builder.network.lines, is_cut), 5 * kSide);
}

}  // namespace
}  // namespace gridse::grid::planning_test
