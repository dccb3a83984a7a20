#include "unit/roles/cluster_fixture.h"

namespace gridse::protocol {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using PublicationTest = ClusterTest;

TEST_F(PublicationTest, PublishesTheBitsOfTheSingleProcessEstimator) {
  start_cluster();
  for (int count = 0; count < 3; ++count) {
    expect_complete_estimate(run_snapshot());
  }
}

TEST_F(PublicationTest, PublishesEverySnapshotAtAShortPeriod) {
  cluster = describe_test_cluster(Duration(100), 1);
  start_cluster();
  std::vector<SnapshotId> snapshot_ids;
  while (snapshot_ids.size() < 20) {
    send_frames(snapshot_ids.emplace_back(begin_snapshot()));
  }
  for (const SnapshotId snapshot_id : snapshot_ids) {
    expect_complete_estimate(wait_for_outcome(snapshot_id), Duration::max());
  }
}

TEST_F(PublicationTest, PublishesEarlyFramesAtTheSnapshotTime) {
  start_cluster();
  const SnapshotId snapshot_id = begin_snapshot() + (2 * cluster.period.count());
  send_frames(snapshot_id);
  const SnapshotOutcome outcome = wait_for_outcome(snapshot_id);
  EXPECT_GE(outcome.wait.count(), 0);
  expect_complete_estimate(outcome, Duration(5));
}

TEST_F(PublicationTest, WaitsForTheOtherFramesWhenAllAreLate) {
  start_cluster();
  const SnapshotId snapshot_id = begin_snapshot();
  simulation.run_for(Duration(500));
  send_frames(snapshot_id, 1);
  simulation.run_for(Duration(100));
  send_frames(snapshot_id);
  expect_complete_estimate(wait_for_outcome(snapshot_id), Duration(650));
}

TEST_F(PublicationTest, NamesAMissingStreamAtTheInputCutoff) {
  start_cluster();
  const SnapshotOutcome outcome = run_snapshot(2);
  EXPECT_THAT(outcome.manifest.missing_streams(), ElementsAre("stream-2"));
  EXPECT_THAT(outcome.get_stale_zones(), IsEmpty());
  EXPECT_GE(outcome.wait, cluster.cutoffs.inputs);
  EXPECT_LE(outcome.wait, cluster.cutoffs.inputs + kPromptWait);
}

TEST_F(PublicationTest, SkipsASnapshotWithoutFrames) {
  start_cluster();
  const SnapshotOutcome published = run_snapshot();
  const SnapshotOutcome skipped = run_snapshot(0);
  EXPECT_THAT(skipped.record.skip_reason(), HasSubstr("no frame"));
  EXPECT_GE(skipped.wait, cluster.cutoffs.commit);
  EXPECT_LE(skipped.wait, cluster.cutoffs.commit + kPromptWait);
  EXPECT_EQ(skipped.record.last_publication().snapshot_id(), published.record.snapshot_id());
}

TEST_F(PublicationTest, CoversDowntimeWithOneRecord) {
  start_cluster();
  const SnapshotId snapshot_id = run_snapshot().record.snapshot_id();
  for (const NodeDescription& node : cluster.nodes) {
    simulation.get_node(node.name).kill();
  }
  simulation.run_for(std::chrono::days(30));
  const std::size_t record_count = read_commit_log().size();
  start_cluster();
  EXPECT_EQ(read_commit_log().size(), record_count) << "only a frame tells an outage from a step of the clocks";
  expect_complete_estimate(wait_for_outcome(snapshot_id), Duration::max());
  expect_complete_estimate(run_snapshot());
  EXPECT_EQ(read_commit_log().size(), record_count + 2);
}

TEST_F(PublicationTest, MovesOldRecordsFromEtcdToArchives) {
  coordinator_options.archive_record_count = 4;
  start_cluster();
  const SnapshotId snapshot_id = run_snapshot().record.snapshot_id();
  simulation.run_for(300 * cluster.period);
  EXPECT_LE(count_keys("gridse/commit/record/"), 9);
  // At most 3 on each of 4 levels, instead of 74.
  EXPECT_LE(count_keys("gridse/commit/archive/"), 12);
  EXPECT_GE(read_commit_log().size(), 300);
  expect_complete_estimate(wait_for_outcome(snapshot_id), Duration::max());
}

TEST_F(PublicationTest, ClassifiesFrames) {
  start_cluster();
  const SnapshotId snapshot_id = begin_snapshot();
  const auto get_status = [this](SnapshotId id, const std::string& body) {
    return send_frame("gateway-0", id, "stream-0", body).status;
  };
  const std::string body = grid::encode_json_frame(network.make_frame("stream-0", 1));
  EXPECT_EQ(get_status(snapshot_id + 1, body), IngestStatus::kInvalid);
  EXPECT_EQ(get_status(snapshot_id + 60'000, body), IngestStatus::kInvalid);
  EXPECT_EQ(get_status(snapshot_id, "{"), IngestStatus::kInvalid);
  EXPECT_EQ(get_status(snapshot_id - 60'000, body), IngestStatus::kLate);
  EXPECT_EQ(get_status(snapshot_id, body), IngestStatus::kAccepted);
  EXPECT_EQ(get_status(snapshot_id, grid::encode_binary_frame(network.make_frame("stream-0", 1))),
            IngestStatus::kAccepted);
  EXPECT_EQ(get_status(snapshot_id, grid::encode_json_frame(network.make_frame("stream-0", 2))),
            IngestStatus::kConflict);
}

TEST_F(PublicationTest, UsesOneOfTwoConflictingFramesAndReportsTheConflict) {
  start_cluster();
  const SnapshotId snapshot_id = begin_snapshot();
  send_frame("gateway-1", snapshot_id, "stream-0",
             grid::encode_json_frame(network.make_frame("stream-0", snapshot_id + 1)));
  send_frames(snapshot_id);
  const SnapshotOutcome outcome = wait_for_outcome(snapshot_id);
  EXPECT_THAT(outcome.manifest.conflicting_streams(), ElementsAre("stream-0"));
  EXPECT_THAT(outcome.get_stale_zones(), IsEmpty());
  EXPECT_THAT(audit_outcome(outcome).mismatched_feeder_ids, IsEmpty());
}

TEST_F(PublicationTest, PrefersTheConflictingFrameWithMoreMeasuredValues) {
  start_cluster();
  for (int index = 0; index < 12; ++index) {
    const SnapshotId snapshot_id = begin_snapshot();
    std::vector<grid::SensorUpdate> degraded_frame = network.make_frame("stream-0", snapshot_id);
    if (index % 2 == 0) {
      degraded_frame.pop_back();
    } else {
      degraded_frame.back().origin = grid::Origin::kHeld;
    }
    send_frame("gateway-1", snapshot_id, "stream-0", grid::encode_binary_frame(degraded_frame));
    send_frames(snapshot_id);
    expect_complete_estimate(wait_for_outcome(snapshot_id));
  }
}

TEST_F(PublicationTest, AuditDetectsAShardOfAnotherSnapshot) {
  start_cluster();
  const SnapshotOutcome earlier = run_snapshot();
  SnapshotOutcome outcome = run_snapshot();
  const AuditReport report = audit_outcome(outcome);
  EXPECT_EQ(report.reading_count, network.get_network().sensors.size());
  EXPECT_THAT(report.mismatched_feeder_ids, IsEmpty());

  const auto store_record = [&](const auto& record) {
    const Blob blob = make_blob(encode_record(record), outcome.record.snapshot_id(), {"store-0"});
    disks.at("store-0")->write_blobs({&blob});
    return blob.reference();
  };
  outcome.feeders.back() = earlier.feeders.back();
  AreaManifest torn_area;
  torn_area.mutable_feeders()->Assign(outcome.feeders.begin(), outcome.feeders.end());
  *outcome.manifest.mutable_areas(0)->mutable_manifest() = store_record(torn_area);
  *outcome.record.mutable_last_publication()->mutable_manifest() = store_record(outcome.manifest);
  EXPECT_THAT(audit_outcome(outcome).mismatched_feeder_ids, testing::Not(IsEmpty()));
}

}  // namespace
}  // namespace gridse::protocol
