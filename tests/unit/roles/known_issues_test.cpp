// Each test shows an open bug of docs/known-issues.md, and so is disabled.
// tests/system/test_known_protocol_issues.py expects them to fail.

#include "unit/roles/cluster_fixture.h"

namespace gridse::protocol {
namespace {

using namespace std::chrono_literals;

using KnownIssuesTest = ClusterTest;

TEST_F(KnownIssuesTest, DISABLED_PassesDoNotNeedTheKeptCausesOfOtherElements) {
  start_cluster();
  const Digest digest = keep_unrelated_cause();
  drop_messages([digest](auto&&, const std::string& receiver, const Envelope& message) {
    return receiver.starts_with("worker") && has_blob_reply(message, digest);
  });
  const SnapshotOutcome outcome = run_snapshot();
  EXPECT_EQ(outcome.record.skip_reason(), "");
  EXPECT_EQ(outcome.get_stale_zones().size(), 0);
}

// The limit of the simulator's property `availability`, and the longest election that it injects.
TEST_F(KnownIssuesTest, DISABLED_ElectionAfterASwitchingStormKeepsTheLimitOfOneFault) {
  constexpr Duration kWaitLimit = 750ms;
  constexpr Duration kElectionDuration = 460ms;
  start_cluster();
  run_snapshot();
  const SnapshotId snapshot_id = begin_snapshot();
  const std::int64_t election_time_ms = snapshot_id + cluster.cutoffs.get_freeze_cutoff().count();
  simulation.get_fault_model().get_transaction_delays = [=, this](auto&&...) {
    const Duration elapsed(simulation.get_time_ms() - election_time_ms);
    return FaultModel::TransactionDelays{elapsed < 0ms ? 1ms : std::max(kElectionDuration - elapsed, 1ms)};
  };
  send_frames(snapshot_id);
  for (int index = 0; simulation.get_time_ms() < election_time_ms; ++index) {
    const std::string update =
        fmt::format(R"({{"sym_load":[{{"id":{},"status":{}}}]}})", network.get_network().sym_loads[0].id, index % 2);
    gateways.at("gateway-0")->submit_topology_change({std::to_string(index), snapshot_id - 1, update}, [](auto&&) {});
    simulation.run_for(1ms);
  }
  expect_complete_estimate(wait_for_outcome(snapshot_id), kWaitLimit);
}

}  // namespace
}  // namespace gridse::protocol
