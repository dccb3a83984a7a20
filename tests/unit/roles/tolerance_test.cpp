#include "cluster/record_codec.h"
#include "cluster/tolerance_record.h"
#include "estimation/error_model/learning.h"
#include "grid/network_json.h"
#include "unit/roles/cluster_fixture.h"

namespace gridse::protocol {
namespace {

class ToleranceTest : public ClusterTest {
 public:
  ToleranceTest() {
    network = ThreeFeederNetwork(false);
    set_network(grid::format_network(network.get_network()));
  }

  // Publishes a snapshot, compares it with the estimator's result under its version, and returns its tolerances.
  ToleranceRecord check_next_snapshot() {
    const SnapshotOutcome outcome = run_snapshot();
    expect_complete_estimate(outcome);
    EXPECT_THAT(audit_outcome(outcome).mismatched_feeder_ids, testing::IsEmpty());
    return read_topology(outcome.manifest.topology_version()).tolerances();
  }
};

TEST(ToleranceRecordTest, ShorterListContinuesWithTheStartingValues) {
  const grid::FixedTolerances fixed{std::nullopt, 0.03125};
  ToleranceRecord record = encode_tolerances(fixed);
  record.mutable_values()->Truncate(2);
  record.mutable_is_fixed()->Truncate(2);
  EXPECT_EQ(decode_tolerances(record), grid::apply_fixed_tolerances(fixed));
  EXPECT_EQ(decode_fixed_tolerances(record), fixed);
}

TEST_F(ToleranceTest, StoredInputsHaveThoseOfTheModel) {
  grid::Network model = network.get_network();
  model.tolerances.fill(0.001);
  set_network(grid::format_network(model));
  start_cluster();
  const SnapshotOutcome outcome = run_snapshot();
  expect_complete_estimate(outcome);
  const auto shard = decode_record<Shard>(read_blob(outcome.feeders.at(0).shard()));
  EXPECT_THAT(decode_tolerances(decode_record<FeederInputs>(read_blob(shard.inputs())).tolerances()).values,
              testing::Each(0.001));
  EXPECT_EQ(check_next_snapshot().version(), kInitialTopologyVersion);
}

TEST_F(ToleranceTest, LearnedValuesAreAVersionThatSurvivesARestart) {
  start_cluster();
  EXPECT_EQ(decode_tolerances(check_next_snapshot()), grid::Tolerances());
  simulation.run_for(cluster.period);
  start_cluster();
  const ToleranceRecord learned = check_next_snapshot();
  EXPECT_TRUE(is_tolerance_change(read_topology(learned.version())));
  EXPECT_LT(decode_tolerances(learned)[grid::Tolerance::kInstrument], grid::Tolerances()[grid::Tolerance::kInstrument]);
}

// The noise of these readings is far below their sigmas.
TEST_F(ToleranceTest, LearningSettles) {
  start_cluster();
  for (int round = 0; round < estimation::ToleranceLearner::kRoundLimit; ++round) {
    run_snapshot();
  }
  const TopologyVersion version = check_next_snapshot().version();
  EXPECT_EQ(check_next_snapshot().version(), version);
}

TEST_F(ToleranceTest, FramesSentBeforeTheChangeAreEstimatedAgain) {
  start_cluster();
  const SnapshotId first_id = begin_snapshot();
  const SnapshotId second_id = first_id + cluster.period.count();
  send_frames(second_id);
  send_frames(first_id);
  const SnapshotOutcome outcome = wait_for_outcome(second_id);
  EXPECT_TRUE(is_tolerance_change(read_topology(outcome.manifest.topology_version())));
  expect_complete_estimate(outcome);
}

TEST_F(ToleranceTest, RequestIdOfAClientCannotBlockLearning) {
  start_cluster();
  const std::string update = fmt::format(R"({{"line":[{{"id":{},"from_status":1}}]}})", ThreeFeederNetwork::kTieId);
  const TopologyChangeResult change = change_topology({.request_id = "gridse-tolerances-1", .update_json = update});
  ASSERT_EQ(change.record.version(), kInitialTopologyVersion + 1);
  check_next_snapshot();
  const TopologyVersion learned_version = check_next_snapshot().version();
  ASSERT_EQ(learned_version, kInitialTopologyVersion + 2);
  EXPECT_EQ(change_topology({.request_id = read_topology(learned_version).request_id(), .update_json = update}).status,
            IngestStatus::kInvalid);
}

TEST_F(ToleranceTest, OneCoordinatorLearnsAlone) {
  start_cluster();
  simulation.get_node("coordinator-0").kill();
  check_next_snapshot();
  EXPECT_EQ(check_next_snapshot().version(), kInitialTopologyVersion + 1);
}

using KeptCausesTest = ClusterTest;

TEST_F(KeptCausesTest, WorkersLoadThemBeforeTheFirstFrame) {
  start_cluster();
  const Digest digest = keep_unrelated_cause();
  simulation.run_for(Duration(300));
  const SnapshotId snapshot_id = begin_snapshot();
  drop_messages([digest](auto&&, auto&&, const Envelope& message) { return has_blob_reply(message, digest); });
  send_frames(snapshot_id);
  expect_complete_estimate(wait_for_outcome(snapshot_id));
}

}  // namespace
}  // namespace gridse::protocol
