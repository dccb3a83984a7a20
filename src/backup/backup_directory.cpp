#include "backup/backup_directory.h"

#include <set>

#include "common/file_io.h"
#include "protocol/compiled_model.h"
#include "storage/blob_disk.h"

namespace gridse::backup {
namespace {

namespace fs = std::filesystem;

// The SHA-256 digest of a Checkpoint, followed by it.
constexpr const char* kCheckpointFileName = "checkpoint";
constexpr const char* kNetworkFileName = "network.json";
constexpr const char* kBlobDirectoryName = "store";
constexpr std::size_t kDigestBytes = 32;

}  // namespace

void TransferSummary::add_blobs(const std::vector<Blob>& blobs) {
  for (const Blob& blob : blobs) {
    ++blob_count;
    byte_count += blob.content().size();
  }
}

BackupDirectory::BackupDirectory(fs::path directory) : directory_(std::move(directory)) {
  if (!fs::is_empty(directory_) && !fs::exists(directory_ / kBlobDirectoryName)) {
    throw InputError("{} is neither empty nor a backup", directory_.string());
  }
  disk_ = storage::open_blob_disk(directory_ / kBlobDirectoryName);
}

Checkpoint BackupDirectory::load_checkpoint() const {
  const fs::path path = directory_ / kCheckpointFileName;
  const std::string bytes = read_file(path);
  const std::string_view record = std::string_view(bytes).substr(std::min(bytes.size(), kDigestBytes));
  if (!bytes.starts_with(compute_digest(record))) {
    throw InputError("{} does not match its digest", path.string());
  }
  return protocol::decode_record<Checkpoint>(record);
}

TransferSummary BackupDirectory::update_backup(BackupSource& source, bool should_verify) {
  std::optional<protocol::CommitEntry> base;
  if (fs::exists(directory_ / kCheckpointFileName)) {
    base = get_commit_head(load_checkpoint());
  }
  TransferSummary summary;
  Checkpoint checkpoint = source.read_checkpoint(base);
  while (true) {
    try {
      copy_blobs(checkpoint, source, should_verify, summary);
      save_checkpoint(checkpoint);
      return summary;
    } catch (const MissingBlobError& error) {
      // If the blob has expired in the meantime, a newer checkpoint does not need it.
      checkpoint = source.read_checkpoint(base);
      if (error.snapshot_id == protocol::kPermanentSnapshotId ||
          error.snapshot_id >= get_commit_head(checkpoint).record.first_retained_snapshot_id()) {
        throw;
      }
    }
  }
}

TransferSummary BackupDirectory::read_all_blobs(const std::function<void(std::vector<Blob>)>& visit_blobs) {
  TransferSummary summary;
  const auto read_blobs = [this](std::vector<BlobReference> references) { return take_intact_blobs(references); };
  const auto count_and_visit_blobs = [&](std::vector<Blob> blobs) {
    summary.add_blobs(blobs);
    visit_blobs(std::move(blobs));
  };
  traverse_blobs(load_checkpoint(), {read_blobs, count_and_visit_blobs});
  return summary;
}

std::vector<Blob> BackupDirectory::take_intact_blobs(std::vector<BlobReference>& references) {
  std::vector<Blob> blobs;
  for (BlobReference& reference : std::exchange(references, {})) {
    if (auto content = disk_->read_blob(reference); content && compute_digest(*content) == reference.digest()) {
      *blobs.emplace_back().mutable_reference() = std::move(reference);
      blobs.back().set_content(std::move(*content));
    } else {
      references.push_back(std::move(reference));
    }
  }
  return blobs;
}

void BackupDirectory::copy_blobs(const Checkpoint& checkpoint, BackupSource& source, bool should_verify,
                                 TransferSummary& summary) {
  std::set<std::string> unwritten_keys;
  const auto read_blobs = [&](std::vector<BlobReference> references) {
    std::vector<Blob> blobs = take_intact_blobs(references);
    for (Blob& blob : references.empty() ? std::vector<Blob>() : source.read_blobs(references)) {
      unwritten_keys.insert(blob.reference().SerializeAsString());
      blobs.push_back(std::move(blob));
    }
    return blobs;
  };
  const auto write_blobs = [&](std::vector<Blob> blobs) {
    std::erase_if(blobs,
                  [&](const Blob& blob) { return unwritten_keys.erase(blob.reference().SerializeAsString()) == 0; });
    std::vector<const Blob*> pointers;
    std::ranges::transform(blobs, std::back_inserter(pointers), [](const Blob& blob) { return &blob; });
    disk_->write_blobs(pointers);
    disk_->run_maintenance();
    summary.add_blobs(blobs);
  };
  // Archives are always followed, which finds the snapshots of a segment file that was lost.
  const auto should_skip = [&](const TypedReference& entry) {
    return !should_verify && entry.type != protocol::LogArchive::descriptor() && disk_->contains_blob(entry.reference);
  };
  traverse_blobs(checkpoint, {read_blobs, write_blobs, should_skip});
}

void BackupDirectory::save_checkpoint(const Checkpoint& checkpoint) {
  const auto read_content = [this](const protocol::BlobReference& reference) {
    std::vector references{reference};
    const std::vector<Blob> blobs = take_intact_blobs(references);
    if (blobs.empty()) {
      throw MissingBlobError(reference);
    }
    return blobs.front().content();
  };
  const auto model =
      protocol::decode_record<protocol::Model>(read_content(get_topology_head(checkpoint).record.model()));
  std::vector<std::string> chunks;
  std::ranges::transform(model.network_chunks(), std::back_inserter(chunks), read_content);
  const WriteOptions options{.is_private = true, .is_durable = true};
  const std::string record = protocol::encode_record(checkpoint);
  write_file_atomically(directory_ / kNetworkFileName, protocol::join_network_chunks(chunks), options);
  write_file_atomically(directory_ / kCheckpointFileName, compute_digest(record) + record, options);
  disk_->delete_snapshots_before(get_commit_head(checkpoint).record.first_retained_snapshot_id());
}

}  // namespace gridse::backup
