#include "protocol/failure_domains.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/digest.h"
#include "protocol/areas.h"
#include "protocol/coordinator/coordinator_context.h"
#include "protocol/membership/membership_change.h"
#include "protocol/role_names.h"
#include "support/simulation.h"

namespace gridse::protocol {
namespace {

// Node N is on machine N modulo `machine_count`, as `gridse init` assigns them.
std::vector<NodeDescription> make_nodes(NodeRole role, int node_count, int machine_count = 3) {
  std::vector<NodeDescription> nodes(node_count);
  for (int index = 0; index < node_count; ++index) {
    nodes[index] = {fmt::format("{}-{}", get_role_name(role), index), role, std::to_string(index % machine_count)};
  }
  return nodes;
}

std::size_t count_distinct_machines(const std::vector<NodeDescription>& nodes, const std::vector<std::string>& names) {
  std::set<std::string> machines;
  for (const std::string& name : names) {
    machines.insert(std::ranges::find(nodes, name, &NodeDescription::name)->machine);
  }
  return machines.size();
}

TEST(FailureDomainsTest, NamesEachRoleWhoseReplicasShareAMachine) {
  for (const auto& [role, name] : kRoleNames) {
    EXPECT_THAT(list_layout_problems({make_nodes(role, 3)}), testing::IsEmpty());
    EXPECT_THAT(list_layout_problems({make_nodes(role, 3, 1)}), testing::ElementsAre(testing::HasSubstr(name)));
  }
  EXPECT_THAT(list_layout_problems({make_nodes(NodeRole::kStore, 6, 2)}), testing::SizeIs(1));
  EXPECT_THAT(list_layout_problems({make_nodes(NodeRole::kConsensus, 4)}), testing::SizeIs(1));
}

TEST(FailureDomainsTest, DrainKeepsEnoughMachines) {
  MembershipRecord record;
  const std::vector<NodeDescription> stores = make_nodes(NodeRole::kStore, 6);
  advance_member({stores}, "store-2", NodeState::kDraining, record);
  EXPECT_THROW(advance_member({stores}, "store-5", NodeState::kDraining, record), InputError);
  EXPECT_THROW(advance_member({stores}, "store-5", NodeState::kRemoved, record), InputError);
  advance_member({stores}, "store-4", NodeState::kDraining, record);

  const std::vector<NodeDescription> workers = make_nodes(NodeRole::kWorker, 4);
  advance_member({workers}, "worker-1", NodeState::kDraining, record);
  EXPECT_THROW(advance_member({workers}, "worker-2", NodeState::kDraining, record), InputError);
}

TEST(FailureDomainsTest, CopiesOfARestoredReferenceAreOnThreeMachines) {
  const std::vector<NodeDescription> stores = make_nodes(NodeRole::kStore, 7);
  Membership membership;
  membership.update_record({stores}, {});
  BlobReference reference;
  for (const char* name : {"store-0", "store-3", "store-6"}) {
    reference.add_stores(name);
  }
  for (int index = 0; index < 20; ++index) {
    reference.set_digest(compute_digest(std::to_string(index)));
    EXPECT_EQ(count_distinct_machines(stores, membership.locate_copies(reference)), 3);
    // An earlier release has put the copies there.
    EXPECT_THAT(membership.list_fallback_stores(reference), testing::IsSupersetOf({"store-3", "store-6"}));
  }
}

TEST(FailureDomainsTest, NoMachineHoldsTwoOfTheStoresThatGiveTheTime) {
  for (int store_count = 3; store_count < 10; ++store_count) {
    Simulation simulation;
    const std::vector<NodeDescription> stores = make_nodes(NodeRole::kStore, store_count);
    const CoordinatorContext context(simulation.start_node("coordinator"), {stores}, "coordinator", [] {});
    EXPECT_EQ(context.clock_stores.size(), 3);
    EXPECT_EQ(count_distinct_machines(stores, context.clock_stores), 3);
  }
}

TEST(FailureDomainsTest, GatewaysOfAnAreaAreOnTwoMachines) {
  for (int machine_count = 3; machine_count < 7; ++machine_count) {
    for (int gateway_count = 2; gateway_count < 15; ++gateway_count) {
      const std::vector<NodeDescription> gateways = make_nodes(NodeRole::kGateway, gateway_count, machine_count);
      for (Index area = 0; area < 30; ++area) {
        const std::vector<std::size_t> pair = select_area_gateways(gateways, area, 2);
        ASSERT_NE(gateways[pair.at(0)].machine, gateways[pair.at(1)].machine) << gateway_count << " " << area;
      }
    }
  }
}

}  // namespace
}  // namespace gridse::protocol
