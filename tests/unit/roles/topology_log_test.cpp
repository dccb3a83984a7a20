#include <ranges>

#include "records/topology_record.h"
#include "unit/roles/cluster_fixture.h"

namespace gridse::protocol {
namespace {

using testing::HasSubstr;
using TopologyLogTest = ClusterTest;

// Transfers the far half of the second feeder to the first through the tie, or back.
std::string make_transfer(bool is_transferred) {
  return fmt::format(R"({{"line":[{{"id":{},"from_status":{:d}}},{{"id":{},"from_status":{:d}}}]}})",
                     ThreeFeederNetwork::kTieId, is_transferred,
                     ThreeFeederNetwork::get_line_id(1, ThreeFeederNetwork::kBusesPerFeeder / 2), !is_transferred);
}

TEST_F(TopologyLogTest, ChangeWithoutTimeStartsAtTheFirstSnapshotThatHasNotBegun) {
  start_cluster();
  const SnapshotId snapshot_id = begin_snapshot();
  const TopologyRecord record = change_topology({"a", std::nullopt, make_transfer(true)}).record;
  EXPECT_EQ(record.version(), 2);
  EXPECT_EQ(record.effective_snapshot_id(), snapshot_id + cluster.period.count());
  send_frames(snapshot_id);
  const SnapshotOutcome before = wait_for_outcome(snapshot_id);
  const SnapshotOutcome after = run_snapshot();
  EXPECT_EQ(before.manifest.topology_version(), 1);
  EXPECT_EQ(after.manifest.topology_version(), 2);
  expect_complete_estimate(before);
  expect_complete_estimate(after);
}

TEST_F(TopologyLogTest, SwitchAtAnyPointOfASnapshotGivesOneVersion) {
  start_cluster();
  std::set<bool> observed_lateness;
  for (int delay_ms = 0; delay_ms < 30; ++delay_ms) {
    SCOPED_TRACE(delay_ms);
    const SnapshotId snapshot_id = begin_snapshot();
    send_frames(snapshot_id);
    simulation.run_for(Duration(delay_ms));
    const TopologyRecord record =
        change_topology({std::to_string(delay_ms), snapshot_id - 1, make_transfer(delay_ms % 2 == 0)}).record;
    const SnapshotOutcome outcome = wait_for_outcome(snapshot_id);
    expect_complete_estimate(outcome, 2 * kPromptWait);

    const bool is_late = record.effective_snapshot_id() > snapshot_id;
    observed_lateness.insert(is_late);
    EXPECT_EQ(outcome.manifest.topology_version(), record.version() - (is_late ? 1 : 0));
    EXPECT_EQ(record.too_late_for().last_snapshot_id(), is_late ? snapshot_id : 0);
  }
  EXPECT_EQ(observed_lateness.size(), 2);
}

TEST_F(TopologyLogTest, RepeatedRequestReturnsItsVersionEvenAfterArchivingAndRestart) {
  coordinator_options.archive_record_count = 2;
  start_cluster();
  for (int count = 0; count < 9; ++count) {
    ASSERT_EQ(change_topology({std::to_string(count), std::nullopt, make_transfer(count % 2 == 0)}).record.version(),
              count + 2);
  }
  simulation.run_for(2 * cluster.period);
  coordinator_options.load_initial_version = nullptr;
  start_cluster();
  EXPECT_EQ(change_topology({"0", std::nullopt, make_transfer(true)}).record.version(), 2);
  EXPECT_EQ(change_topology({"0", std::nullopt, make_transfer(false)}).status, IngestStatus::kConflict);
  EXPECT_EQ(change_topology({"open", std::nullopt, R"({"line":[{"id":3,"to_status":0}]})"}).record.version(), 11);
  expect_complete_estimate(run_snapshot());
}

TEST_F(TopologyLogTest, OneReadSpansTheArchivesOfAllLevels) {
  constexpr TopologyVersion kVersionCount = 33;
  coordinator_options.archive_record_count = 2;
  start_cluster();
  for (TopologyVersion version = 2; version <= kVersionCount; ++version) {
    change_topology({std::to_string(version), std::nullopt, make_transfer(version % 2 == 0)});
  }
  simulation.run_for(2 * cluster.period);
  ASSERT_GT(count_keys("gridse/topology/archive/"), 1);
  const TopologyVersion archived_count = kVersionCount - count_keys("gridse/topology/record/");
  SimulatedNode& node = simulation.start_node("reader");
  BlobClient blobs(node);
  node.add_message_handler(std::bind_front(&BlobClient::handle_message, &blobs));
  for (TopologyVersion first_version = 1; first_version <= archived_count; ++first_version) {
    std::vector<TopologyVersion> versions;
    LogReader(node, blobs).read_topologies(first_version, 2 * kVersionCount, [&](const auto& entries) {
      for (const TopologyEntry& entry : entries.value()) {
        versions.push_back(entry.record.version());
      }
    });
    simulation.run_for(kPromptWait);
    EXPECT_TRUE(std::ranges::equal(versions, std::views::iota(first_version, archived_count + 1))) << first_version;
  }
}

TEST_F(TopologyLogTest, RequestIdsExpireOnlyAfterTheIdempotencyWindow) {
  start_cluster();
  const auto send_request = [this](TopologyVersion version) {
    return change_topology({std::to_string(version), std::nullopt, make_transfer(version % 2 == 0)}).record.version();
  };
  const TopologyVersion last_version = 2 * kIdempotencyVersionCount;
  for (TopologyVersion version = 2; version < last_version; ++version) {
    ASSERT_EQ(send_request(version), version);
  }
  start_cluster();
  EXPECT_EQ(send_request(2), 2);
  simulation.run_for(kIdempotencyWindow);
  ASSERT_EQ(send_request(last_version), last_version);
  start_cluster();
  EXPECT_EQ(send_request(kIdempotencyVersionCount), kIdempotencyVersionCount);
  EXPECT_EQ(send_request(kIdempotencyVersionCount - 1), last_version + 1);
}

TEST_F(TopologyLogTest, ConcurrentChangesInDifferentOrdersAreAllAppliedOnce) {
  start_cluster();
  simulation.get_fault_model().get_message_delays = [count = 0](auto&&...) mutable {
    return std::vector{Duration(++count * 3 % 7)};
  };
  std::set<TopologyVersion> versions;
  for (int index = 0; index < 10; ++index) {
    const std::string update =
        fmt::format(R"({{"sym_load":[{{"id":{},"status":0}}]}})", network.get_network().sym_loads[index].id);
    gateways.at(fmt::format("gateway-{}", index % 2))
        ->submit_topology_change({std::to_string(index), std::nullopt, update},
                                 [&](const auto& result) { versions.insert(result.record.version()); });
  }
  simulation.run_for(cluster.period);
  EXPECT_THAT(versions, testing::ElementsAre(2, 3, 4, 5, 6, 7, 8, 9, 10, 11));
  const SnapshotOutcome outcome = run_snapshot();
  EXPECT_EQ(outcome.manifest.topology_version(), 11);
  expect_complete_estimate(outcome, 2 * kPromptWait);
}

TEST_F(TopologyLogTest, EffectiveSnapshotsNeverDecrease) {
  start_cluster();
  const SnapshotId snapshot_id = begin_snapshot();
  const SnapshotId next_id = snapshot_id + cluster.period.count();
  EXPECT_EQ(change_topology({"a", next_id, make_transfer(true)}).record.effective_snapshot_id(), next_id);
  const TopologyRecord record = change_topology({"b", snapshot_id, make_transfer(false)}).record;
  EXPECT_EQ(record.effective_snapshot_id(), next_id);
  EXPECT_EQ(record.too_late_for().first_snapshot_id(), snapshot_id);
}

TEST_F(TopologyLogTest, ChangeWithoutTimeNamesTheSnapshotThatItsPredecessorMakesItMiss) {
  start_cluster();
  const SnapshotId next_id = begin_snapshot() + cluster.period.count();
  simulation.run_for(cluster.period / 2);
  ASSERT_GT(change_topology({"a", next_id + 1, make_transfer(true)}).record.effective_snapshot_id(), next_id);
  const SnapshotRange missed = change_topology({"b", std::nullopt, make_transfer(false)}).record.too_late_for();
  EXPECT_EQ(std::pair(missed.first_snapshot_id(), missed.last_snapshot_id()), std::pair(next_id, next_id));
}

TEST_F(TopologyLogTest, InvalidChangesCreateNoVersion) {
  start_cluster();
  const SnapshotId snapshot_id = begin_snapshot();
  EXPECT_THAT(change_topology({"a", snapshot_id + 2100, make_transfer(true)}).message,
              HasSubstr("more than one period"));
  EXPECT_THAT(change_topology({"", std::nullopt, make_transfer(true)}).message, HasSubstr("request_id"));
  const TopologyChangeResult result =
      change_topology({"a", std::nullopt, R"({"line":[{"id":3,"from_status":1},{"id":777,"from_status":0}]})"});
  EXPECT_EQ(result.status, IngestStatus::kInvalid);
  EXPECT_THAT(result.message, HasSubstr("777"));
  EXPECT_EQ(change_topology({"a", std::nullopt, R"({"line":[{"id":3,"to_status":1}]})"}).record.version(), 2);
  expect_complete_estimate(run_snapshot());
}

TEST_F(TopologyLogTest, CoordinatorThatMissedAVersionCannotPublishUnderTheOldOne) {
  start_cluster();
  const SnapshotId snapshot_id = begin_snapshot();
  simulation.run_for(Duration(10));
  drop_messages([](auto&&, const std::string& receiver, const Envelope& message) {
    return message.has_topology_notice() || (receiver == "coordinator-1" && message.has_topology_request());
  });
  ASSERT_EQ(change_topology({"a", snapshot_id, make_transfer(true)}).record.effective_snapshot_id(), snapshot_id);
  simulation.get_node("coordinator-0").kill();
  send_frames(snapshot_id);
  const SnapshotOutcome outcome = wait_for_outcome(snapshot_id);
  EXPECT_EQ(outcome.manifest.topology_version(), 2);
  expect_complete_estimate(outcome, Duration(200));
}

TEST_F(TopologyLogTest, ResumesWithTheStoredModelInsteadOfItsFile) {
  start_cluster();
  set_network(
      R"({"version":"1.0","type":"input","is_batch":false,"attributes":{},"data":{"node":[{"id":1,"u_rated":400}]}})");
  start_cluster();
  EXPECT_EQ(change_topology({"a", std::nullopt, make_transfer(true)}).record.version(), 2);
  expect_complete_estimate(run_snapshot());
}

}  // namespace
}  // namespace gridse::protocol
