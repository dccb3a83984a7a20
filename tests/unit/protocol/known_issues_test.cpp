// Each test shows an open bug of the README's known issues, and so is disabled.
// tests/system/test_known_protocol_issues.py expects them to fail.

#include "protocol/store/handoff.h"
#include "unit/protocol/cluster_fixture.h"

namespace gridse::protocol {
namespace {

using namespace std::chrono_literals;

using KnownIssuesTest = ClusterTest;

TEST_F(KnownIssuesTest, DISABLED_EstimateThatNoSheddingMakesTimelyIsSkipped) {
  start_cluster();
  simulation.get_fault_model().get_message_delays = [](auto&&, auto&&, const Envelope& message) {
    return std::vector{message.has_proposed_publication() ? 1700ms : 1ms};
  };
  int late_count = 0;
  for (int count = 0; count < 20; ++count) {
    late_count += is_published(run_snapshot().record) ? 1 : 0;
  }
  EXPECT_LE(late_count, 3);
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
