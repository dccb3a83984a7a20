#include "storage/blob_disk.h"

#include <SQLiteCpp/SQLiteCpp.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>
#include <random>
#include <thread>

#include "blob_store/blob_client.h"
#include "blob_store/blob_reader.h"
#include "blob_store/store_role.h"
#include "common/file_io.h"
#include "common/input_error.h"
#include "support/memory_blob_disk.h"
#include "support/simulation.h"
#include "support/temporary_directory.h"

namespace gridse::storage {
namespace {

namespace fs = std::filesystem;
using protocol::Blob;
using protocol::BlobDisk;
using protocol::BlobReference;

constexpr std::int64_t kSnapshotId = 1'800'000'000'000;
constexpr std::int64_t kHourMs = 3'600'000;

std::vector<Blob> make_blobs(std::int64_t snapshot_id, int count, std::size_t padding_bytes = 3000) {
  std::vector<Blob> blobs(count);
  for (int index = 0; index < count; ++index) {
    blobs[index] =
        protocol::make_blob(std::to_string(index) + std::string(padding_bytes, 'x'), snapshot_id, {"a", "b"});
  }
  return blobs;
}

void write_blobs(BlobDisk& disk, const std::vector<Blob>& blobs) {
  std::vector<const Blob*> pointers;
  std::ranges::transform(blobs, std::back_inserter(pointers), [](const Blob& blob) { return &blob; });
  disk.write_blobs(pointers);
}

class BlobDiskTest : public testing::Test {
 protected:
  void reopen_disk() {
    disk_.reset();
    disk_ = open_blob_disk(directory_.get_path());
  }

  bool has_blobs(const std::vector<Blob>& blobs) {
    return std::ranges::all_of(blobs, [this](const Blob& blob) {
      return disk_->contains_blob(blob.reference()) && disk_->read_blob(blob.reference()) == blob.content();
    });
  }

  void run_maintenance_until_summarized() {
    for (int run_count = 0; !disk_->find_cached_summary(kSnapshotId); ++run_count) {
      ASSERT_LT(run_count, 100);
      disk_->run_maintenance();
    }
  }

  // Runs this disk as store a, next to a store b that has `blobs`.
  void run_repair(const std::vector<Blob>& blobs) {
    const auto peer_disk = std::make_shared<protocol::MemoryBlobDisk>();
    write_blobs(*peer_disk, blobs);
    protocol::Simulation simulation;
    for (const std::string name : {"a", "b"}) {
      protocol::SimulatedNode& node = simulation.start_node(name);
      node.add_role(protocol::make_store_role(node, name, {"a", "b"}, name == "a" ? disk_ : peer_disk));
      node.get_membership().update_record(
          {.nodes = {{"a", protocol::NodeRole::kStore, "a"}, {"b", protocol::NodeRole::kStore, "b"}}}, {});
    }
    simulation.run_for(std::chrono::seconds(30));
  }

  TemporaryDirectory directory_;
  fs::path segment_path_ = directory_.get_path() / "blobs-v3/1800000000000.blobs";
  fs::path index_path_ = segment_path_.string() + "-index";
  std::shared_ptr<BlobDisk> disk_ = open_blob_disk(directory_.get_path());
};

TEST_F(BlobDiskTest, ReadsAfterReopening) {
  const std::vector blobs{protocol::make_blob("", kSnapshotId, {"a"}),
                          protocol::make_blob(std::string(5'000'000, '\0'), kSnapshotId, {"a"})};
  EXPECT_EQ(disk_->read_blob(blobs[0].reference()), std::nullopt);
  write_blobs(*disk_, blobs);
  reopen_disk();
  EXPECT_TRUE(has_blobs(blobs));
}

TEST_F(BlobDiskTest, CompactionKeepsOnlyTheNamedBlobs) {
  const std::vector blobs = make_blobs(kSnapshotId, 10);
  write_blobs(*disk_, blobs);
  disk_.reset();
  write_file_atomically(segment_path_.parent_path() / "expired", read_file(segment_path_));  // Left by a crash.
  open_blob_disk(directory_.get_path())->compact_segment(kSnapshotId, {blobs[3], blobs[7]});
  EXPECT_LT(fs::file_size(segment_path_), 3 * blobs[0].content().size());
  EXPECT_FALSE(fs::exists(segment_path_.parent_path() / "expired"));
  reopen_disk();
  EXPECT_TRUE(has_blobs({blobs[3], blobs[7]}));
  EXPECT_EQ(disk_->list_blobs(std::nullopt, blobs.size()).size(), 2);
}

TEST_F(BlobDiskTest, FailedCompactionKeepsEveryBlob) {
  const std::vector blobs = make_blobs(kSnapshotId, 10);
  const std::shared_ptr disk = open_blob_disk(directory_.get_path());
  disk_ = disk;
  write_blobs(*disk, blobs);
  rlimit original_limit{};
  getrlimit(RLIMIT_FSIZE, &original_limit);
  const rlimit limit{.rlim_cur = 4000, .rlim_max = original_limit.rlim_max};
  const auto original_handler = std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &limit);
  EXPECT_THROW(disk->compact_segment(kSnapshotId, {blobs[3], blobs[7]}), std::system_error);
  setrlimit(RLIMIT_FSIZE, &original_limit);
  std::ignore = std::signal(SIGXFSZ, original_handler);
  EXPECT_FALSE(fs::exists(segment_path_.parent_path() / "expired"));
  EXPECT_TRUE(has_blobs(blobs));
}

TEST_F(BlobDiskTest, DeletesOnlyCorruptBlobs) {
  auto blobs = make_blobs(kSnapshotId, 2);
  blobs[0].set_content("corrupt");
  write_blobs(*disk_, blobs);
  disk_->delete_blob_if_corrupt(blobs[0].reference());
  disk_->delete_blob_if_corrupt(blobs[1].reference());
  EXPECT_EQ(disk_->read_blob(blobs[0].reference()), std::nullopt);
  EXPECT_TRUE(has_blobs({blobs[1]}));
}

TEST_F(BlobDiskTest, TornWriteWithOtherStoresDoesNotHideAnAcknowledgedWrite) {
  std::int64_t snapshot_id = kSnapshotId;
  // The torn row sorts before or after the acknowledged one.
  for (const std::string torn_store : {"0", "c"}) {
    const auto blobs = make_blobs(++snapshot_id, 1);
    Blob torn_blob = blobs[0];
    torn_blob.mutable_reference()->set_stores(1, torn_store);
    torn_blob.mutable_content()->resize(10);
    write_blobs(*disk_, {torn_blob});
    write_blobs(*disk_, blobs);
    EXPECT_TRUE(has_blobs(blobs));
    disk_->run_maintenance();
    disk_->delete_blob_if_corrupt(torn_blob.reference());
    EXPECT_TRUE(has_blobs(blobs));
  }
}

TEST_F(BlobDiskTest, RepeatedWriteReplacesCorruptContent) {
  const auto blobs = make_blobs(kSnapshotId, 1);
  auto corrupt_blobs = blobs;
  corrupt_blobs[0].set_content("corrupt");
  write_blobs(*disk_, corrupt_blobs);
  write_blobs(*disk_, blobs);
  EXPECT_TRUE(has_blobs(blobs));
  EXPECT_EQ(disk_->list_blobs(std::nullopt, 10).size(), 1);
}

TEST_F(BlobDiskTest, RepeatedWriteAppendsNothing) {
  write_blobs(*disk_, make_blobs(kSnapshotId, 3));
  const auto file_size = fs::file_size(segment_path_);
  write_blobs(*disk_, make_blobs(kSnapshotId, 3));
  EXPECT_EQ(fs::file_size(segment_path_), file_size);
}

TEST_F(BlobDiskTest, RecoversWritesThatTheIndexLostInAPowerLoss) {
  const auto blobs = make_blobs(kSnapshotId, 4, 10'000);
  write_blobs(*disk_, {blobs[0]});
  disk_.reset();
  const std::string old_index = read_file(index_path_);
  reopen_disk();
  write_blobs(*disk_, {blobs[1]});
  const auto acknowledged_size = fs::file_size(segment_path_);
  write_blobs(*disk_, {blobs[2]});
  const std::string log = read_file(segment_path_);
  const auto restore_old_index = [&] {
    disk_.reset();
    write_file_atomically(index_path_, old_index);
    reopen_disk();
  };
  for (const std::size_t torn_bytes : {0, 2, 10, 30, 5000}) {
    write_file_atomically(segment_path_, log.substr(0, acknowledged_size + torn_bytes));
    restore_old_index();
    EXPECT_TRUE(has_blobs({blobs[0], blobs[1]}));
    EXPECT_FALSE(disk_->contains_blob(blobs[2].reference()));
    write_blobs(*disk_, {blobs[3], blobs[2]});
    restore_old_index();
    EXPECT_TRUE(has_blobs(blobs)) << torn_bytes;
    EXPECT_EQ(disk_->run_maintenance().lost_file_count, 0);
  }
}

TEST_F(BlobDiskTest, RebuildsADeletedIndex) {
  write_blobs(*disk_, make_blobs(kSnapshotId, 20));
  disk_.reset();
  fs::remove(index_path_);
  reopen_disk();
  EXPECT_TRUE(has_blobs(make_blobs(kSnapshotId, 20)));
}

TEST_F(BlobDiskTest, ReportsATruncatedLogAsLost) {
  write_blobs(*disk_, make_blobs(kSnapshotId, 20));
  fs::resize_file(segment_path_, 1000);
  EXPECT_ANY_THROW(disk_->run_maintenance());
  EXPECT_EQ(disk_->run_maintenance().lost_file_count, 1);
  EXPECT_TRUE(disk_->list_blobs(std::nullopt, 10).empty());
}

TEST_F(BlobDiskTest, ListsPermanentBlobsFirstAndThenFromNewestToOldest) {
  std::vector<std::int64_t> expected_ids(5, 0);
  write_blobs(*disk_, make_blobs(0, 5));
  for (std::int64_t snapshot_id = kSnapshotId + 2 * kHourMs; snapshot_id > kSnapshotId; snapshot_id -= kHourMs / 12) {
    write_blobs(*disk_, make_blobs(snapshot_id, 5));
    expected_ids.insert(expected_ids.end(), 5, snapshot_id);
  }
  reopen_disk();
  std::vector<std::int64_t> listed_ids;
  for (auto page = disk_->list_blobs(std::nullopt, 7); !page.empty(); page = disk_->list_blobs(page.back(), 7)) {
    std::ranges::transform(page, std::back_inserter(listed_ids), &BlobReference::snapshot_id);
    EXPECT_TRUE(disk_->contains_blob(page.front()));
  }
  EXPECT_EQ(listed_ids, expected_ids);
}

TEST_F(BlobDiskTest, DeletesOnlySegmentsThatHaveExpiredEntirely) {
  const std::int64_t first_retained_id = kSnapshotId + kHourMs + 2000;
  for (const std::int64_t snapshot_id : {protocol::kPermanentSnapshotId, kSnapshotId, first_retained_id}) {
    write_blobs(*disk_, make_blobs(snapshot_id, 3));
  }
  disk_->delete_snapshots_before(first_retained_id);
  EXPECT_FALSE(fs::exists(segment_path_));
  EXPECT_EQ(disk_->list_blobs(std::nullopt, 10).size(), 6);
  EXPECT_TRUE(has_blobs(make_blobs(protocol::kPermanentSnapshotId, 3)));
  EXPECT_TRUE(has_blobs(make_blobs(first_retained_id, 3)));
  EXPECT_EQ(disk_->run_maintenance().lost_file_count, 0);
}

TEST_F(BlobDiskTest, SummaryIsCachedAcrossRestartsUntilTheSegmentChanges) {
  auto blobs = make_blobs(kSnapshotId, 3);
  blobs[0].set_content("corrupt");
  write_blobs(*disk_, {blobs[0], blobs[1]});
  const std::vector<std::pair<std::string, std::function<void()>>> changes{
      {"write", [&] { write_blobs(*disk_, {blobs[2]}); }},
      {"deletion", [&] { disk_->delete_blob_if_corrupt(blobs[0].reference()); }},
      {"deleted index", [&] { fs::remove(index_path_); }},
      {"truncated summaries", [&] { fs::resize_file(segment_path_.parent_path() / "summaries", 50); }}};
  for (const auto& [name, apply_change] : changes) {
    SCOPED_TRACE(name);
    run_maintenance_until_summarized();
    reopen_disk();
    const std::string cached_summary = disk_->find_cached_summary(kSnapshotId).value().SerializeAsString();
    EXPECT_EQ(cached_summary, merge_buckets(disk_->summarize_segment(kSnapshotId)).SerializeAsString());
    reopen_disk();
    apply_change();
    reopen_disk();
    EXPECT_FALSE(disk_->find_cached_summary(kSnapshotId));
  }
}

TEST_F(BlobDiskTest, DeletionInvalidatesTheSummaryBeforeAnyCheckpoint) {
  auto blobs = make_blobs(kSnapshotId, 2);
  blobs[0].set_content("corrupt");
  write_blobs(*disk_, blobs);
  run_maintenance_until_summarized();
  disk_->delete_blob_if_corrupt(blobs[0].reference());
  EXPECT_FALSE(disk_->find_cached_summary(kSnapshotId));
}

TEST_F(BlobDiskTest, RepairRestoresASegmentThatWasTruncatedWhileTheStoreWasStopped) {
  const auto blobs = make_blobs(kSnapshotId, 20);
  write_blobs(*disk_, blobs);
  run_maintenance_until_summarized();
  disk_.reset();
  fs::resize_file(segment_path_, 1000);
  reopen_disk();
  EXPECT_FALSE(disk_->find_cached_summary(kSnapshotId));
  run_repair(blobs);
  EXPECT_TRUE(has_blobs(blobs));
}

TEST_F(BlobDiskTest, ScrubFindsAnIndexEntryThatDisappearedWithoutAChangeOfFileVersion) {
  const auto blobs = make_blobs(kSnapshotId, 20);
  write_blobs(*disk_, blobs);
  run_maintenance_until_summarized();
  disk_.reset();
  const auto modification_time = fs::last_write_time(index_path_);
  SQLite::Database(index_path_.string(), SQLite::OPEN_READWRITE).exec("DELETE FROM blobs WHERE content_offset < 1000");
  fs::last_write_time(index_path_, modification_time);
  reopen_disk();
  ASSERT_TRUE(disk_->find_cached_summary(kSnapshotId));
  ASSERT_FALSE(has_blobs(blobs));
  run_repair(blobs);
  EXPECT_TRUE(has_blobs(blobs));
}

TEST_F(BlobDiskTest, CountsALogThatWasDeletedWhileStoppedOnce) {
  write_blobs(*disk_, make_blobs(protocol::kPermanentSnapshotId, 3));
  disk_.reset();
  ASSERT_TRUE(fs::remove(directory_.get_path() / "blobs-v3/0.blobs"));
  for (const int expected_count : {1, 0}) {
    reopen_disk();
    EXPECT_EQ(disk_->run_maintenance().lost_file_count, expected_count);
  }
}

class IntegrityTest : public BlobDiskTest {
 protected:
  IntegrityTest() {
    write_blobs(*disk_, blobs_);
    write_blobs(*disk_, make_blobs(kSnapshotId + kHourMs, 10));
    disk_->run_maintenance();
  }

  // Keeps the size and the modification time, as a restore of a file does.
  void corrupt_first_blob() const {
    const fs::file_time_type modification_time = fs::last_write_time(segment_path_);
    std::string bytes = read_file(segment_path_);
    bytes[bytes.find(blobs_[0].content()) + 10] = '!';
    write_file_atomically(segment_path_, bytes);
    fs::last_write_time(segment_path_, modification_time);
  }

  std::vector<Blob> blobs_ = make_blobs(kSnapshotId, 10);
};

TEST_F(IntegrityTest, RestartNeedsNoCheckOfTheStoresOwnWrites) {
  for (int index = 0; index < 3; ++index) {
    write_blobs(*disk_, make_blobs(kSnapshotId + index, 20));
    reopen_disk();
    EXPECT_EQ(disk_->get_integrity_status().unchecked_segment_count, 0);
    EXPECT_TRUE(has_blobs(blobs_));
    disk_->run_maintenance();
  }
}

TEST_F(IntegrityTest, SegmentThatChangedWhileTheStoreWasStoppedIsCheckedAndRepaired) {
  disk_.reset();
  corrupt_first_blob();
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    reopen_disk();
    EXPECT_EQ(disk_->get_integrity_status().unchecked_segment_count, 1);
    disk_->run_maintenance();
  }
  run_repair(blobs_);
  EXPECT_TRUE(has_blobs(blobs_));
  reopen_disk();
  EXPECT_THAT(disk_->get_integrity_status(), testing::FieldsAre(0, 0));
}

TEST_F(IntegrityTest, BlobWithoutAnIntactCopyStaysMissingUntilItIsWrittenOrExpires) {
  disk_.reset();
  corrupt_first_blob();
  reopen_disk();
  disk_->delete_blob_if_corrupt(blobs_[0].reference());
  disk_->run_maintenance();
  reopen_disk();
  EXPECT_THAT(disk_->get_integrity_status(), testing::FieldsAre(2, 1));
  disk_->delete_snapshots_before(kSnapshotId + 1);
  EXPECT_EQ(disk_->get_integrity_status().missing_blob_count, 0);
}

TEST_F(IntegrityTest, CorruptBlobThatNoOtherStoreEverHadIsNoLoss) {
  disk_.reset();
  corrupt_first_blob();
  reopen_disk();
  disk_->delete_blob_if_corrupt(blobs_[0].reference());
  ASSERT_EQ(disk_->get_integrity_status().missing_blob_count, 1);
  run_repair({blobs_.begin() + 1, blobs_.end()});
  EXPECT_THAT(disk_->get_integrity_status(), testing::FieldsAre(0, 0));
}

// No file changes, so only a read can show it.
TEST_F(IntegrityTest, ScrubReportsCorruptionBeneathTheFileSystem) {
  Blob blob = make_blobs(kSnapshotId + 1, 1).front();
  blob.set_content("what the device returns instead");
  write_blobs(*disk_, {blob});
  reopen_disk();
  protocol::Simulation simulation;
  protocol::BlobReader reader(simulation.start_node("a"), protocol::kDefaultPeriod, *disk_, [](const auto&) {});
  reader.start_scrubbing();
  ASSERT_TRUE(simulation.run_until([&] { return reader.get_completed_scrub_count() == 1; }, std::chrono::minutes(1)));
  EXPECT_EQ(disk_->get_integrity_status().missing_blob_count, 1);
  EXPECT_FALSE(disk_->read_blob(blob.reference()));
}

TEST_F(IntegrityTest, ScrubResumesAfterARestart) {
  const std::vector<BlobReference> references = disk_->list_blobs(std::nullopt, 20);
  disk_->set_scrub_position(references.back());
  reopen_disk();
  ASSERT_TRUE(disk_->get_scrub_position());
  protocol::Simulation simulation;
  protocol::BlobReader reader(simulation.start_node("a"), protocol::kDefaultPeriod, *disk_, [](const auto&) {});
  // A pass that started anew would find this copy.
  Blob corrupt_blob = blobs_[0];
  corrupt_blob.mutable_reference()->set_snapshot_id(kSnapshotId + (2 * kHourMs));
  corrupt_blob.set_content("corrupt");
  write_blobs(*disk_, {corrupt_blob});
  reader.start_scrubbing();
  ASSERT_TRUE(simulation.run_until([&] { return reader.get_completed_scrub_count() == 1; }, std::chrono::minutes(1)));
  EXPECT_EQ(reader.get_corrupt_blob_count(), 0);
  // The blobs before the stored position do not wait for the pause between two passes.
  ASSERT_TRUE(simulation.run_until([&] { return reader.get_corrupt_blob_count() == 1; }, std::chrono::minutes(1)));
}

TEST_F(BlobDiskTest, RefusesANewerFormat) {
  fs::create_directory(directory_.get_path() / "blobs-v4");
  EXPECT_THROW(reopen_disk(), InputError);
}

TEST_F(BlobDiskTest, WriteThatExceedsTheSpaceLosesNothing) {
  const auto earlier_blobs = make_blobs(kSnapshotId, 20);
  const auto large_blobs = make_blobs(kSnapshotId, 20, 200'000);
  write_blobs(*disk_, earlier_blobs);

  rlimit original_limit{};
  ::getrlimit(RLIMIT_FSIZE, &original_limit);
  const rlimit limit{.rlim_cur = 1'000'000, .rlim_max = original_limit.rlim_max};
  const auto original_handler = std::signal(SIGXFSZ, SIG_IGN);
  ::setrlimit(RLIMIT_FSIZE, &limit);
  EXPECT_ANY_THROW(write_blobs(*disk_, large_blobs));
  EXPECT_TRUE(has_blobs(earlier_blobs));
  ::setrlimit(RLIMIT_FSIZE, &original_limit);
  std::ignore = std::signal(SIGXFSZ, original_handler);

  write_blobs(*disk_, large_blobs);
  reopen_disk();
  EXPECT_TRUE(has_blobs(earlier_blobs));
  EXPECT_TRUE(has_blobs(large_blobs));
}

TEST_F(BlobDiskTest, DoesNotAcknowledgeAWriteToADeletedFile) {
  const auto blobs = make_blobs(kSnapshotId, 3);
  write_blobs(*disk_, {blobs[0]});
  fs::remove_all(directory_.get_path());
  EXPECT_ANY_THROW(write_blobs(*disk_, blobs));
  EXPECT_EQ(disk_->run_maintenance().lost_file_count, 1);
  write_blobs(*disk_, blobs);
  reopen_disk();
  EXPECT_TRUE(has_blobs(blobs));
}

TEST_F(BlobDiskTest, ServesConcurrentThreadsAcrossMoreSegmentsThanConnections) {
  std::vector<std::jthread> threads(4);
  for (int thread_index = 0; thread_index < 4; ++thread_index) {
    threads[thread_index] = std::jthread([this, thread_index] {
      for (int step = 0; step < 40; ++step) {
        const auto blobs = make_blobs(kSnapshotId + step % 12 * kHourMs + step * 4 + thread_index, 5);
        write_blobs(*disk_, blobs);
        EXPECT_TRUE(has_blobs(blobs));
        disk_->summarize_segment(protocol::get_segment_id(blobs[0].reference().snapshot_id()));
        EXPECT_EQ(disk_->run_maintenance().lost_file_count, 0);
      }
    });
  }
}

TEST_F(BlobDiskTest, RepairRestoresARandomlyCorruptedFile) {
  const auto blobs = make_blobs(kSnapshotId, 400, 300);
  write_blobs(*disk_, {blobs.begin(), blobs.begin() + 200});
  disk_->run_maintenance();
  write_blobs(*disk_, {blobs.begin() + 200, blobs.end()});
  disk_.reset();
  const std::map<fs::path, std::string> intact_files{{segment_path_, read_file(segment_path_)},
                                                     {index_path_, read_file(index_path_)}};
  for (unsigned seed = 0; seed < 120; ++seed) {
    for (const auto& [path, content] : intact_files) {
      write_file_atomically(path, content);
    }
    std::mt19937 random_generator(seed);
    const fs::path& corrupt_path = seed < 60 ? segment_path_ : index_path_;
    std::string bytes = intact_files.at(corrupt_path);
    for (unsigned count = 0; count < 1U << seed % 10; ++count) {
      bytes[random_generator() % bytes.size()] = static_cast<char>(random_generator());
    }
    write_file_atomically(corrupt_path, seed % 60 == 0 ? bytes.substr(0, bytes.size() / 2) : bytes);
    reopen_disk();
    run_repair(blobs);
    EXPECT_TRUE(has_blobs(blobs)) << "seed " << seed;
    disk_.reset();
  }
}

}  // namespace
}  // namespace gridse::storage
