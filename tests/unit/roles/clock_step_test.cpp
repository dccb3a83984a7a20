// The clocks of all machines are ahead for a while, and the sources keep the right time.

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

TEST_F(ClockStepTest, DeliveryUnderTheWrongTimeIsNoOverload) {
  start_cluster();
  const SnapshotId snapshot_id = run_snapshot().record.snapshot_id();
  set_all_clocks(1h);
  for (const auto& [name, gateway] : gateways) {
    gateway->record_delivery(snapshot_id + 1);
  }
  set_all_clocks(0ms);
  drop_messages([](auto&&, auto&&, const Envelope& message) {
    EXPECT_LE(message.heartbeat().delivery_wait_ms(), kPromptWait.count());
    return false;
  });
  simulation.run_for(1s);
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

}  // namespace
}  // namespace gridse::protocol
