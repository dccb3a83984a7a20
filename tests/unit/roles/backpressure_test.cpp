#include "unit/roles/cluster_fixture.h"

namespace gridse::protocol {
namespace {

using namespace std::chrono_literals;

class BackpressureTest : public ClusterTest {
 public:
  // Returns the time of the response to one frame. It counts from the snapshot's time, as `arrival_time` does.
  Duration measure_response_time(Duration arrival_time, Duration decoding_duration) {
    start_cluster();
    const SnapshotId snapshot_id = begin_snapshot();
    simulation.get_fault_model().get_compute_duration = [=](const std::string&) { return decoding_duration; };
    simulation.run_for(arrival_time);
    const std::string stream = ThreeFeederNetwork::get_stream_name(0);
    send_frame("gateway-0", snapshot_id, stream, grid::encode_binary_frame(network.make_frame(stream, snapshot_id)));
    return Duration(simulation.get_time_ms() - snapshot_id);
  }
};

TEST_F(BackpressureTest, SaturatedGatewayAnswersALateFrameAtTheNextSnapshot) {
  EXPECT_THAT(measure_response_time(700ms, 300ms), testing::AllOf(testing::Gt(1990ms), testing::Lt(2010ms)));
}

TEST_F(BackpressureTest, SaturatedGatewayAnswersATimelyFrameAtOnce) {
  EXPECT_LT(measure_response_time(0ms, 300ms), 310ms);
}

TEST_F(BackpressureTest, IdleGatewayAnswersALateFrameAtOnce) { EXPECT_LT(measure_response_time(1000ms, 1ms), 1010ms); }

TEST_F(BackpressureTest, FramesThatWaitForTheModelShareOneTimer) {
  constexpr int kFrameCount = 1000;
  start_cluster();
  drop_messages([](auto&&, const std::string& receiver, const Envelope& message) {
    return receiver == "gateway-0" && message.store().has_get_reply();
  });
  start_node(cluster.get_nodes(NodeRole::kGateway).front());
  simulation.run_for(200ms);
  const SnapshotId snapshot_id = begin_snapshot() + cluster.period.count();
  const std::string stream = ThreeFeederNetwork::get_stream_name(0);
  const std::string body = grid::encode_binary_frame(network.make_frame(stream, snapshot_id));
  std::vector<IngestStatus> statuses;
  for (int index = 0; index < kFrameCount; ++index) {
    gateways.at("gateway-0")->submit_frame(snapshot_id, stream, body, [&statuses](const FrameResult& result) {
      statuses.push_back(result.status);
    });
  }
  int callback_count = 0;
  simulation.get_fault_model().run_callback = [&](const std::string& node_name, const Callback& callback) {
    callback_count += node_name == "gateway-0" ? 1 : 0;
    callback();
  };
  simulation.run_for(200ms);
  EXPECT_LT(callback_count, kFrameCount);
  EXPECT_THAT(statuses, testing::IsEmpty());

  simulation.get_fault_model() = {};
  simulation.run_for(cluster.period);
  EXPECT_EQ(statuses, std::vector(kFrameCount, IngestStatus::kAccepted));
}

}  // namespace
}  // namespace gridse::protocol
