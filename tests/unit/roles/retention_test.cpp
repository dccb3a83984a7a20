#include "cluster/retention.h"

#include <random>

#include "cluster/log_keys.h"
#include "unit/roles/cluster_fixture.h"

namespace gridse::protocol {
namespace {

class ExpiryTest : public testing::Test {
 protected:
  static constexpr int kRetainedCount = 200;

  // Skips `skipped_count` snapshots, publishes one, and returns the number of retained estimates.
  std::ptrdiff_t publish_after(std::int64_t skipped_count) {
    CommitRecord record;
    record.set_snapshot_id(head_.snapshot_id() + ((skipped_count + 1) * kDefaultPeriod.count()));
    record.mutable_last_publication()->set_snapshot_id(record.snapshot_id());
    advance_expiry({}, (kRetainedCount - 1) * kDefaultPeriod, head_, record);
    head_ = record;
    published_ids_.push_back(record.snapshot_id());
    return published_ids_.end() - std::ranges::lower_bound(published_ids_, record.first_retained_snapshot_id());
  }

  void fill_retention() {
    publish_after(900'000'000);
    for (int index = 0; index < kRetainedCount; ++index) {
      publish_after(0);
    }
  }

  CommitRecord head_;
  std::vector<SnapshotId> published_ids_;
};

// A forward step of the clocks by a year looks the same.
TEST_F(ExpiryTest, OutageDoesNotCountTowardTheRetention) {
  fill_retention();
  EXPECT_EQ(publish_after(16'000'000), kRetainedCount);
  for (int index = 0; index < 2 * kRetainedCount; ++index) {
    ASSERT_EQ(publish_after(0), kRetainedCount);
  }
  EXPECT_THAT(head_.publication_gaps(), testing::IsEmpty());
}

TEST_F(ExpiryTest, SkipAppliesAShorterRetentionAndExpiresNothingElse) {
  fill_retention();
  publish_after(5);
  CommitRecord skip;
  skip.set_snapshot_id(head_.snapshot_id() + (10 * kRetainedCount * kDefaultPeriod.count()));
  skip.set_skip_reason("the stores are full");
  *skip.mutable_last_publication() = head_.last_publication();
  advance_expiry({}, (kRetainedCount - 1) * kDefaultPeriod, head_, skip);
  EXPECT_EQ(skip.first_retained_snapshot_id(), head_.first_retained_snapshot_id());
  advance_expiry({}, 2 * kDefaultPeriod, head_, skip);
  EXPECT_EQ(skip.first_retained_snapshot_id(), *(published_ids_.end() - 3));
}

TEST_F(ExpiryTest, ManyGapsNeverShortenTheHistoryAndLengthenItLittle) {
  fill_retention();
  std::minstd_rand engine(kRetainedCount);
  for (int index = 0; index < 50 * kRetainedCount; ++index) {
    const std::ptrdiff_t retained_count = publish_after(static_cast<std::int64_t>(engine() % 8));
    ASSERT_GE(retained_count, kRetainedCount);
    ASSERT_LE(retained_count, 2 * kRetainedCount);
    ASSERT_LE(head_.publication_gaps_size(), 8);
  }
}

TEST_F(ClusterTest, NothingExpiresBeforeTheAggregatesHaveACursor) {
  cluster.retention = 2 * kDefaultPeriod;
  start_cluster();
  for (int index = 0; index < 8; ++index) {
    ASSERT_EQ(run_snapshot().record.first_retained_snapshot_id(), 0);
  }
  mark_aggregates_saved();
  run_snapshot();
  EXPECT_GT(run_snapshot().record.first_retained_snapshot_id(), 0);
}

class RetentionTest : public ClusterTest {
 protected:
  RetentionTest() { mark_aggregates_saved(); }

  void restart_coordinator(int index, Retention retention, std::optional<std::string> confirmation = std::nullopt) {
    cluster.retention = retention;
    cluster.retention_confirmation = std::move(confirmation);
    start_node(cluster.get_nodes(NodeRole::kCoordinator).at(index));
    simulation.run_for(Duration(1000));
  }

  void restart_coordinators(Retention retention, const std::string& confirmation) {
    for (const int index : {0, 1}) {
      restart_coordinator(index, retention, confirmation);
    }
  }

  // Returns the result of the last operation, which must be a read.
  std::vector<KeyValue> run_operations(std::vector<Operation> operations) {
    std::vector<KeyValue> pairs;
    simulation.get_node("worker-0")
        .run_transaction(
            {.on_success = std::move(operations)},
            [&pairs](const std::optional<TransactionResult>& result) { pairs = result.value().ranges.back(); });
    simulation.run_for(Duration(100));
    return pairs;
  }

  std::string read_confirmation() {
    return decode_retention_settings(run_operations({RangeOperation{kRetentionKey}})).confirmation();
  }

  // Leaves etcd as a release before 0.3.0 did.
  void stop_and_delete_settings() {
    for (const std::string& name : cluster.get_node_names(NodeRole::kCoordinator)) {
      simulation.get_node(name).kill();
    }
    run_operations({DeleteOperation{kRetentionKey}, RangeOperation{kRetentionKey}});
  }

  // Returns whether they expired anything.
  bool run_snapshots() {
    const SnapshotId previous_id = run_snapshot().record.first_retained_snapshot_id();
    for (int index = 0; index < 4; ++index) {
      run_snapshot();
    }
    return run_snapshot().record.first_retained_snapshot_id() > previous_id;
  }

  static constexpr Duration kShortRetention = 2 * kDefaultPeriod;
};

TEST_F(RetentionTest, NothingExpiresThatACoordinatorKeepsEvenWhileItIsDown) {
  cluster.retention = kShortRetention;
  start_cluster();
  EXPECT_TRUE(run_snapshots());
  restart_coordinator(1, std::nullopt);
  simulation.get_node("coordinator-1").kill();
  EXPECT_FALSE(run_snapshots());
  restart_coordinator(0, kShortRetention);
  EXPECT_FALSE(run_snapshots());
  restart_coordinator(1, kShortRetention);
  EXPECT_TRUE(run_snapshots());
}

TEST_F(RetentionTest, ShorteningNeedsAConfirmationThatIsValidOnce) {
  start_cluster();
  restart_coordinators(kShortRetention, "");
  EXPECT_FALSE(run_snapshots());
  const std::string confirmation = read_confirmation();
  restart_coordinators(kShortRetention, confirmation);
  EXPECT_TRUE(run_snapshots());
  EXPECT_NE(read_confirmation(), confirmation);
  restart_coordinators(std::nullopt, confirmation);
  restart_coordinators(kShortRetention, confirmation);
  EXPECT_FALSE(run_snapshots());
}

TEST_F(RetentionTest, OnlyTheFirstChangeShortensWithoutAConfirmation) {
  cluster.initial_retention.emplace(std::nullopt);
  start_cluster();
  restart_coordinators(kShortRetention, "");
  EXPECT_TRUE(run_snapshots());
  restart_coordinators(std::nullopt, "");
  restart_coordinators(kShortRetention, "");
  EXPECT_FALSE(run_snapshots());
  restart_coordinators(kShortRetention + kDefaultPeriod, "");
  EXPECT_FALSE(run_snapshots());
  restart_coordinators(kShortRetention + kDefaultPeriod, read_confirmation());
  EXPECT_TRUE(run_snapshots());
}

// Each file has an edit, with or without the confirmation of its time. Some are never applied at that time.
TEST_F(RetentionTest, NoEarlierFileShortensTheRetentionOfALaterChange) {
  std::minstd_rand engine(kShortRetention.count());
  const auto draw_retention = [&] { return engine() % 6 == 0 ? Retention() : (1 + (engine() % 9)) * kShortRetention; };
  const auto read_retention = [this] {
    return compute_cluster_retention(decode_retention_settings(run_operations({RangeOperation{kRetentionKey}})),
                                     cluster);
  };
  start_cluster();
  for (int site_index = 0; site_index < 10; ++site_index) {
    stop_and_delete_settings();
    restart_coordinators(cluster.initial_retention.emplace(draw_retention()), "");
    std::vector<std::pair<Retention, std::string>> files{{cluster.retention, ""}};
    for (int change_index = 0; change_index < 3; ++change_index) {
      files.emplace_back(draw_retention(), engine() % 2 == 0 ? "" : read_confirmation());
      const Retention expected = draw_retention();
      if (expected == read_retention()) {
        continue;
      }
      const auto [earlier_retention, earlier_confirmation] = files[engine() % files.size()];
      restart_coordinators(expected, files.emplace_back(expected, read_confirmation()).second);
      ASSERT_EQ(read_retention(), expected);
      restart_coordinators(earlier_retention, earlier_confirmation);
      ASSERT_EQ(read_retention(), select_longer_retention(expected, earlier_retention));
    }
  }
}

TEST_F(RetentionTest, LengtheningCancelsAConfirmationThatOneCoordinatorHasUsed) {
  cluster.retention = 1000 * kShortRetention;
  start_cluster();
  run_snapshot();
  const std::string confirmation = read_confirmation();
  restart_coordinator(0, kShortRetention, confirmation);
  restart_coordinator(0, std::nullopt, confirmation);
  restart_coordinators(kShortRetention, confirmation);
  EXPECT_FALSE(run_snapshots());
}

TEST_F(RetentionTest, UpgradeKeepsAHistoryThatIsLongerThanTheSetting) {
  start_cluster();
  EXPECT_FALSE(run_snapshots());
  stop_and_delete_settings();
  restart_coordinators(kShortRetention, "");
  EXPECT_FALSE(run_snapshots());
  restart_coordinators(kShortRetention, read_confirmation());
  EXPECT_TRUE(run_snapshots());
}

TEST_F(RetentionTest, UpgradeKeepsAnUnchangedSetting) {
  cluster.retention = kShortRetention;
  start_cluster();
  EXPECT_TRUE(run_snapshots());
  stop_and_delete_settings();
  restart_coordinators(kShortRetention, "");
  EXPECT_TRUE(run_snapshots());
}

class UnlistedGapTest : public RetentionTest {
 protected:
  // Leaves more gaps than a record lists, and a head in the format of 0.2.0.
  void SetUp() override {
    coordinator_options.archive_record_count = 4;
    start_cluster();
    for (int index = 0; index < 12; ++index) {
      simulation.run_for(3 * kDefaultPeriod);
      publish_snapshot();
      publish_snapshot();
    }
    stop_and_delete_settings();
    const CommitEntry head = read_commit_log().back();
    CommitRecord skip;
    skip.set_snapshot_id(head.record.snapshot_id() + kDefaultPeriod.count());
    skip.set_first_snapshot_id(skip.snapshot_id());
    skip.set_skip_reason("no frames");
    skip.set_previous_digest(head.digest);
    *skip.mutable_last_publication() = head.record.last_publication();
    write_key(kCommitLog.get_record_key(skip.snapshot_id()), encode_record(skip));
    write_key(kCommitLog.get_head_key(), encode_record(skip));
    simulation.run_for(2 * kDefaultPeriod);
    ASSERT_GT(count_keys("gridse/commit/archive/"), 0);
  }

  void write_key(const std::string& key, const std::string& value) {
    run_operations({PutOperation{key, value}, RangeOperation{key}});
  }

  // The archive precedes all others.
  void add_lost_archive() {
    ArchiveRecord archive;
    archive.set_last_position(1);
    *archive.mutable_archive() = make_blob("lost", 0, cluster.get_node_names(NodeRole::kStore)).reference();
    write_key(kCommitLog.get_archive_key(1), encode_record(archive));
  }

  void restart_with_retention(int estimate_count) {
    for (const int index : {0, 1}) {
      restart_coordinator(index, (estimate_count - 1) * kDefaultPeriod);
    }
    simulation.run_for(3 * kDefaultPeriod);
  }

  // Returns the number of retained estimates.
  std::ptrdiff_t publish_snapshot() {
    const CommitRecord record = run_snapshot().record;
    EXPECT_EQ(record.skip_reason(), "");
    EXPECT_LE(record.publication_gaps_size(), 8);
    published_ids_.push_back(record.snapshot_id());
    return published_ids_.end() - std::ranges::lower_bound(published_ids_, record.first_retained_snapshot_id());
  }

  std::vector<SnapshotId> published_ids_;
};

TEST_F(UnlistedGapTest, HistoryGrowsToTheRetentionAndNoFurther) {
  restart_with_retention(30);
  for (int count = 25; count <= 30; ++count) {
    ASSERT_EQ(publish_snapshot(), count);
  }
  restart_with_retention(30);
  for (int index = 0; index < 30; ++index) {
    // A merged gap delays the expiry of the estimates between its parts.
    ASSERT_THAT(publish_snapshot(), testing::AllOf(testing::Ge(30), testing::Le(33)));
  }
  EXPECT_EQ(publish_snapshot(), 30);
}

TEST_F(UnlistedGapTest, RetentionThatIsSetLaterExcludesTheGapsOfBothReleases) {
  restart_coordinators(std::nullopt, "");
  publish_snapshot();
  restart_with_retention(5);
  EXPECT_EQ(publish_snapshot(), 5);
}

TEST_F(UnlistedGapTest, FailedReadsExpireNothingWithinTheRetention) {
  add_lost_archive();
  restart_with_retention(30);
  simulation.run_for(100 * kDefaultPeriod);
  EXPECT_EQ(publish_snapshot(), 25);
}

TEST_F(UnlistedGapTest, LostArchiveDoesNotPreventExpiry) {
  add_lost_archive();
  restart_with_retention(2);
  simulation.run_for(50 * kDefaultPeriod);
  EXPECT_EQ(publish_snapshot(), 25);
  EXPECT_EQ(publish_snapshot(), 2);
}

}  // namespace
}  // namespace gridse::protocol
