#include "cluster/broadcaster.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/simulation.h"

namespace gridse::protocol {
namespace {

class BroadcasterTest : public testing::Test {
 public:
  static constexpr int kGatewayCount = 200;

  BroadcasterTest() {
    for (int index = 0; index < kGatewayCount; ++index) {
      const std::string name = std::to_string(index);
      cluster.nodes.push_back({name, NodeRole::kGateway, name});
      SimulatedNode& node = simulation.start_node(name);
      node.add_message_handler([this, &node](const std::string& sender, const Envelope& message) {
        ++send_counts[sender];
        relay_message(node, message.relay_request());
        if (message.has_proposed_publication()) {
          EXPECT_THAT(message.proposed_publication().manifests(), testing::ElementsAre("root", node.get_node_name()));
          reached_names.insert(node.get_node_name());
        }
      });
    }
  }

  // Returns the number of gateways that receive it.
  std::size_t send_proposal() {
    Envelope message;
    message.mutable_proposed_publication()->add_manifests("root");
    std::vector<Envelope> additions(kGatewayCount);
    for (int index = 0; index < kGatewayCount; ++index) {
      additions[index].mutable_proposed_publication()->add_manifests(std::to_string(index));
    }
    broadcaster.send_to_role(NodeRole::kGateway, message, additions);
    simulation.run_for(Duration(100));
    return reached_names.size();
  }

  Simulation simulation;
  ClusterDescription cluster;
  Broadcaster broadcaster{simulation.start_node("coordinator"), cluster};
  std::map<std::string, int> send_counts;
  std::set<std::string> reached_names;
};

TEST_F(BroadcasterTest, ReachesAllGatewaysWithFewSendsPerNode) {
  EXPECT_EQ(send_proposal(), kGatewayCount);
  EXPECT_THAT(send_counts, testing::Each(testing::Pair(testing::_, testing::Le(40))));
}

TEST_F(BroadcasterTest, ToleratesTheUndetectedFailureOfOneRelay) {
  simulation.get_node("0").kill();
  EXPECT_EQ(send_proposal(), kGatewayCount - 1);
}

TEST_F(BroadcasterTest, ReplacesRelaysWhoseHeartbeatsCease) {
  for (const char* name : {"0", "1"}) {
    broadcaster.record_heartbeat(name);
    simulation.get_node(name).kill();
  }
  simulation.run_for(3 * cluster.get_heartbeat_interval());
  broadcaster.record_heartbeat("5");
  EXPECT_EQ(send_proposal(), kGatewayCount - 2);
}

}  // namespace
}  // namespace gridse::protocol
