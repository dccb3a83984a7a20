// Which of several incomplete or conflicting inputs an estimate uses.

#include "unit/roles/cluster_fixture.h"

namespace gridse::protocol {
namespace {

using namespace std::chrono_literals;

using IncompleteInputsTest = ClusterTest;

// Only one of the two frames is eligible, so each is tried on the gateway that fails.
TEST_F(IncompleteInputsTest, SwitchUsesTheRemainingFrameOfAConflict) {
  for (const int first_index : {0, 1}) {
    start_cluster();
    run_snapshot();
    const SnapshotId snapshot_id = begin_snapshot();
    const std::string stream = ThreeFeederNetwork::get_stream_name(0);
    std::vector<grid::SensorUpdate> frame = network.make_frame(stream, snapshot_id);
    for (const int index : {first_index, 1 - first_index}) {
      send_frame(fmt::format("gateway-{}", index), snapshot_id, stream, grid::encode_binary_frame(frame));
      frame.pop_back();
    }
    for (const int index : {1, 2}) {
      const std::string other = ThreeFeederNetwork::get_stream_name(index);
      simulation.schedule_event(300ms, [=, this] {
        gateways.at("gateway-0")
            ->submit_frame(snapshot_id, other, grid::encode_binary_frame(network.make_frame(other, snapshot_id)),
                           [](const auto&) {});
      });
    }
    simulation.run_for(50ms);
    simulation.get_node("gateway-1").kill();
    change_topology({.request_id = std::to_string(first_index),
                     .effective_time_ms = snapshot_id,
                     .update_json = fmt::format(R"({{"line": [{{"id": {}, "from_status": 0}}]}})",
                                                ThreeFeederNetwork::get_line_id(0, 120 - first_index))});
    const SnapshotOutcome outcome = wait_for_outcome(snapshot_id);
    EXPECT_TRUE(is_published(outcome.record));
    EXPECT_THAT(outcome.get_stale_zones(), testing::IsEmpty());
  }
}

TEST_F(IncompleteInputsTest, CoordinatorThatMissedASnapshotDoesNotSkipItsSlowTwinsAttempt) {
  cluster = describe_test_cluster(200ms);
  start_cluster();
  run_snapshot();
  const SnapshotId snapshot_id = begin_snapshot();
  simulation.get_fault_model().get_compute_duration = [](const std::string& name) {
    return name == "coordinator-0" ? 500ms : 1ms;
  };
  drop_messages([=, this](auto&&, const std::string& receiver, auto&&) {
    return receiver == "coordinator-1" && simulation.get_time_ms() < snapshot_id + cluster.period.count();
  });
  send_frames(snapshot_id);
  send_frames(begin_snapshot());
  EXPECT_EQ(wait_for_outcome(snapshot_id).record.skip_reason(), "");
}

class SeparatedCoordinatorsTest : public ClusterTest {
 public:
  // One coordinator lacks a feeder and needs `etcd_delay` to reach etcd. The other lacks two, and needs 1 ms.
  void expect_better_attempt_wins(Duration etcd_delay) {
    for (const std::string worse_coordinator : {"coordinator-0", "coordinator-1"}) {
      start_cluster();
      const std::vector<FeederManifest> feeders = run_snapshot().feeders;
      drop_messages([&](const std::string& sender, const std::string& receiver, const Envelope& message) {
        const auto is_lost = [&](const FactorReport& report) {
          return report.feeder_id() == feeders.back().feeder_id() ||
                 (report.feeder_id() == feeders[feeders.size() - 2].feeder_id() && receiver == worse_coordinator);
        };
        return (sender.starts_with("coordinator") && receiver.starts_with("coordinator")) ||
               std::ranges::any_of(message.factor_batch().reports(), is_lost);
      });
      simulation.get_fault_model().get_transaction_delays = [&](const std::string& name, auto&&) {
        return FaultModel::TransactionDelays{.request = name == worse_coordinator ? 1ms : etcd_delay};
      };
      // The intervals keep the feeders' reports in separate messages.
      const SnapshotId snapshot_id = begin_snapshot();
      for (int count = 1; count <= ThreeFeederNetwork::kFeederCount; ++count) {
        send_frames(snapshot_id, count);
        simulation.run_for(50ms);
      }
      EXPECT_EQ(std::ranges::count(wait_for_outcome(snapshot_id).feeders, false, &FeederManifest::has_shard), 1);
      simulation.get_fault_model() = {};
    }
  }
};

TEST_F(SeparatedCoordinatorsTest, FewerStaleZonesWinAlthoughTheCoordinatorsCannotReachEachOther) {
  expect_better_attempt_wins(3ms);
}

TEST_F(SeparatedCoordinatorsTest, FewerStaleZonesWinAlthoughTheirCoordinatorIsFarFromEtcd) {
  expect_better_attempt_wins(20ms);
}

}  // namespace
}  // namespace gridse::protocol
