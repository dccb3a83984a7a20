// Each test shows an open bug of the README's known issues, and so is disabled.
// tests/system/test_known_protocol_issues.py expects them to fail.

#include "protocol/store/handoff.h"
#include "unit/protocol/cluster_fixture.h"

namespace gridse::protocol {
namespace {

using namespace std::chrono_literals;

using KnownIssuesTest = ClusterTest;

TEST_F(KnownIssuesTest, DISABLED_LateDeliveryStartsSheddingOrSkips) {
  start_cluster();
  simulation.get_fault_model().get_message_delays = [](auto&&, auto&&, const Envelope& message) {
    return std::vector{message.has_proposed_publication() ? 1900ms : 1ms};
  };
  for (int count = 0; count < 10; ++count) {
    run_snapshot();
  }
  const CommitRecord record = run_snapshot().record;
  EXPECT_TRUE(!is_published(record) || record.load_shedding().shed_fraction() > 0);
}

TEST_F(KnownIssuesTest, DISABLED_FirstSnapshotOfASlowClusterIsPublishedWithoutADeadStream) {
  start_cluster();
  simulation.get_fault_model().get_compute_duration = [](const std::string& name) {
    return name.starts_with("coordinator") ? 500ms : 1ms;
  };
  EXPECT_TRUE(is_published(run_snapshot(2).record));
}

TEST_F(KnownIssuesTest, DISABLED_SilentStreamThatReturnsBeforeTheInputCutoffIsUsed) {
  start_cluster();
  for (int count = 0; count < 4; ++count) {
    run_snapshot(2);
  }
  const SnapshotId snapshot_id = begin_snapshot();
  send_frames(snapshot_id, 2);
  simulation.run_for(300ms);
  send_frames(snapshot_id);
  EXPECT_THAT(wait_for_outcome(snapshot_id).manifest.missing_streams(), testing::IsEmpty());
}

// Only one of the two frames is eligible, so each is tried on the gateway that fails.
TEST_F(KnownIssuesTest, DISABLED_SwitchUsesTheRemainingFrameOfAConflict) {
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

TEST_F(KnownIssuesTest, DISABLED_HintsStopGrowingWhileAStoreIsDown) {
  coordinator_options.archive_record_count = 2;
  start_cluster();
  simulation.get_node("store-2").kill();
  const auto count_hints_after_snapshots = [this] {
    for (int count = 0; count < 50; ++count) {
      run_snapshot();
    }
    return count_keys(kHintKeyPrefix);
  };
  const std::ptrdiff_t earlier_count = count_hints_after_snapshots();
  EXPECT_LT(count_hints_after_snapshots(), earlier_count * 3 / 2);
}

}  // namespace
}  // namespace gridse::protocol
