#include "cluster/placement/failure_domains.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/areas.h"
#include "cluster/membership/membership_change.h"
#include "cluster/role_names.h"
#include "common/digest.h"
#include "coordinator/coordinator_context.h"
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

// Node N is on its own machine, in the site with letter N of `sites`.
std::vector<NodeDescription> make_site_nodes(NodeRole role, std::string_view sites) {
  const auto count = static_cast<int>(sites.size());
  std::vector<NodeDescription> nodes = make_nodes(role, count, count);
  for (int index = 0; index < count; ++index) {
    nodes[index].site = sites[index];
  }
  return nodes;
}

std::vector<std::string> list_costly_losses(const ClusterDescription& cluster,
                                            const std::set<std::string>& unavailable) {
  std::vector<std::string> names;
  for (const DomainLoss& loss : assess_losses(cluster, unavailable)) {
    if (!loss.cost.is_tolerated()) {
      names.push_back(loss.name + (loss.cost.loses_data ? " loses data" : "") +
                      (loss.cost.needs_operator ? " needs an operator" : ""));
    }
  }
  return names;
}

TEST(FailureDomainsTest, SaysWhatEachLossWouldCost) {
  const ClusterDescription stores{make_site_nodes(NodeRole::kStore, "AABW")};
  EXPECT_THAT(list_costly_losses(stores, {}), testing::IsEmpty());
  EXPECT_THAT(list_costly_losses(stores, {"store-3"}), testing::IsSupersetOf({"A", "B", "2"}));
  EXPECT_THAT(list_costly_losses({make_site_nodes(NodeRole::kConsensus, "AAABW")}, {}),
              testing::ElementsAre("A loses data needs an operator"));
  EXPECT_THAT(list_costly_losses({make_site_nodes(NodeRole::kGateway, "AB")}, {"gateway-0"}),
              testing::ElementsAre("B", "1"));
  EXPECT_THAT(list_layout_problems({.nodes = make_nodes(NodeRole::kStore, 3), .tolerated_failures = 2}),
              testing::ElementsAre(testing::HasSubstr("need 5 machines")));
}

TEST(FailureDomainsTest, WriteQuorumNeedsTwoSitesEvenIfOneHasAMajority) {
  Membership membership;
  membership.update_record({make_site_nodes(NodeRole::kStore, "AAB")}, {});
  const std::vector<std::string> copies = {"store-0", "store-1", "store-2"};
  EXPECT_FALSE(membership.has_write_quorum(copies, {"store-0", "store-1"}));
  EXPECT_TRUE(membership.has_write_quorum(copies, {"store-0", "store-2"}));
}

TEST(FailureDomainsTest, SubstituteStaysInItsSiteAndEachSiteIsLoadedEvenly) {
  const StorePool pool{make_site_nodes(NodeRole::kStore, "AAAABBW")};
  std::map<std::string, int> counts;
  for (int key = 0; key < 4000; ++key) {
    for (const std::string& name : select_stores(pool, key)) {
      ++counts[name];
    }
    EXPECT_THAT(select_stores(pool, key, {"store-4", "store-6"}), testing::IsSupersetOf({"store-5", "store-6"}));
  }
  for (const NodeDescription& store : pool.nodes) {
    EXPECT_NEAR(counts[store.name], 4000.0 / std::ranges::count(pool.nodes, store.site, &NodeDescription::site), 100);
  }
}

TEST(FailureDomainsTest, DrainKeepsEachSiteDispensable) {
  MembershipRecord record;
  const ClusterDescription cluster{make_site_nodes(NodeRole::kStore, "AABBW")};
  EXPECT_THROW(advance_member(cluster, "store-4", NodeState::kDraining, record), InputError);
  advance_member(cluster, "store-0", NodeState::kDraining, record);
  EXPECT_THROW(advance_member(cluster, "store-1", NodeState::kDraining, record), InputError);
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
    const CoordinatorContext context(simulation.start_node("coordinator"), {stores}, nullptr, [] {});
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
