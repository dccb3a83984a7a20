#include "blob_store/handoff.h"

#include "unit/roles/cluster_fixture.h"

namespace gridse::protocol {
namespace {

using namespace std::chrono_literals;

class HandoffTest : public ClusterTest {
 protected:
  HandoffTest() { start_cluster(); }

  [[nodiscard]] Blob make_test_blob(std::size_t byte_count, SnapshotId snapshot_id = kPermanentSnapshotId) const {
    std::string content;
    while (content.size() < byte_count) {
      content += std::to_string(content.size());
    }
    return make_blob(content.substr(0, byte_count), snapshot_id, cluster.get_node_names(NodeRole::kStore));
  }

  void restart_store(const std::string& name) {
    start_node(*std::ranges::find(cluster.nodes, name, &NodeDescription::name));
  }
};

TEST_F(HandoffTest, OnlyAMissingCopyOfAPermanentBlobHasAHint) {
  ASSERT_TRUE(write_blobs({make_test_blob(10)}));
  simulation.get_node("store-2").kill();
  ASSERT_TRUE(write_blobs({make_test_blob(11, begin_snapshot())}));
  EXPECT_EQ(count_keys(kHintKeyPrefix), 0);
  ASSERT_TRUE(write_blobs({make_test_blob(12)}));
  simulation.run_for(30s);
  EXPECT_EQ(count_keys(get_hint_prefix("store-2")), 1);
}

TEST_F(HandoffTest, WriteWithoutHintsNeedsEveryCopy) {
  EXPECT_TRUE(write_blobs({make_test_blob(10)}, HintUse::kForbidden));
  simulation.get_node("store-2").kill();
  EXPECT_FALSE(write_blobs({make_test_blob(11)}, HintUse::kForbidden));
  EXPECT_EQ(count_keys(kHintKeyPrefix), 0);
}

TEST_F(HandoffTest, OutageAddsOnlyTheMissingPermanentBlobsToEtcdUntilTheStoreReturns) {
  coordinator_options.archive_record_count = 2;
  start_cluster();
  simulation.run_for(2s);
  simulation.get_node("store-2").kill();
  for (int count = 0; count < 20; ++count) {
    run_snapshot();
  }
  simulation.run_for(1s);
  std::size_t missing_part_count = 0;
  for (const BlobReference& reference : disks.at("store-0")->list_blobs(std::nullopt, 10'000)) {
    if (reference.snapshot_id() == kPermanentSnapshotId && !disks.at("store-2")->contains_blob(reference)) {
      missing_part_count += count_hint_parts(make_blob(read_blob(reference), kPermanentSnapshotId, {}));
    }
  }
  EXPECT_GT(missing_part_count, 0);
  EXPECT_EQ(count_keys(kHintKeyPrefix), missing_part_count);
  restart_store("store-2");
  simulation.run_for(5s);
  EXPECT_EQ(count_keys(kHintKeyPrefix), 0);
}

TEST_F(HandoffTest, EqualBlobsInOneWriteShareTheirHint) {
  simulation.get_node("store-2").kill();
  const Blob blob = make_test_blob(20'000);
  ASSERT_TRUE(write_blobs({blob, make_test_blob(10), blob}));
  EXPECT_EQ(count_keys(get_hint_prefix("store-2")), count_hint_parts(blob) + 1);
  restart_store("store-2");
  simulation.run_for(2s);
  EXPECT_TRUE(disks.at("store-2")->read_blob(blob.reference()) == blob.content());
}

TEST_F(HandoffTest, LargeWriteIsSentInPartsAndFailsWithAnyOfThem) {
  constexpr std::size_t kBlobBytes = std::size_t{5} << 20;
  std::vector<Blob> blobs;
  for (const char byte : {'a', 'b', 'c', 'd', 'e'}) {
    blobs.push_back(
        make_blob(std::string(kBlobBytes, byte), begin_snapshot(), cluster.get_node_names(NodeRole::kStore)));
  }
  bool drops_last_blob = true;
  drop_messages([&](auto&&, auto&&, const Envelope& message) {
    const auto& sent = message.store().put_request().blobs();
    EXPECT_LE(sent.size(), 2);
    return drops_last_blob && !sent.empty() && sent[0].reference().digest() == blobs.back().reference().digest();
  });
  EXPECT_FALSE(write_blobs(blobs));
  drops_last_blob = false;
  ASSERT_TRUE(write_blobs(blobs));
  for (const Blob& blob : blobs) {
    EXPECT_TRUE(disks.at("store-0")->contains_blob(blob.reference()));
  }
}

TEST_F(HandoffTest, WriteFailsWithoutTheThirdStoreAndEtcd) {
  simulation.get_node("store-2").kill();
  simulation.get_fault_model().get_transaction_delays = [](auto&&...) {
    return FaultModel::TransactionDelays{.request = std::nullopt};
  };
  EXPECT_FALSE(write_blobs({make_test_blob(10)}));
}

TEST_F(HandoffTest, BlobsOfAnySizeAreDeliveredWithoutAnotherStore) {
  std::vector blobs{make_test_blob(16'384), make_test_blob(2'000'000)};
  for (std::size_t byte_count = 0; byte_count < 200; ++byte_count) {
    blobs.push_back(make_test_blob(byte_count));
  }
  simulation.get_node("store-2").kill();
  ASSERT_TRUE(write_blobs(blobs));
  simulation.get_node("store-0").kill();
  simulation.get_node("store-1").kill();
  restart_store("store-2");
  simulation.run_for(2s);
  EXPECT_EQ(count_keys(kHintKeyPrefix), 0);
  for (const Blob& blob : blobs) {
    EXPECT_TRUE(disks.at("store-2")->read_blob(blob.reference()) == blob.content()) << blob.content().size();
  }
}

TEST_F(HandoffTest, IncompleteHintIsDeliveredFromAnotherStoreWhileAThirdIsDown) {
  const Blob blob = make_test_blob(100'000);
  simulation.get_node("store-0").kill();
  ASSERT_TRUE(write_blobs({make_test_blob(10)}));
  disks.at("store-1")->write_blobs({&blob});
  simulation.get_key_value_store().apply_transaction({.on_success = {encode_hint_part("store-2", blob, 0)}});
  simulation.run_for(1s);
  EXPECT_TRUE(disks.at("store-2")->read_blob(blob.reference()) == blob.content());
  EXPECT_EQ(count_keys(get_hint_prefix("store-2")), 0);
  EXPECT_EQ(count_keys(get_hint_prefix("store-0")), 1);
}

}  // namespace
}  // namespace gridse::protocol
