#include "node/layout.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "cluster/areas.h"
#include "cluster/placement/placement.h"
#include "common/input_error.h"
#include "node/reconfiguration.h"
#include "node/site.h"

namespace gridse::node {
namespace {

std::vector<NodeConfig> lay_out_hosts(int host_count, std::size_t area_count = 1) {
  LayoutOptions options;
  for (int index = 0; index < host_count; ++index) {
    options.hosts.push_back(fmt::format("host{}", index));
  }
  return lay_out_nodes(options, area_count);
}

// In the order gateway, worker, coordinator, store, consensus.
std::vector<int> count_roles(const std::vector<NodeConfig>& nodes) {
  std::vector<int> counts(kRoleNames.size());
  for (const NodeConfig& node : nodes) {
    ++counts[static_cast<std::size_t>(node.role)];
  }
  counts.pop_back();  // the area nodes
  return counts;
}

TEST(LayoutTest, ScalesRolesWithHostCount) {
  EXPECT_EQ(count_roles(lay_out_hosts(3)), (std::vector{2, 3, 2, 3, 3}));
  EXPECT_EQ(count_roles(lay_out_hosts(12)), (std::vector{2, 5, 2, 3, 5}));
  EXPECT_EQ(count_roles(lay_out_hosts(1000)), (std::vector{200, 593, 2, 200, 5}));
}

TEST(LayoutTest, GivesEachAreaItsOwnGatewaysOnManyHosts) {
  EXPECT_EQ(count_roles(lay_out_hosts(900, 100)), (std::vector{200, 513, 2, 180, 5}));
  EXPECT_EQ(count_roles(lay_out_hosts(500, 100)), (std::vector{100, 293, 2, 100, 5}));
}

TEST(LayoutTest, GivesEachGatewayOfALargeClusterAnAreaNode) {
  const auto list_machines = [](const std::vector<NodeConfig>& nodes, NodeRole role) {
    std::vector<std::string> machines;
    for (const NodeConfig& node : nodes) {
      if (node.role == role) {
        machines.push_back(node.machine);
      }
    }
    return machines;
  };
  EXPECT_TRUE(list_machines(lay_out_hosts(3, 8), NodeRole::kArea).empty());
  for (const auto& nodes : {lay_out_hosts(3, 9), lay_out_hosts(900, 100), lay_out_hosts(1000)}) {
    EXPECT_EQ(list_machines(nodes, NodeRole::kArea), list_machines(nodes, NodeRole::kGateway));
  }
}

TEST(LayoutTest, SharesFewHostsOfALargeNetworkEqually) {
  std::map<std::pair<std::string, NodeRole>, int> counts;
  for (const NodeConfig& node : lay_out_hosts(8, 100)) {
    ++counts[{node.machine, node.role}];
  }
  EXPECT_EQ(counts.size(), (4 * 8) + 5 + 2);
  for (const auto& [key, count] : counts) {
    EXPECT_EQ(count, key.second == NodeRole::kConsensus || key.second == NodeRole::kCoordinator ? 1 : 4);
  }
}

TEST(LayoutTest, UsesEveryHostAndNeverRepeatsRoleOrPortOnOne) {
  for (int host_count = 3; host_count <= 100; ++host_count) {
    std::map<std::string, std::set<NodeRole>> roles;
    std::set<net::Address> addresses;
    for (const NodeConfig& node : lay_out_hosts(host_count)) {
      EXPECT_TRUE(roles[node.machine].insert(node.role).second) << host_count << " " << node.name;
      for (const net::Address& address : node.get_addresses()) {
        EXPECT_TRUE(addresses.insert(address).second) << host_count << " " << node.name;
      }
    }
    EXPECT_EQ(roles.size(), host_count);
  }
}

TEST(LayoutTest, RunsOnlyAConsensusNodeOnAWitness) {
  const auto nodes = lay_out_nodes({.hosts = {"a", "b", "c"}, .witness_hosts = {"w"}});
  EXPECT_EQ(count_roles(nodes), (std::vector{2, 3, 2, 3, 4}));
  EXPECT_EQ(std::ranges::count(nodes, "w", &NodeConfig::host), 1);
  EXPECT_EQ(std::ranges::find(nodes, "w", &NodeConfig::host)->role, NodeRole::kConsensus);
  EXPECT_EQ(count_roles(lay_out_nodes({.hosts = {"a", "b", "c", "d", "e"}, .witness_hosts = {"w"}})).back(), 5);
}

// Each letter is the site of one host, whose name is that letter and an index.
LayoutOptions name_sites(std::string_view servers, std::string_view witnesses = "",
                         std::size_t tolerated_failures = 1) {
  LayoutOptions options{.tolerated_failures = tolerated_failures};
  for (std::size_t index = 0; const char site : std::string(servers) + std::string(witnesses)) {
    (index < servers.size() ? options.hosts : options.witness_hosts).push_back(fmt::format("{0}{1}@{0}", site, index));
    ++index;
  }
  return options;
}

// Independent of the production check: counts what remains of each role, and of the copies of many blobs.
void expect_survival(const ClusterConfig& config, const std::function<bool(const NodeConfig&)>& is_lost) {
  std::vector<NodeConfig> survivors = config.nodes;
  std::erase_if(survivors, is_lost);
  const std::vector<int> counts = count_roles(survivors);
  EXPECT_THAT(counts, testing::Each(testing::Gt(0)));
  EXPECT_GT(2 * counts.back(), count_roles(config.nodes).back());
  const auto count_survivors = [&](const protocol::NodeList& nodes) {
    return std::ranges::count_if(nodes, [&](const auto* node) { return !is_lost(config.get_node(node->name)); });
  };
  const protocol::ClusterDescription cluster = config.describe_cluster();
  const protocol::StorePool pool = cluster.get_store_pool();
  const std::vector<protocol::NodeDescription> gateways = cluster.get_nodes(NodeRole::kGateway);
  const protocol::NodeList clock_stores = protocol::select_clock_stores(pool);
  EXPECT_GT(2 * count_survivors(clock_stores), std::ssize(clock_stores));
  for (Index key = 0; key < 10; ++key) {
    EXPECT_GT(count_survivors(protocol::select_store_nodes(pool, key)), config.tolerated_failures);
    const std::vector<std::size_t> indices =
        protocol::select_area_gateways(gateways, key, config.tolerated_failures + 1);
    EXPECT_FALSE(std::ranges::all_of(
        indices, [&](std::size_t index) { return is_lost(config.get_node(gateways[index].name)); }));
  }
}

TEST(LayoutTest, SurvivesEachSiteAndEachToleratedSetForEveryOrderOfHosts) {
  for (auto [servers, witnesses, failure_count] :
       std::vector<std::tuple<std::string, std::string, std::size_t>>{{"AB", "W", 1},
                                                                      {"AAB", "W", 1},
                                                                      {"AABB", "W", 1},
                                                                      {"AABB", "W", 2},
                                                                      {"AAABBB", "W", 1},
                                                                      {"AAABBB", "W", 2},
                                                                      {"AAAAB", "W", 1},
                                                                      {"AABC", "", 1},
                                                                      {"AABBC", "", 2},
                                                                      {"AAAB", "WW", 2},
                                                                      {"AAAAAAAAAAAAAAAAAB", "W", 1}}) {
    do {
      for (const std::size_t area_count : {1, 30}) {
        SCOPED_TRACE(fmt::format("{}+{}, {} failures, {} areas", servers, witnesses, failure_count, area_count));
        const ClusterConfig config{.tolerated_failures = failure_count,
                                   .nodes = lay_out_nodes(name_sites(servers, witnesses, failure_count), area_count)};
        const std::set<std::string> hosts = list_hosts(config);
        for (const std::string& host : hosts) {
          expect_survival(config, [&](const NodeConfig& node) { return node.site[0] == host[0]; });
          for (const std::string& other : failure_count == 2 ? hosts : std::set{host}) {
            expect_survival(config, [&](const NodeConfig& node) { return node.host == host || node.host == other; });
          }
        }
      }
    } while (std::ranges::next_permutation(servers).found);
  }
}

TEST(LayoutTest, WitnessHoldsAStoreOnlyIfTheServersCannotSeparateTheCopies) {
  const auto list_witness_roles = [](const LayoutOptions& options) {
    std::vector<NodeRole> roles;
    for (const NodeConfig& node : lay_out_nodes(options)) {
      if (node.site == "W") {
        roles.push_back(node.role);
      }
    }
    return roles;
  };
  EXPECT_THAT(list_witness_roles(name_sites("AABB", "W")),
              testing::ElementsAre(NodeRole::kConsensus, NodeRole::kStore));
  EXPECT_THAT(list_witness_roles(name_sites("ABC", "W")), testing::ElementsAre(NodeRole::kConsensus));
}

TEST(LayoutTest, DerivesTheCountsFromToleratedFailures) {
  EXPECT_EQ(count_roles(lay_out_nodes({.hosts = {"a", "b", "c", "d", "e"}, .tolerated_failures = 2})),
            (std::vector{3, 5, 3, 5, 5}));
}

TEST(LayoutTest, RefusesSitesThatCannotBeSurvivedWithTheReason) {
  for (const auto& [options, reason] : std::vector<std::pair<LayoutOptions, std::string>>{
           {name_sites("ABAB"), "Add --witness HOST@SITE in a third site"},
           {name_sites("AAA", "BC"), "the loss of site A would stop publication"},
           {name_sites("AAAB", "W", 2), "the loss of site A would stop publication"},
           {name_sites("ABC", "", 2), "expected at least 5 for --tolerated-failures 2"},
           {name_sites("AB", "WW"), "is of no use"},
           {name_sites("ABC", "", 3), "--tolerated-failures is 3"},
           {{.hosts = {"a@A", "b@B", "c"}}, "only one has @SITE"},
           {{.hosts = {"a@A", "b@B", "c@a"}}, "differ only in letter case"},
           {{.hosts = {"a@A", "b@B", "c@"}}, R"(c@: site is "")"}}) {
    EXPECT_THAT([&options] { lay_out_nodes(options); }, testing::ThrowsMessage<InputError>(testing::HasSubstr(reason)));
  }
}

TEST(LayoutTest, ReconfigurationAddsOnlyTheNodesThatSitesAndFailuresNeed) {
  ClusterConfig config{.nodes = lay_out_nodes({.hosts = {"A0", "B1", "A2", "B3"}, .witness_hosts = {"W4"}})};
  const std::vector<NodeConfig> added = plan_tolerance_change({.hosts = name_sites("ABABW").hosts}, {}, config);
  ASSERT_EQ(added.size(), 1);
  EXPECT_EQ(std::pair(added[0].name, added[0].host), std::pair(std::string("store-3"), std::string("W4")));
  EXPECT_EQ(count_roles(plan_tolerance_change({.tolerated_failures = 2}, {}, config)), (std::vector{1, 0, 1, 1, 0}));
  EXPECT_THAT(plan_tolerance_change({.tolerated_failures = 2}, {}, config), testing::IsEmpty());
  EXPECT_THAT([&] { plan_tolerance_change({.hosts = {"A0@A", "B1@A", "A2@A", "B3@B", "W4@W"}}, {}, config); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("consensus nodes cannot be added or moved")));
}

TEST(LayoutTest, RejectsInvalidOptions) {
  EXPECT_THROW(lay_out_nodes({.hosts = {"a", "b", "c"}, .witness_hosts = {"a"}}), InputError);
  EXPECT_THROW(lay_out_nodes({.hosts = {"a", "b", "c"}, .witness_hosts = {"u", "v", "w"}}), InputError);
  EXPECT_THROW(lay_out_nodes({.hosts = {"a", "b"}}), InputError);
  EXPECT_THROW(lay_out_nodes({.hosts = {"a", "b", "A"}}), InputError);
  EXPECT_THROW(lay_out_nodes({.hosts = {"a", "b", ".."}}), InputError);
  EXPECT_THROW(lay_out_nodes({.hosts = {"a", "b", "c/d"}}), InputError);
  EXPECT_THROW(lay_out_nodes({.hosts = {"a", "b", "127.0.0.1"}}), InputError);
  EXPECT_THROW(lay_out_nodes({.hosts = {"a", "b", "c"}, .base_port = 65533}), InputError);
  EXPECT_THROW(lay_out_nodes({.hosts = {"a", "b", "c"}, .store_count = 49}), InputError);
  EXPECT_THROW(lay_out_nodes({.hosts = {"a", "b", "c"}, .worker_count = 1}), InputError);
}

}  // namespace
}  // namespace gridse::node
