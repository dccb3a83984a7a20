// One store is wiped and one has missed the last switches, while the only store with their plans is down.

#include "unit/protocol/cluster_fixture.h"

namespace gridse::protocol {
namespace {

using namespace std::chrono_literals;

class StoreOutageTest : public ClusterTest {
 protected:
  // Returns the last estimate before the outage.
  SnapshotOutcome start_outage(int switch_count) {
    start_cluster();
    simulation.get_node("store-2").kill();
    for (int index = 0; index < switch_count; ++index) {
      const Id line_id = ThreeFeederNetwork::get_line_id(index % 2, 120 - index);
      change_topology({.request_id = std::to_string(index),
                       .update_json = fmt::format(R"({{"line": [{{"id": {}, "from_status": 0}}]}})", line_id)});
      run_snapshot();
    }
    SnapshotOutcome outcome = run_snapshot();
    EXPECT_EQ(outcome.manifest.topology_version(), kInitialTopologyVersion + switch_count);
    simulation.get_node("store-0").kill();
    *disks.at("store-1") = {};
    restart_nodes("store-1");
    restart_nodes("store-2");
    return outcome;
  }

  void restart_nodes(std::string_view name_prefix) {
    for (const NodeDescription& node : cluster.nodes) {
      if (node.name.starts_with(name_prefix)) {
        start_node(node);
      }
    }
  }

  void expect_recovery(const SnapshotOutcome& earlier) {
    simulation.run_for(3s);
    const SnapshotOutcome outcome = run_snapshot();
    expect_complete_estimate(outcome);
    EXPECT_EQ(outcome.manifest.topology_version(), earlier.manifest.topology_version());
    EXPECT_THAT(audit_outcome(outcome).mismatched_feeder_ids, testing::IsEmpty());
    restart_nodes("store-0");
    EXPECT_THAT(audit_outcome(earlier).mismatched_feeder_ids, testing::IsEmpty());
  }
};

TEST_F(StoreOutageTest, PublishesAfterARestartOfAllNodes) {
  const SnapshotOutcome earlier = start_outage(2);
  for (const char* role : {"coordinator", "gateway", "worker"}) {
    restart_nodes(role);
  }
  expect_recovery(earlier);
}

TEST_F(StoreOutageTest, PublishesIfOnlyTheWorkersLackThePlans) {
  const SnapshotOutcome earlier = start_outage(2);
  restart_nodes("worker");
  expect_recovery(earlier);
}

TEST_F(StoreOutageTest, ReplaysTheLogInsteadOfAnUnavailableCheckpoint) {
  coordinator_options.archive_record_count = 4;
  const SnapshotOutcome earlier = start_outage(6);
  restart_nodes("coordinator");
  expect_recovery(earlier);
}

}  // namespace
}  // namespace gridse::protocol
