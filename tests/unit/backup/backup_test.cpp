#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "backup/backup_directory.h"
#include "cluster/log_keys.h"
#include "common/file_io.h"
#include "records/accepted_loss.h"
#include "records/aggregate_keys.h"
#include "records/aggregates.pb.h"
#include "records/point_map_keys.h"
#include "support/memory_blob_disk.h"
#include "support/simulation.h"
#include "support/temporary_directory.h"

namespace gridse::backup {
namespace {

namespace fs = std::filesystem;
using protocol::encode_record;
using protocol::kCommitLog;
using protocol::kTopologyLog;
using protocol::SnapshotId;

constexpr SnapshotId kHourMs = 3'600'000;
constexpr int kFeederCount = 100;
constexpr int kBlobsPerSnapshot = 2 * kFeederCount + 2;

void add_entry(Checkpoint& checkpoint, const std::string& key, const std::string& value) {
  Checkpoint::Entry& entry = *checkpoint.add_entries();
  entry.set_key(key);
  entry.set_value(value);
}

// Has one snapshot per hour, each in an archive of an archive.
class FakeSource final : public BackupSource {
 public:
  void publish_snapshots(int count) {
    for (int index = 0; index < count; ++index) {
      const SnapshotId snapshot_id = head_.snapshot_id() + kHourMs;
      protocol::AreaManifest area;
      for (int feeder_index = 0; feeder_index < kFeederCount; ++feeder_index) {
        protocol::FeederInputs inputs;
        inputs.set_plan_digest(std::to_string(feeder_index));
        protocol::Shard shard;
        *shard.mutable_inputs() = store_blob(encode_record(inputs), snapshot_id);
        *area.add_feeders()->mutable_shard() = store_blob(encode_record(shard), snapshot_id);
      }
      protocol::Manifest manifest;
      *manifest.add_areas()->mutable_manifest() = store_blob(encode_record(area), snapshot_id);
      head_.set_snapshot_id(snapshot_id);
      *head_.mutable_last_publication()->mutable_manifest() = store_blob(encode_record(manifest), snapshot_id);
      add_entry(archives_, kCommitLog.get_archive_key(snapshot_id),
                archive_record("ArchiveRecord", archive_record("CommitRecord", encode_record(head_))));
    }
  }

  // Returns the block's only bucket.
  BlobReference add_aggregate_block(std::int64_t first_ms, std::int64_t last_ms) {
    constexpr SnapshotId kExpiryId = 1000 * kHourMs;
    protocol::AggregateIndex index;
    *index.add_buckets()->mutable_rows() = store_blob("rows", kExpiryId);
    protocol::AggregateState state;
    protocol::AggregateBlock& block = *state.mutable_merged()->add_blocks();
    block.set_first_start_ms(first_ms);
    block.set_last_start_ms(last_ms);
    *block.mutable_index() = store_blob(encode_record(index), kExpiryId);
    add_entry(archives_, protocol::format_aggregate_key(protocol::kAggregateStatePrefix, 0), encode_record(state));
    return index.buckets(0).rows();
  }

  void accept_loss(SnapshotId first_id, SnapshotId last_id) {
    add_entry(archives_, fmt::format("{}{}-{}", protocol::kAcceptedLossKeyPrefix, first_id, last_id), "");
  }

  // Returns a function that reverts the log to its present state, as a restore does.
  std::function<void()> save_log() {
    return [this, head = head_, archives = archives_] {
      head_ = head;
      archives_ = archives;
    };
  }

  void expire_snapshots_before(SnapshotId snapshot_id) {
    head_.set_first_retained_snapshot_id(snapshot_id);
    disk.delete_snapshots_before(snapshot_id);
  }

  Checkpoint read_checkpoint(const std::optional<protocol::CommitEntry>& /*base*/) override {
    Checkpoint checkpoint = archives_;
    checkpoint.set_format_version(checkpoint_format_version);
    protocol::TopologyRecord topology;
    protocol::Model model;
    model.set_network_digest(compute_digest(""));
    *topology.mutable_model() = store_blob(encode_record(model), 0);
    add_entry(checkpoint, kCommitLog.get_head_key(), encode_record(head_));
    add_entry(checkpoint, kTopologyLog.get_head_key(), encode_record(topology));
    return checkpoint;
  }

  std::vector<Blob> read_blobs(const std::vector<BlobReference>& references) override {
    before_read(read_count++);
    std::vector<Blob> blobs;
    for (const BlobReference& reference : references) {
      if (const auto content = disk.read_blob(reference); content && !is_unavailable(reference)) {
        blobs.push_back(protocol::make_blob(*content, reference.snapshot_id(), {"a"}));
      }
    }
    return blobs;
  }

  protocol::MemoryBlobDisk disk;
  std::uint32_t checkpoint_format_version = protocol::kFormatVersionOf<Checkpoint>;
  std::function<void(int read_index)> before_read = [](int) {};
  std::function<bool(const BlobReference&)> is_unavailable = [](const BlobReference&) { return false; };
  int read_count = 0;

 private:
  BlobReference store_blob(std::string content, SnapshotId snapshot_id) {
    const Blob blob = protocol::make_blob(std::move(content), snapshot_id, {"a"});
    disk.write_blobs({&blob});
    return blob.reference();
  }

  std::string archive_record(const char* type, const std::string& record) {
    protocol::LogArchive archive;
    archive.set_record_type(type);
    archive.add_records(record);
    protocol::ArchiveRecord result;
    *result.mutable_archive() = store_blob(encode_record(archive), 0);
    return encode_record(result);
  }

  protocol::CommitRecord head_;
  Checkpoint archives_;
};

class BackupTest : public testing::Test {
 protected:
  BackupTest() { source_.publish_snapshots(3); }

  std::uint64_t update_backup(bool should_verify = false) {
    source_.read_count = 0;
    return BackupDirectory(directory_.get_path()).update_backup(source_, should_verify).blob_count;
  }

  std::uint64_t verify_backup() { return BackupDirectory(directory_.get_path()).verify_backup().blob_count; }

  [[nodiscard]] std::map<fs::path, std::pair<std::string, fs::file_time_type>> read_files() const {
    std::map<fs::path, std::pair<std::string, fs::file_time_type>> files;
    for (const auto& entry : fs::recursive_directory_iterator(directory_.get_path())) {
      files[entry] = {entry.is_directory() ? "" : compute_digest(read_file(entry)), entry.last_write_time()};
    }
    return files;
  }

  void change_files(std::string_view extension, const std::function<void(std::string&)>& change_content) {
    for (const auto& [path, state] : read_files()) {
      if (path.extension() == extension) {
        std::string content = read_file(path);
        change_content(content);
        write_file_atomically(path, content);
      }
    }
  }

  std::uint64_t count_missing_blobs() {
    return BackupDirectory(directory_.get_path()).read_all_blobs([](const auto&) {}).missing_blobs.blob_count;
  }

  SnapshotId get_last_snapshot_id() {
    return get_commit_head(BackupDirectory(directory_.get_path()).load_checkpoint()).record.snapshot_id();
  }

  TemporaryDirectory directory_;
  FakeSource source_;
};

TEST(TraversalTest, EveryStoredReferenceDeclaresItsContentType) {
  const google::protobuf::FileDescriptor& file = *BlobReference::descriptor()->file();
  for (int type_index = 0; type_index < file.message_type_count(); ++type_index) {
    for (int index = 0; index < file.message_type(type_index)->field_count(); ++index) {
      if (const auto& field = *file.message_type(type_index)->field(index);
          field.message_type() == BlobReference::descriptor()) {
        EXPECT_NO_THROW(get_content_type(field));
      }
    }
  }
}

TEST_F(BackupTest, CopiesOnlyNewBlobs) {
  EXPECT_GT(update_backup(), 3 * kBlobsPerSnapshot);
  EXPECT_EQ(update_backup(), 0);
  source_.publish_snapshots(1);
  EXPECT_EQ(update_backup(), kBlobsPerSnapshot + 2);
  EXPECT_GE(verify_backup(), source_.disk.get_blob_count());
}

TEST_F(BackupTest, InterruptionKeepsThePreviousBackupAndResumes) {
  update_backup();
  for (int failing_index = 0; failing_index < 6; ++failing_index) {
    const std::uint64_t previous_count = verify_backup();
    source_.publish_snapshots(3);
    source_.before_read = [failing_index](int index) {
      if (index == failing_index) {
        throw std::runtime_error("interrupted");
      }
    };
    EXPECT_ANY_THROW(update_backup());
    EXPECT_EQ(verify_backup(), previous_count);
    source_.before_read = [](int) {};
    update_backup();
    EXPECT_GE(verify_backup(), source_.disk.get_blob_count());
  }
}

TEST_F(BackupTest, ConcurrentExpiryMovesToANewerCheckpoint) {
  source_.before_read = [this](int index) { source_.expire_snapshots_before(index < 4 ? 0 : 2 * kHourMs); };
  update_backup();
  EXPECT_GE(verify_backup(), source_.disk.get_blob_count());
  const Checkpoint checkpoint = BackupDirectory(directory_.get_path()).load_checkpoint();
  EXPECT_EQ(get_commit_head(checkpoint).record.first_retained_snapshot_id(), 2 * kHourMs);
}

TEST_F(BackupTest, FailsIfTheSourceLacksARetainedBlob) {
  source_.disk.delete_snapshots_before(2 * kHourMs);
  EXPECT_THROW(update_backup(), MissingBlobError);
  EXPECT_THROW(verify_backup(), MissingBlobError);
}

bool is_first_inputs_blob(const BlobReference& reference) {
  protocol::FeederInputs inputs;
  inputs.set_plan_digest("0");
  return reference.snapshot_id() == kHourMs && reference.digest() == compute_digest(encode_record(inputs));
}

TEST_F(BackupTest, CopiesEverythingBesideAnUnavailableBlobAndThatBlobLater) {
  source_.is_unavailable = is_first_inputs_blob;
  EXPECT_THROW(update_backup(), MissingBlobError);
  source_.publish_snapshots(1);
  EXPECT_THROW(update_backup(), MissingBlobError);
  EXPECT_EQ(get_last_snapshot_id(), 4 * kHourMs);
  EXPECT_EQ(count_missing_blobs(), 1);
  source_.is_unavailable = [](const BlobReference&) { return false; };
  EXPECT_EQ(update_backup(), 1);
  EXPECT_GE(verify_backup(), source_.disk.get_blob_count());
}

TEST_F(BackupTest, AcceptedLossOfAnEstimateFailsNoRunAndItsBlobIsCopiedIfItReturns) {
  source_.is_unavailable = is_first_inputs_blob;
  source_.accept_loss(2 * kHourMs, 3 * kHourMs);
  EXPECT_THROW(update_backup(), MissingBlobError);
  source_.accept_loss(kHourMs, kHourMs);
  EXPECT_EQ(update_backup(), 0);
  EXPECT_EQ(BackupDirectory(directory_.get_path()).verify_backup().accepted_loss_count, 1);
  EXPECT_EQ(count_missing_blobs(), 0);
  source_.is_unavailable = [](const BlobReference&) { return false; };
  EXPECT_EQ(update_backup(), 1);
}

TEST_F(BackupTest, AcceptedLossOfAggregatesMustIncludeTheirBlock) {
  source_.is_unavailable = [bucket = source_.add_aggregate_block(100, 200)](const BlobReference& reference) {
    return reference.digest() == bucket.digest();
  };
  source_.accept_loss(100, 150);
  EXPECT_THROW(update_backup(), MissingBlobError);
  EXPECT_THROW(verify_backup(), MissingBlobError);
  source_.accept_loss(100, 200);
  for (const bool should_verify : {false, true}) {
    EXPECT_EQ(update_backup(should_verify), 0);
    EXPECT_EQ(BackupDirectory(directory_.get_path()).verify_backup().accepted_loss_count, 1);
  }
}

TEST_F(BackupTest, AcceptedLossExcusesNoDamageOfTheBackup) {
  source_.accept_loss(0, 3 * kHourMs);
  update_backup();
  for (const auto& [path, state] : read_files()) {
    if (path.stem() == std::to_string(kHourMs)) fs::remove(path);
  }
  EXPECT_THROW(verify_backup(), MissingBlobError);
}

TEST_F(BackupTest, ExpiryMarkerOfAnInterruptedRunAppliesUntilTheNextCheckpoint) {
  update_backup();
  const fs::path marker = directory_.get_path() / fmt::format("expired-before.{}", 2 * kHourMs);
  write_file_atomically(marker, "");
  EXPECT_EQ(get_first_retained_id(BackupDirectory(directory_.get_path()).load_checkpoint()), 2 * kHourMs);
  source_.expire_snapshots_before(2 * kHourMs);
  update_backup();
  EXPECT_FALSE(fs::exists(marker));
}

TEST_F(BackupTest, RestoreKeepsAcceptedLossesAndThePointMapsModels) {
  protocol::Simulation simulation;
  protocol::SimulatedNode& node = simulation.start_node("gateway");
  source_.accept_loss(kHourMs, kHourMs);
  Checkpoint checkpoint = source_.read_checkpoint({});
  add_entry(checkpoint, std::string(protocol::kPointMapKeyPrefix) + "00", "1");
  restore_checkpoint(node, checkpoint);
  simulation.run_for(std::chrono::seconds(10));
  const auto restored = protocol::read_checkpoint(node);
  simulation.run_for(std::chrono::seconds(10));
  for (const char* prefix : {protocol::kAcceptedLossKeyPrefix, protocol::kPointMapKeyPrefix}) {
    EXPECT_EQ(list_entries(restored.get_value(), prefix).size(), 1);
  }
}

TEST_F(BackupTest, InterruptionDoesNotHideAnUnavailableBlob) {
  for (int failing_index = 0; failing_index < 24; failing_index += 3) {
    fs::remove_all(directory_.get_path());
    fs::create_directory(directory_.get_path());
    source_.is_unavailable = is_first_inputs_blob;
    source_.before_read = [failing_index](int index) {
      if (index == failing_index) {
        throw std::runtime_error("interrupted");
      }
    };
    EXPECT_ANY_THROW(update_backup());
    source_.is_unavailable = [](const BlobReference&) { return false; };
    source_.before_read = [](int) {};
    update_backup();
    EXPECT_GE(verify_backup(), source_.disk.get_blob_count());
  }
}

TEST_F(BackupTest, KeepsThePreviousCheckpointWhileANewArchiveIsUnavailable) {
  update_backup();
  source_.publish_snapshots(1);
  source_.is_unavailable = is_permanent;
  for (int run_count = 0; run_count < 2; ++run_count) {
    EXPECT_THROW(update_backup(), MissingBlobError);
    EXPECT_EQ(get_last_snapshot_id(), 3 * kHourMs);
    EXPECT_NO_THROW(verify_backup());
  }
  source_.is_unavailable = [](const BlobReference&) { return false; };
  update_backup();
  EXPECT_GE(verify_backup(), source_.disk.get_blob_count());
}

TEST_F(BackupTest, ReadsPastCorruptIndexesAndChangesNoFile) {
  update_backup();
  const std::uint64_t expected_count = verify_backup();
  for (const std::size_t offset : {4096, 0}) {
    change_files(".blobs-index", [offset](std::string& content) { content.replace(offset, 4096, 4096, '\0'); });
    const auto expected_files = read_files();
    EXPECT_EQ(verify_backup(), expected_count);
    EXPECT_TRUE(read_files() == expected_files);
  }
  EXPECT_EQ(update_backup(/*should_verify=*/true), 0);
}

TEST_F(BackupTest, ReadsPastACorruptRecordHeader) {
  update_backup();
  change_files(".blobs", [](std::string& content) { ++content.front(); });
  EXPECT_EQ(count_missing_blobs(), 0);
}

class LostIndexTest : public BackupTest {
 protected:
  // The first record of each segment is a blob that a present one reaches.
  void corrupt_headers_and_indexes(std::size_t index_byte_count) {
    update_backup();
    change_files(".blobs", [](std::string& content) { ++content.front(); });
    change_files(".blobs-index", [=](std::string& content) { content.assign(index_byte_count, 'x'); });
  }
};

TEST_F(LostIndexTest, UpdateCopiesTheRecordsThatAreLostWithACorruptIndex) {
  corrupt_headers_and_indexes(4096);
  update_backup();
  EXPECT_EQ(count_missing_blobs(), 0);
}

TEST_F(LostIndexTest, UpdateCopiesTheRecordsThatAreLostWithAnEmptyIndex) {
  corrupt_headers_and_indexes(0);
  update_backup();
  EXPECT_EQ(count_missing_blobs(), 0);
}

TEST_F(LostIndexTest, NextUpdateCopiesLostRecordsAfterAnInterruption) {
  corrupt_headers_and_indexes(4096);
  source_.before_read = [this](int) {
    if (fs::exists(directory_.get_path() / "missing_blobs")) throw std::runtime_error("interrupted");
  };
  EXPECT_THROW(update_backup(), std::runtime_error);
  source_.before_read = [](int) {};
  update_backup();
  EXPECT_EQ(count_missing_blobs(), 0);
}

TEST_F(BackupTest, RepairsTruncatedLogsInOneRun) {
  update_backup();
  change_files(".blobs", [](std::string& content) { content.resize(content.size() / 2); });
  const auto expected_files = read_files();
  EXPECT_THROW(verify_backup(), MissingBlobError);
  EXPECT_TRUE(read_files() == expected_files);
  update_backup(/*should_verify=*/true);
  EXPECT_GE(verify_backup(), source_.disk.get_blob_count());
}

TEST_F(BackupTest, DetectsAndReplacesACorruptNetworkFile) {
  update_backup();
  write_file_atomically(directory_.get_path() / "network.json", "{");
  EXPECT_THAT([this] { verify_backup(); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("network.json")));
  update_backup();
  EXPECT_NO_THROW(verify_backup());
}

TEST_F(BackupTest, DetectsAndReplacesALostSegmentAndACorruptBlob) {
  update_backup();
  std::filesystem::remove(directory_.get_path() / "store/blobs-v3/3600000.blobs");
  EXPECT_THROW(verify_backup(), MissingBlobError);
  EXPECT_EQ(update_backup(), kBlobsPerSnapshot);

  const fs::path path = directory_.get_path() / "store/blobs-v3/7200000.blobs";
  std::string content = read_file(path);
  ++content.back();
  write_file_atomically(path, content);
  EXPECT_THROW(verify_backup(), MissingBlobError);
  EXPECT_EQ(update_backup(/*should_verify=*/true), 1);
  EXPECT_NO_THROW(verify_backup());
}

TEST_F(BackupTest, SurvivesOneCorruptCheckpointAndReplacesBoth) {
  update_backup();
  write_file_atomically(directory_.get_path() / "checkpoint", "corrupt");
  EXPECT_THROW(verify_backup(), InputError);
  EXPECT_EQ(get_last_snapshot_id(), 3 * kHourMs);
  EXPECT_EQ(count_missing_blobs(), 0);
  write_file_atomically(directory_.get_path() / "checkpoint.copy", "corrupt");
  EXPECT_EQ(update_backup(/*should_verify=*/true), 0);
  EXPECT_NO_THROW(verify_backup());
}

TEST_F(BackupTest, RefusesACorruptOrNewerCheckpoint) {
  update_backup();
  Checkpoint checkpoint = source_.read_checkpoint({});
  checkpoint.set_format_version(protocol::kFormatVersionOf<protocol::Checkpoint> + 1);
  const std::string record = checkpoint.SerializeAsString();
  for (const auto& [suffix, expected] : {std::pair{"", "format_version"}, {"x", "digest"}}) {
    write_file_atomically(directory_.get_path() / "checkpoint", compute_digest(record) + record + suffix);
    EXPECT_THAT([this] { update_backup(); }, testing::ThrowsMessage<InputError>(testing::HasSubstr(expected)));
  }
}

// Release 0.4.0 must be able to restore the backup of its own cluster, whichever command has made it.
TEST_F(BackupTest, CheckpointKeepsTheFormatVersionOfItsCluster) {
  for (const std::uint32_t format_version : {1U, protocol::kFormatVersionOf<Checkpoint>}) {
    source_.checkpoint_format_version = format_version;
    update_backup();
    for (const char* name : {"checkpoint", "checkpoint.copy"}) {
      const std::string record = read_file(directory_.get_path() / name).substr(compute_digest("").size());
      EXPECT_EQ(protocol::decode_record<Checkpoint>(record).format_version(), format_version);
    }
  }
}

TEST_F(BackupTest, RestoresACheckpointOnceEvenIfRequestedConcurrently) {
  protocol::Simulation simulation;
  protocol::SimulatedNode& node = simulation.start_node("gateway");
  const auto get_result = [&](const auto& future) {
    simulation.run_for(std::chrono::seconds(10));
    return future.get_value();
  };
  node.run_transaction({.on_success = {protocol::PutOperation{kCommitLog.get_record_key(0), "leftover"}}},
                       [](const auto&) {});
  Checkpoint checkpoint = source_.read_checkpoint({});
  for (int position = 1; position < 500; ++position) {
    add_entry(checkpoint, kTopologyLog.get_record_key(position), "record");
  }
  const auto duplicate = restore_checkpoint(node, checkpoint);
  EXPECT_TRUE(get_result(restore_checkpoint(node, checkpoint)));
  EXPECT_TRUE(get_result(duplicate));
  EXPECT_FALSE(get_result(restore_checkpoint(node, source_.read_checkpoint({}))));
  EXPECT_EQ(encode_record(get_result(protocol::read_checkpoint(node))), encode_record(checkpoint));
  add_entry(checkpoint, protocol::kPlacementKey, "");
  EXPECT_THROW(restore_checkpoint(node, checkpoint), InputError);
}

TEST_F(BackupTest, MissingBlobsOfAnUnsavedCheckpointDoNotAffectTheRestoredCluster) {
  update_backup();
  const std::uint64_t blob_count = verify_backup();
  const auto restore_log = source_.save_log();
  source_.publish_snapshots(2);
  source_.is_unavailable = [](const BlobReference&) { return true; };
  EXPECT_THROW(update_backup(), MissingBlobError);

  restore_log();
  for (const bool should_verify : {false, false, true}) {
    EXPECT_NO_THROW(update_backup(should_verify));
  }
  EXPECT_EQ(verify_backup(), blob_count);

  source_.publish_snapshots(2);
  EXPECT_THROW(update_backup(), MissingBlobError);
  source_.is_unavailable = [](const BlobReference&) { return false; };
  update_backup();
  EXPECT_EQ(count_missing_blobs(), 0);
}

}  // namespace
}  // namespace gridse::backup
