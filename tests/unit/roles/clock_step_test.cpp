// The clocks of all machines are ahead for a while, and the sources keep the right time.

#include "cluster/log_keys.h"
#include "unit/roles/cluster_fixture.h"

namespace gridse::protocol {
namespace {

using namespace std::chrono_literals;

class ClockStepTest : public ClusterTest {
 public:
  void set_all_clocks(Duration offset) {
    for (const NodeDescription& node : cluster.nodes) {
      simulation.get_node(node.name).set_clock_offset(offset);
    }
    simulation.run_for(1s);
  }

  TopologyChangeResult switch_load(const std::string& request_id, std::optional<std::int64_t> time_ms) {
    return change_topology(
        {request_id, time_ms,
         fmt::format(R"({{"sym_load":[{{"id":{},"status":1}}]}})", network.get_network().sym_loads[0].id)});
  }

  void stop_cluster_for(Duration duration) {
    for (const NodeDescription& node : cluster.nodes) {
      simulation.get_node(node.name).kill();
    }
    simulation.run_for(duration);
  }
};

TEST_F(ClockStepTest, PublicationResumesWithTheChangesOfTheGap) {
  start_cluster();
  run_snapshot();
  set_all_clocks(std::chrono::years(3));
  const FrameResult refusal = send_frame("gateway-0", begin_snapshot(), ThreeFeederNetwork::get_stream_name(0), "");
  EXPECT_EQ(refusal.status, IngestStatus::kLate);
  EXPECT_THAT(gateways.at("gateway-0")->find_unready_reason(),
              testing::Optional(testing::HasSubstr("check the clocks")));
  EXPECT_EQ(switch_load("undated", std::nullopt).status, IngestStatus::kAccepted);
  start_all_nodes();
  set_all_clocks(std::chrono::years(3));
  simulation.run_for(2min);
  EXPECT_EQ(switch_load("dated", simulation.get_time_ms()).status, IngestStatus::kAccepted);
  set_all_clocks(0ms);
  const SnapshotOutcome outcome = run_snapshot();
  expect_complete_estimate(outcome);
  EXPECT_GE(outcome.record.last_publication().topology_version(), 3);
}

TEST_F(ClockStepTest, CoordinatorThatKnowsOnlyTheCommitHeadExpiresNoFutureSnapshot) {
  start_cluster();
  run_snapshot();
  set_all_clocks(1h);
  simulation.get_fault_model().get_transaction_delays = [](const std::string& node, const Transaction&) {
    return FaultModel::TransactionDelays{node == "coordinator-1" ? std::nullopt : std::optional(1ms)};
  };
  start_node(*std::ranges::find(cluster.nodes, "coordinator-1", &NodeDescription::name));
  const auto& head = simulation.get_key_value_store().get_entries().at(kCommitLog.get_head_key());
  Envelope notice;
  notice.mutable_commit_notice()->set_record(head.value);
  notice.mutable_commit_notice()->set_revision(head.mod_revision);
  simulation.get_node("coordinator-0").send_message("coordinator-1", notice);
  simulation.run_for(2s);
  simulation.get_fault_model() = {};
  set_all_clocks(0ms);
  simulation.run_for(10s);
  expect_complete_estimate(run_snapshot());
}

TEST_F(ClockStepTest, FirstFrameAfterALongOutageIsPublishedAndTheOutageSkipped) {
  start_cluster();
  const SnapshotId last_id = run_snapshot().record.snapshot_id();
  stop_cluster_for(24h);
  start_cluster();
  simulation.run_for(10s);
  EXPECT_EQ(switch_load("undated", std::nullopt).status, IngestStatus::kAccepted);
  const SnapshotOutcome outcome = run_snapshot();
  expect_complete_estimate(outcome);
  EXPECT_GE(outcome.record.last_publication().topology_version(), 2);
  EXPECT_EQ(wait_for_outcome(last_id + cluster.period.count()).record.skip_cause(), NO_FRAMES);
}

TEST_F(ClockStepTest, GatewayThatHasEverythingElseFromNoticesReadsTheCommitLog) {
  start_cluster();
  run_snapshot();
  stop_cluster_for(24h);
  start_cluster();
  int read_count = 0;
  simulation.get_fault_model().get_transaction_delays = [&](const std::string& node, const Transaction& transaction) {
    const auto is_head_read = [](const Operation& operation) {
      const auto* range = std::get_if<RangeOperation>(&operation);
      return range != nullptr && range->key == kCommitLog.get_head_key();
    };
    read_count += node == "gateway-0" && std::ranges::any_of(transaction.on_success, is_head_read) ? 1 : 0;
    return FaultModel::TransactionDelays();
  };
  start_node(*std::ranges::find(cluster.nodes, "gateway-0", &NodeDescription::name));
  for (const auto& [key, get_notice] : {std::pair(kTopologyLog.get_head_key(), &Envelope::mutable_topology_notice),
                                        {kPlacementKey, &Envelope::mutable_placement_notice},
                                        {kLayoutsKey, &Envelope::mutable_layout_notice}}) {
    if (const auto& entries = simulation.get_key_value_store().get_entries(); entries.contains(key)) {
      Envelope message;
      (message.*get_notice)()->set_record(entries.at(key).value);
      (message.*get_notice)()->set_revision(entries.at(key).mod_revision);
      gateways.at("gateway-0")->handle_message("coordinator-0", message);
    }
  }
  simulation.run_for(10s);
  EXPECT_EQ(read_count, 1);
}

}  // namespace
}  // namespace gridse::protocol
