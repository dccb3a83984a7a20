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

}  // namespace
}  // namespace gridse::protocol
