#include "node/layout.h"

#include <gtest/gtest.h>

#include <set>

#include "common/input_error.h"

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
  return counts;
}

TEST(LayoutTest, ScalesRolesWithHostCount) {
  EXPECT_EQ(count_roles(lay_out_hosts(3)), (std::vector{2, 3, 2, 3, 3}));
  EXPECT_EQ(count_roles(lay_out_hosts(12)), (std::vector{2, 5, 2, 3, 5}));
  EXPECT_EQ(count_roles(lay_out_hosts(1000)), (std::vector{200, 593, 2, 200, 5}));
}

TEST(LayoutTest, GivesEachAreaItsOwnGatewaysOnManyHosts) {
  EXPECT_EQ(count_roles(lay_out_hosts(900, 100)), (std::vector{200, 333, 2, 360, 5}));
  EXPECT_EQ(count_roles(lay_out_hosts(500, 100)), (std::vector{100, 193, 2, 200, 5}));
}

TEST(LayoutTest, SharesFewHostsOfALargeNetworkEqually) {
  std::map<std::pair<std::string, NodeRole>, int> counts;
  for (const NodeConfig& node : lay_out_hosts(8, 100)) {
    ++counts[{node.machine, node.role}];
  }
  EXPECT_EQ(counts.size(), (3 * 8) + 5 + 2);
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
