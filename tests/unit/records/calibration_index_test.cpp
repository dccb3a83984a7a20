#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "grid/planning/planner.h"
#include "records/calibration/index.h"
#include "records/calibration/selection.h"
#include "support/three_feeder_network.h"

namespace gridse::protocol {
namespace {

using Plans = std::map<Id, std::shared_ptr<const grid::FeederPlan>>;

constexpr ModelArea kFirstArea{1, 0};
constexpr ModelArea kSecondArea{1, 1};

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

// An index whose proposals list only their elements. Their digests are names.
struct NamedIndex {
  [[nodiscard]] SelectedProposals list_proposals() const {
    SelectedProposals proposals;
    for (const CalibrationIndex::Entry& entry : index.entries()) {
      proposals.push_back(proposals_by_name.at(entry.proposals().digest()));
    }
    return proposals;
  }

  [[nodiscard]] std::vector<std::string> select_names(const grid::FeederPlan& plan, ModelArea area = kFirstArea) const {
    std::vector<std::string> names;
    std::ranges::transform(select_proposals(index, plan, area, list_proposals()).references, std::back_inserter(names),
                           &BlobReference::digest);
    return names;
  }

  void insert_plan(const grid::FeederPlan& plan, const std::string& name, ModelArea area = kFirstArea) {
    CalibrationReport report;
    *report.mutable_entry() = make_entry(plan);
    report.mutable_entry()->mutable_proposals()->set_digest(name);
    std::ranges::copy(select_names(plan, area), RepeatedPtrFieldBackInserter(report.mutable_selected_digests()));
    proposals_by_name[name] = std::make_shared<Proposals>(Proposals{{plan.id, list_plan_elements(plan)}});
    insert_entry(report, area, index);
  }

  CalibrationIndex index;
  std::map<std::string, std::shared_ptr<const Proposals>> proposals_by_name;
};

TEST(CalibrationIndexTest, LoadTransferSelectsTheNewestProposalsOfEachElement) {
  grid::Network network = ThreeFeederNetwork().get_network();
  const Plans normal = plan_nodes(network);
  const auto get_feeder = [](const Plans& plans, int feeder) {
    return *plans.at(ThreeFeederNetwork::get_node_id(feeder, 0));
  };
  NamedIndex named;
  named.insert_plan(get_feeder(normal, 0), "a");
  named.insert_plan(get_feeder(normal, 1), "b");
  EXPECT_THAT(named.select_names(get_feeder(normal, 0)), testing::ElementsAre("a"));
  EXPECT_THAT(named.select_names(get_feeder(normal, 2)), testing::IsEmpty());

  for (grid::Line& line : network.lines) {
    line.from_status = line.id != ThreeFeederNetwork::get_line_id(1, 100);
  }
  const Plans transferred = plan_nodes(network);
  EXPECT_THAT(named.select_names(get_feeder(transferred, 0)), testing::ElementsAre("a", "b"));
  named.insert_plan(get_feeder(transferred, 0), "c");
  EXPECT_THAT(named.select_names(get_feeder(transferred, 0)), testing::ElementsAre("c"));
  EXPECT_THAT(named.select_names(get_feeder(normal, 1)), testing::ElementsAre("b", "c"));
  EXPECT_THAT(named.select_names(get_feeder(transferred, 2)), testing::IsEmpty());
}

TEST(CalibrationIndexTest, OnlyACurrentEntrySparesLoadingTheOthers) {
  const Plans plans = plan_nodes(ThreeFeederNetwork().get_network());
  NamedIndex named;
  for (const int feeder : {0, 1, 2}) {
    named.insert_plan(*plans.at(ThreeFeederNetwork::get_node_id(feeder, 0)), std::to_string(feeder));
  }
  // Release 0.2.0 marked no entry as current.
  for (const bool is_current : {true, false}) {
    named.index.mutable_entries(2)->set_is_current(is_current);
    ProposalSelector selector(std::make_shared<CalibrationIndex>(named.index),
                              *plans.at(ThreeFeederNetwork::get_node_id(2, 0)), kFirstArea);
    ASSERT_THAT(selector.get_candidate_indices(), testing::ElementsAre(2));
    EXPECT_EQ(selector.select_proposals({named.list_proposals().back()}).has_value(), is_current);
    EXPECT_EQ(selector.get_candidate_indices().size(), is_current ? 1 : 3);
  }
}

TEST(CalibrationIndexTest, UncalibratedFeederLoadsNoUnrelatedProposals) {
  const Plans plans = plan_nodes(ThreeFeederNetwork().get_network());
  NamedIndex named;
  named.insert_plan(*plans.at(ThreeFeederNetwork::get_node_id(0, 0)), "a");
  ProposalSelector selector(std::make_shared<CalibrationIndex>(named.index),
                            *plans.at(ThreeFeederNetwork::get_node_id(2, 0)), kSecondArea);
  ASSERT_THAT(selector.get_candidate_indices(), testing::IsEmpty());
  EXPECT_TRUE(selector.select_proposals({}).has_value());
}

TEST(CalibrationIndexTest, EntryOfAnotherModelOrReleaseIsACandidateUntilARoundLocatesIt) {
  const grid::FeederPlan plan =
      *plan_nodes(ThreeFeederNetwork().get_network()).at(ThreeFeederNetwork::get_node_id(0, 0));
  for (const std::int64_t model_version : {0, 7}) {
    NamedIndex named;
    named.insert_plan(plan, "a", {model_version, kSecondArea.area});
    EXPECT_THAT(named.select_names(plan), testing::ElementsAre("a"));
    CalibrationReport report;
    report.add_covered_digests("a");
    EXPECT_TRUE(locate_covered_entries(report, kFirstArea, named.index));
    EXPECT_FALSE(locate_covered_entries(report, kFirstArea, named.index));
    EXPECT_THAT(named.select_names(plan), testing::ElementsAre("a"));
    EXPECT_THAT(list_candidate_entries(named.index, plan, kSecondArea).all, testing::IsEmpty());
  }
}

TEST(CalibrationIndexTest, ReplacedFindingsNeedOnlyTheLaterEntriesOfTheirArea) {
  const Plans plans = plan_nodes(ThreeFeederNetwork().get_network());
  NamedIndex named;
  for (const int feeder : {0, 1, 2}) {
    named.insert_plan(*plans.at(ThreeFeederNetwork::get_node_id(feeder, 0)), std::to_string(feeder),
                      feeder == 1 ? kSecondArea : kFirstArea);
  }
  named.index.mutable_entries(0)->mutable_findings()->set_digest("findings");
  EXPECT_THAT(list_overlapping_entries(named.index), testing::IsEmpty());
  named.index.mutable_entries(0)->set_is_current(false);
  EXPECT_THAT(list_overlapping_entries(named.index), testing::ElementsAre(0, 2));
}

// Returns a feeder that owns `node_ids`, and holds branch 9 between the nodes 1 and 2.
grid::FeederPlan create_feeder(Id id, const std::vector<Id>& node_ids, bool is_closed) {
  grid::ZonePlan zone{.owned_bus_count = static_cast<Index>(node_ids.size()), .feeder_id = id};
  for (Index bus = 0; const Id node_id : node_ids) {
    zone.buses.push_back({node_id});
    zone.nodes.push_back({node_id, bus++});
  }
  zone.branches.push_back({.id = 9, .ends = {grid::BranchEnd{{}, 1, is_closed}, grid::BranchEnd{{}, 2, is_closed}}});
  return {id, {zone}};
}

TEST(CalibrationIndexTest, FollowsNodesAcrossATieThatWasOpenOrClosed) {
  for (const bool was_closed : {false, true}) {
    NamedIndex named;
    named.insert_plan(create_feeder(10, {1}, was_closed), "a");
    EXPECT_EQ(named.select_names(create_feeder(20, {2}, was_closed)).size(), 0) << was_closed;
    EXPECT_EQ(named.select_names(create_feeder(20, {1, 2}, true)).size(), 1) << was_closed;
  }
}

}  // namespace
}  // namespace gridse::protocol
