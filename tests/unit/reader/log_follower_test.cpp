#include "reader/log_follower.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/log_keys.h"
#include "support/simulation.h"

namespace gridse::protocol {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

struct LogFollowerTest : testing::Test {
  LogFollowerTest() {
    append_record(1);
    follower.start_polling();
    simulation.run_for(Duration(10));
  }

  // Writes the record to etcd, and returns its notice without delivering it.
  Envelope append_record(SnapshotId snapshot_id, const std::string& skip_reason = "no frames") {
    CommitRecord record;
    record.set_first_snapshot_id(snapshot_id);
    record.set_snapshot_id(snapshot_id);
    record.set_skip_reason(skip_reason);
    record.set_previous_digest(head_digest);
    const std::string bytes = encode_record(record);
    head_digest = compute_digest(bytes);
    simulation.get_key_value_store().apply_transaction(
        {.on_success = {PutOperation{kCommitLog.get_head_key(), bytes},
                        PutOperation{kCommitLog.get_record_key(snapshot_id), bytes}}});
    Envelope notice;
    notice.mutable_commit_notice()->set_record(bytes);
    return notice;
  }

  Simulation simulation;
  SimulatedNode& node = simulation.start_node("gateway");
  BlobClient blobs{node};
  LogFollower follower{node, blobs};
  Digest head_digest;
};

TEST_F(LogFollowerTest, NoticeCompletesWaitingReadWithoutEtcd) {
  const auto records = follower.read_commits(2, 1, Duration(5000));
  follower.handle_message(append_record(2));
  ASSERT_TRUE(records.is_ready());
  EXPECT_EQ(records.get_value().at(0).snapshot_id(), 2);
}

TEST_F(LogFollowerTest, OnlyTheNewestNotifiedTopologyVersionsAreReadWithoutEtcd) {
  const auto encode_version = [](TopologyVersion version) {
    TopologyRecord record;
    record.set_version(version);
    record.set_update_json(std::string(kLogPageBytes / 3, ' '));
    return encode_record(record);
  };
  Envelope notice;
  for (const TopologyVersion version : {5, 6}) {
    notice.mutable_topology_notice()->add_earlier_records(encode_version(version));
  }
  notice.mutable_topology_notice()->set_record(encode_version(7));
  follower.handle_message(notice);
  follower.handle_message(notice);

  for (const TopologyVersion version : {6, 7}) {
    const auto record = follower.read_topology(version);
    ASSERT_TRUE(record.is_ready());
    EXPECT_EQ(record.get_value().version(), version);
  }
  EXPECT_FALSE(follower.read_topology(5).is_ready());
  EXPECT_FALSE(follower.read_topology(std::nullopt).is_ready());
}

TEST_F(LogFollowerTest, ReadSeesRecordWhoseNoticeWasLost) {
  append_record(2);
  const auto records = follower.read_commits(2, 1);
  simulation.run_for(Duration(10));
  EXPECT_EQ(records.get_value().size(), 1);
}

TEST_F(LogFollowerTest, FetchesGapOfSeveralPages) {
  constexpr SnapshotId kLastId = 2000;
  const auto last = follower.read_commits(kLastId, 1, Duration(60'000));
  for (SnapshotId id = 2; id < kLastId; ++id) {
    append_record(id);
  }
  follower.handle_message(append_record(kLastId));
  ASSERT_TRUE(simulation.run_until([&] { return last.is_ready(); }, Duration(1000)));
  EXPECT_EQ(follower.read_commits(1, kLastId).get_value().size(), kLastId);
}

TEST_F(LogFollowerTest, BrokenHashChainStopsNode) {
  head_digest = compute_digest("another record");
  follower.handle_message(append_record(2));
  EXPECT_THAT([&] { simulation.run_for(Duration(10)); }, ThrowsMessage<std::runtime_error>(HasSubstr("hash chain")));
}

TEST_F(LogFollowerTest, SecondOutcomeOfOneSnapshotStopsNode) {
  const Digest first_digest = head_digest;
  const Envelope notice = append_record(2);
  follower.handle_message(notice);
  follower.handle_message(notice);
  head_digest = first_digest;
  EXPECT_THROW(follower.handle_message(append_record(2, "another reason")), std::runtime_error);
}

}  // namespace
}  // namespace gridse::protocol
