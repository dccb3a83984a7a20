// The clocks of all machines are ahead, while the gateways stamp frames with the cluster time.

#include "unit/api/telemetry_site.h"

namespace gridse::api {
namespace {

using namespace std::chrono_literals;

// The held voltage gives a frame for each snapshot.
class TelemetryClockTest : public TelemetrySiteTest {
 protected:
  TelemetryClockTest() {
    start_site("");
    run_until_settled();
  }

  void set_all_clocks(Duration offset) {
    for (const protocol::NodeDescription& node : cluster.nodes) {
      simulation.get_node(node.name).set_clock_offset(offset);
    }
  }

  // Calls `action` at each snapshot's true time.
  void run_snapshots(int count, const std::function<void(SnapshotId)>& action) {
    for (; count > 0; --count) action(begin_snapshot());
  }

  // Running coordinators would skip each snapshot, and so confirm the cluster time.
  void run_outage(Duration duration) {
    const std::vector<std::string> coordinators = cluster.get_node_names(protocol::NodeRole::kCoordinator);
    restart_both_gateways([&] {
      for (const std::string& name : coordinators) simulation.get_node(name).pause();
      simulation.run_for(duration);
      for (const std::string& name : coordinators) simulation.get_node(name).resume();
    });
  }

  void publish_undated_voltage() { publish_text("source", fmt::format(R"({{"u":{}}})", 20'000 + (++step_ % 7))); }

  void post_frame(SnapshotId snapshot_id) {
    post_body(fmt::format("/v1/snapshots/{}/streams/default", snapshot_id), grid::encode_json_frame({}));
  }

  void expect_current_estimate() {
    const SnapshotId snapshot_id = get_json("/v1/estimates/latest").at("snapshot_id");
    EXPECT_NEAR(simulation.get_time_ms() - snapshot_id, 0, 2 * kPeriod.count());
  }

 private:
  int step_ = 0;
};

TEST_F(TelemetryClockTest, DevicesTimesRefuteAStepAlsoForARestartedGateway) {
  set_all_clocks(30min);
  simulation.run_for(70s);
  start_gateway(1);
  set_all_clocks(30min);
  simulation.run_for(20s);
  EXPECT_THAT(get_status().dump(), testing::HasSubstr("check the clocks"));
  set_all_clocks(0ms);
  run_until_settled();
  expect_current_estimate();
}

TEST_F(TelemetryClockTest, FramesAtOneGatewayRefuteAStepForUndatedTelemetry) {
  is_voltage_reported = false;
  run_snapshots(3, [this](SnapshotId) { publish_undated_voltage(); });
  set_all_clocks(30min);
  run_snapshots(20, [this](SnapshotId snapshot_id) {
    publish_undated_voltage();
    post_frame(snapshot_id);
  });
  set_all_clocks(0ms);
  run_snapshots(7, [this](SnapshotId) { publish_undated_voltage(); });
  expect_current_estimate();
}

TEST_F(TelemetryClockTest, UndatedTelemetryResumesAfterAnOutageDespiteASlowSource) {
  is_voltage_reported = false;
  run_outage(10min);
  run_snapshots(7, [this](SnapshotId snapshot_id) {
    publish_undated_voltage();
    post_frame(snapshot_id - 300'000);
  });
  expect_current_estimate();
}

TEST_F(TelemetryClockTest, DISABLED_OneBufferedFrameDoesNotProlongAnOutage) {
  is_voltage_reported = false;
  const SnapshotId buffered_id = begin_snapshot() + (5 * kPeriod.count());
  run_outage(10min);
  post_frame(buffered_id);
  run_snapshots(7, [this](SnapshotId) { publish_undated_voltage(); });
  expect_current_estimate();
}

}  // namespace
}  // namespace gridse::api
