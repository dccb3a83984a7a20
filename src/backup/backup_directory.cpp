#include "backup/backup_directory.h"

#include <algorithm>
#include <map>
#include <set>

#include "backup/missing_blobs.pb.h"
#include "common/file_io.h"
#include "common/parse_number.h"
#include "records/accepted_loss.h"
#include "records/aggregate_keys.h"
#include "records/model/compiled_model.h"
#include "storage/blob/segment_reader.h"
#include "storage/blob_disk.h"
#include "storage/directory.h"
#include "storage/record_file.h"

namespace gridse::backup {
namespace {

namespace fs = std::filesystem;

// Each of these three holds the SHA-256 digest of a record, followed by the record.
constexpr const char* kCheckpointFileName = "checkpoint";
// The blobs are useless without a checkpoint. Releases before 0.3.0 wrote no copy.
constexpr const char* kCheckpointCopyFileName = "checkpoint.copy";
constexpr const char* kMissingBlobsFileName = "missing_blobs";
// An empty file, which needs no space. Its extension is a first_retained_snapshot_id that the checkpoint may lack.
constexpr std::string_view kExpiryMarkerStem = "expired-before";
constexpr const char* kNetworkFileName = "network.json";
constexpr const char* kBlobDirectoryName = "store";
constexpr WriteOptions kWriteOptions{.is_private = true, .is_durable = true};

// Returns std::nullopt if the file is absent, or does not match its digest.
template <typename Record>
std::optional<Record> find_intact_record(const fs::path& path) {
  const std::optional<std::string> record = storage::extract_intact_record(fs::exists(path) ? read_file(path) : "");
  return record ? std::optional(protocol::decode_record<Record>(*record)) : std::nullopt;
}

std::map<protocol::SnapshotId, fs::path> list_expiry_markers(const fs::path& directory) {
  std::map<protocol::SnapshotId, fs::path> markers;
  for (const fs::path& path : fs::directory_iterator(directory)) {
    if (path.stem() != kExpiryMarkerStem || !path.has_extension()) continue;
    if (const auto id = parse_number<protocol::SnapshotId>(path.extension().string().substr(1))) markers[*id] = path;
  }
  return markers;
}

std::optional<Checkpoint> find_checkpoint(const fs::path& directory) {
  std::optional<Checkpoint> checkpoint = find_intact_record<Checkpoint>(directory / kCheckpointFileName);
  if (!checkpoint) checkpoint = find_intact_record<Checkpoint>(directory / kCheckpointCopyFileName);
  if (const auto markers = list_expiry_markers(directory); checkpoint && !markers.empty()) {
    checkpoint->mutable_omissions()->set_first_retained_snapshot_id(
        std::max(markers.rbegin()->first, get_first_retained_id(*checkpoint)));
  }
  return checkpoint;
}

std::vector<protocol::SnapshotRange> list_accepted_losses(const Checkpoint& checkpoint) {
  std::vector<protocol::SnapshotRange> losses;
  std::ranges::transform(list_entries(checkpoint, protocol::kAcceptedLossKeyPrefix), std::back_inserter(losses),
                         protocol::parse_accepted_loss);
  return losses;
}

bool is_loss_accepted(const std::vector<protocol::SnapshotRange>& losses, const TypedReference& blob) {
  if (const std::optional<protocol::SnapshotRange>& range = blob.block_range) {
    return find_loss(losses, range->first_snapshot_id(), range->last_snapshot_id()) != nullptr;
  }
  const protocol::SnapshotId id = blob.reference.snapshot_id();
  return !is_permanent(blob.reference) && find_loss(losses, id, id) != nullptr;
}

void check_checkpoint_files(const fs::path& directory) {
  for (const fs::path& path : {directory / kCheckpointFileName, directory / kCheckpointCopyFileName}) {
    if (fs::exists(path) && !find_intact_record<Checkpoint>(path)) {
      throw InputError("{} does not match its digest; `gridse backup create --verify` replaces it", path.string());
    }
  }
}

void save_record(const fs::path& path, const std::string& record) {
  write_file_atomically(path, storage::prepend_digest(record), kWriteOptions);
}

// The list of a corrupt file is not exhaustive, so the update reads the whole backup.
MissingBlobList load_missing_blobs(const fs::path& path) {
  MissingBlobList empty_list;
  empty_list.set_is_exhaustive(!fs::exists(path));
  return find_intact_record<MissingBlobList>(path).value_or(empty_list);
}

Blob pair_with_content(BlobReference reference, std::string content) {
  Blob blob;
  *blob.mutable_reference() = std::move(reference);
  blob.set_content(std::move(content));
  return blob;
}

std::vector<Blob> read_intact_blobs(storage::SegmentReader& reader, const std::vector<BlobReference>& references) {
  std::vector<Blob> blobs;
  for (const BlobReference& reference : references) {
    if (std::optional<std::string> content = reader.read_intact_blob(reference)) {
      blobs.push_back(pair_with_content(reference, std::move(*content)));
    }
  }
  return blobs;
}

struct ReferencedBlobs {
  // Has each segment that a reference names, even if its blob is unreadable.
  std::map<protocol::SegmentId, std::vector<Blob>> segments;
  bool is_complete = true;
};

// Returns the blobs of `checkpoint` in the expiring segments before `end_id`. Finds every blob that `verify` does.
ReferencedBlobs read_referenced_blobs(const fs::path& directory, const Checkpoint& checkpoint,
                                      protocol::SegmentId end_id) {
  storage::SegmentReader reader(directory / kBlobDirectoryName);
  ReferencedBlobs result;
  std::set<std::string> keys;
  const auto find_segment = [&](const BlobReference& reference) {
    const protocol::SegmentId id = protocol::get_segment_id(reference.snapshot_id());
    return !is_permanent(reference) && id < end_id ? &result.segments[id] : nullptr;
  };
  const auto keep_blobs = [&](std::vector<Blob> blobs) {
    for (Blob& blob : blobs) {
      if (auto* segment = find_segment(blob.reference());
          segment != nullptr && keys.insert(blob.reference().SerializeAsString()).second) {
        segment->push_back(std::move(blob));
      }
    }
  };
  traverse_blobs(checkpoint, {std::bind_front(read_intact_blobs, std::ref(reader)), keep_blobs,
                              [&result](const TypedReference&) { result.is_complete = false; },
                              [&](const TypedReference& entry) {
                                return find_segment(entry.reference) == nullptr && entry.type == nullptr;
                              }});
  return result;
}

// `archives` are consecutive, and the first one starts with `first_version`.
void find_lost_versions(storage::SegmentReader& reader, const std::vector<std::string>& archives,
                        protocol::TopologyVersion first_version, protocol::BackupOmissions& omissions) {
  for (const std::string& bytes : archives) {
    const auto archive = protocol::decode_record<protocol::ArchiveRecord>(bytes);
    if (const std::optional<std::string> content = reader.read_intact_blob(archive.archive()); !content) {
      protocol::BackupOmissions::VersionRange& range = *omissions.add_lost_versions();
      range.set_first_version(first_version);
      range.set_last_version(archive.last_position());
    } else if (archive.level() > 0) {
      const auto children = protocol::decode_record<protocol::LogArchive>(*content);
      find_lost_versions(reader, {children.records().begin(), children.records().end()}, first_version, omissions);
    }
    first_version = archive.last_position() + 1;
  }
}

// One run of `gridse backup create`.
class BackupUpdate {
 public:
  BackupUpdate(fs::path directory, BackupSource& source)
      : directory_(std::move(directory)),
        source_(source),
        disk_(storage::open_blob_disk(directory_ / kBlobDirectoryName, storage::CorruptionPolicy::kRebuildIndex,
                                      [this] { record_index_loss(); })),
        missing_(load_missing_blobs(directory_ / kMissingBlobsFileName)) {}

  [[nodiscard]] const TransferSummary& get_summary() const { return summary_; }

  // If so, the backup may lack blobs that this run has skipped or passed.
  [[nodiscard]] bool has_lost_index() const { return has_lost_index_; }

  void copy_blobs(const Checkpoint& checkpoint, bool should_verify) {
    first_retained_id_ = get_first_retained_id(checkpoint);
    accepted_losses_ = list_accepted_losses(checkpoint);
    should_verify = should_verify || !missing_.is_exhaustive();
    std::vector<TypedReference> reachable_blobs;
    std::vector<TypedReference> other_blobs;
    std::set<std::string> retried_digests;
    for (const MissingBlobList::Entry& entry : std::exchange(*missing_.mutable_entries(), {})) {
      // A verification finds the reachable ones by itself.
      (should_verify || entry.is_unreachable() ? other_blobs : reachable_blobs)
          .push_back({entry.reference(), find_content_type(entry.content_type()),
                      entry.has_block_range() ? std::optional(entry.block_range()) : std::nullopt});
      retried_digests.insert(entry.reference().digest());
    }
    // Archives are always followed, which finds the snapshots of a segment file that was lost.
    const auto should_skip = [&](const TypedReference& entry) {
      return !should_verify && entry.type != protocol::LogArchive::descriptor() &&
             !retried_digests.contains(entry.reference.digest()) && disk_->contains_blob(entry.reference);
    };
    summary_.missing_blobs = {};
    summary_.accepted_loss_count = 0;
    BlobVisitor visitor{std::bind_front(&BackupUpdate::fetch_blobs, this),
                        std::bind_front(&BackupUpdate::write_fetched_blobs, this),
                        std::bind_front(&BackupUpdate::add_missing_blob, this, /*is_reachable=*/true), should_skip};
    traverse_blobs(checkpoint, visitor, reachable_blobs);

    std::set<std::string> missing_keys;
    for (const MissingBlobList::Entry& entry : missing_.entries()) {
      missing_keys.insert(entry.reference().SerializeAsString());
    }
    std::erase_if(other_blobs, [&](const TypedReference& blob) {
      return missing_keys.contains(blob.reference.SerializeAsString());
    });
    visitor.handle_missing_blob = std::bind_front(&BackupUpdate::add_missing_blob, this, /*is_reachable=*/false);
    traverse_references(other_blobs, visitor, first_retained_id_);
    save_missing_blobs();
    missing_.set_is_exhaustive(!has_lost_index_);
  }

  // Without a permanent blob, a checkpoint may reach less than the previous one, or be unable to start a cluster.
  [[nodiscard]] bool lacks_further_permanent_blob() const {
    const std::set<std::string> accepted(missing_.accepted_digests().begin(), missing_.accepted_digests().end());
    return std::ranges::any_of(missing_.entries(), [&](const MissingBlobList::Entry& entry) {
      return is_permanent(entry.reference()) && !entry.is_unreachable() &&
             !accepted.contains(entry.reference().digest());
    });
  }

  void save_checkpoint(const Checkpoint& checkpoint) {
    const std::string network_json = read_network(get_topology_head(checkpoint).record.model());
    write_checkpoint_files(checkpoint);
    // After them, so that the file is always one of the checkpoint's models.
    write_file_atomically(directory_ / kNetworkFileName, network_json, kWriteOptions);
    missing_.clear_accepted_digests();
    for (const MissingBlobList::Entry& entry : missing_.entries()) {
      if (is_permanent(entry.reference()) && !entry.is_unreachable()) {
        missing_.add_accepted_digests(entry.reference().digest());
      }
    }
    save_missing_blobs();
    disk_->delete_snapshots_before(first_retained_id_);
  }

 private:
  // They keep the cluster's format_version, so that its release can restore the backup.
  void write_checkpoint_files(const Checkpoint& checkpoint) const {
    const std::string record = checkpoint.SerializeAsString();
    save_record(directory_ / kCheckpointFileName, record);
    save_record(directory_ / kCheckpointCopyFileName, record);
    for (const auto& [id, path] : list_expiry_markers(directory_)) fs::remove(path);
  }

  // The previous checkpoint stays complete from the new limit on. It keeps its latest estimate, and those that its
  // aggregates lack.
  void delete_expired_blobs() {
    protocol::SnapshotId limit = first_retained_id_;
    std::optional<Checkpoint> previous = find_checkpoint(directory_);
    const protocol::CommitRecord head = previous ? get_commit_head(*previous).record : protocol::CommitRecord();
    if (!head.has_last_publication()) {
      disk_->delete_snapshots_before(limit);
      return;
    }
    limit = std::min(limit, head.last_publication().snapshot_id());
    // Releases before 0.4.0 had no aggregates.
    if (const auto cursors = list_entries(*previous, protocol::kAggregateCursorPrefix); !cursors.empty()) {
      limit = std::min(limit, protocol::find_saved_time(cursors));
    }
    write_file_atomically(directory_ / fmt::format("{}.{}", kExpiryMarkerStem, limit), "", kWriteOptions);
    previous = find_checkpoint(directory_);
    disk_->delete_snapshots_before(limit);
    if (head.snapshot_id() < first_retained_id_) {  // Failed runs may have left blobs that have expired too.
      delete_unreferenced_blobs(previous.value());
    }
    write_checkpoint_files(previous.value());
  }

  // Only in the segments that have expired whole. `checkpoint` can refer to segments after its last snapshot, because
  // the snapshot_id of a shared blob is its expiry.
  void delete_unreferenced_blobs(const Checkpoint& checkpoint) {
    const ReferencedBlobs kept =
        read_referenced_blobs(directory_, checkpoint, protocol::get_segment_id(first_retained_id_));
    // Whole segments first, because a compaction needs space.
    protocol::SnapshotId previous_id = protocol::kPermanentSnapshotId;
    for (const auto& [id, blobs] : kept.segments) {
      disk_->delete_segments_between(std::exchange(previous_id, id), id);
    }
    disk_->delete_segments_between(previous_id, first_retained_id_);
    if (!kept.is_complete) {
      return;  // An unreadable blob, or one that it reaches, may be readable later.
    }
    for (const auto& [id, blobs] : kept.segments) {
      disk_->compact_segment(id, blobs);
    }
  }

  std::optional<std::string> read_intact_blob(const BlobReference& reference) {
    std::optional<std::string> content = disk_->read_blob(reference);
    return content && compute_digest(*content) == reference.digest() ? std::move(content) : std::nullopt;
  }

  std::vector<Blob> fetch_blobs(const std::vector<BlobReference>& references) {
    std::vector<BlobReference> absent_references;
    std::vector<Blob> blobs;
    for (const BlobReference& reference : references) {
      if (std::optional<std::string> content = read_intact_blob(reference)) {
        blobs.push_back(pair_with_content(reference, std::move(*content)));
      } else {
        absent_references.push_back(reference);
      }
    }
    for (Blob& blob : absent_references.empty() ? std::vector<Blob>() : source_.read_blobs(absent_references)) {
      unwritten_keys_.insert(blob.reference().SerializeAsString());
      blobs.push_back(std::move(blob));
    }
    return blobs;
  }

  void write_fetched_blobs(std::vector<Blob> blobs) {
    std::erase_if(blobs,
                  [&](const Blob& blob) { return unwritten_keys_.erase(blob.reference().SerializeAsString()) == 0; });
    std::vector<const Blob*> pointers;
    std::ranges::transform(blobs, std::back_inserter(pointers), [](const Blob& blob) { return &blob; });
    try {
      disk_->write_blobs(pointers);
    } catch (const storage::DiskFullError&) {
      delete_expired_blobs();
      disk_->write_blobs(pointers);
    }
    disk_->run_maintenance();
    summary_.add_blobs(blobs);
  }

  void add_missing_blob(bool is_reachable, const TypedReference& blob) {
    MissingBlobList::Entry& entry = *missing_.add_entries();
    *entry.mutable_reference() = blob.reference;
    entry.set_content_type(blob.type == nullptr ? "" : blob.type->name());
    entry.set_is_unreachable(!is_reachable);
    if (blob.block_range) *entry.mutable_block_range() = *blob.block_range;
    if (is_reachable && is_loss_accepted(accepted_losses_, blob)) {
      ++summary_.accepted_loss_count;
    } else if (is_reachable) {
      summary_.missing_blobs.add_blob(blob.reference);
    }
    mark_list_incomplete();
  }

  void record_index_loss() {
    has_lost_index_ = true;
    mark_list_incomplete();
  }

  void mark_list_incomplete() {
    if (missing_.is_exhaustive()) {
      missing_.set_is_exhaustive(false);
      save_missing_blobs();
    }
  }

  void save_missing_blobs() const {
    if (!missing_.is_exhaustive() || !missing_.entries().empty()) {
      save_record(directory_ / kMissingBlobsFileName, protocol::encode_record(missing_));
    } else {
      fs::remove(directory_ / kMissingBlobsFileName);
    }
  }

  std::string read_network(const BlobReference& model_reference) {
    const auto read_content = [this](const BlobReference& reference) {
      std::optional<std::string> content = read_intact_blob(reference);
      if (!content) {
        throw MissingBlobError(summary_.missing_blobs, "The current model needs one, so the checkpoint is not saved");
      }
      return std::move(*content);
    };
    const auto model = protocol::decode_record<protocol::Model>(read_content(model_reference));
    std::vector<std::string> chunks;
    std::ranges::transform(model.network_chunks(), std::back_inserter(chunks), read_content);
    return protocol::join_chunks(chunks);
  }

  fs::path directory_;
  BackupSource& source_;
  std::shared_ptr<storage::FileBlobDisk> disk_;
  MissingBlobList missing_;
  // Of the checkpoint that is being copied.
  protocol::SnapshotId first_retained_id_ = 0;
  std::vector<protocol::SnapshotRange> accepted_losses_;
  std::set<std::string> unwritten_keys_;
  TransferSummary summary_;
  bool has_lost_index_ = false;
};

void run_update(BackupUpdate& update, BackupSource& source, const std::optional<Checkpoint>& previous_checkpoint,
                bool should_verify) {
  std::optional<protocol::CommitEntry> base;
  if (previous_checkpoint) {
    base = get_commit_head(*previous_checkpoint);
  }
  Checkpoint checkpoint = source.read_checkpoint(base);
  update.copy_blobs(checkpoint, should_verify);
  const MissingBlobs& missing = update.get_summary().missing_blobs;
  // If a blob has expired in the meantime, a newer checkpoint does not need it.
  while (missing.first_snapshot_id) {
    Checkpoint newer_checkpoint = source.read_checkpoint(base);
    if (*missing.first_snapshot_id >= get_commit_head(newer_checkpoint).record.first_retained_snapshot_id()) {
      break;
    }
    checkpoint = std::move(newer_checkpoint);
    update.copy_blobs(checkpoint, /*should_verify=*/false);
  }
  if (base && update.lacks_further_permanent_blob()) {
    throw MissingBlobError(missing,
                           "The backup keeps its previous checkpoint. If they stay missing while all stores run, "
                           "continue in a new directory");
  }
  update.save_checkpoint(checkpoint);
  if (missing.blob_count > 0) {
    throw MissingBlobError(missing, "The backup has everything else, and the next run asks the cluster for them again");
  }
}

}  // namespace

void TransferSummary::add_blobs(const std::vector<Blob>& blobs) {
  for (const Blob& blob : blobs) {
    ++blob_count;
    byte_count += blob.content().size();
  }
}

BackupDirectory::BackupDirectory(fs::path directory) : directory_(std::move(directory)) {
  // The root of a new ext4 file system has this entry.
  const auto is_content = [](const fs::directory_entry& entry) { return entry.path().filename() != "lost+found"; };
  if (std::ranges::any_of(fs::directory_iterator(directory_), is_content) &&
      !fs::exists(directory_ / kBlobDirectoryName)) {
    throw InputError("{} is neither empty nor a backup", directory_.string());
  }
  storage::check_data_format(directory_ / kBlobDirectoryName);
}

Checkpoint BackupDirectory::load_checkpoint() const {
  std::optional<Checkpoint> checkpoint = find_checkpoint(directory_);
  if (!checkpoint) {
    check_checkpoint_files(directory_);
    throw InputError("{} has no checkpoint, so no backup has completed in it", directory_.string());
  }
  return std::move(*checkpoint);
}

TransferSummary BackupDirectory::update_backup(BackupSource& source, bool should_verify) {
  if (!should_verify) {
    check_checkpoint_files(directory_);
  }
  TransferSummary summary;
  for (bool has_lost_index = true; has_lost_index;) {
    BackupUpdate update(directory_, source);
    run_update(update, source, find_checkpoint(directory_), std::exchange(should_verify, true));
    summary.blob_count += update.get_summary().blob_count;
    summary.byte_count += update.get_summary().byte_count;
    summary.accepted_loss_count = update.get_summary().accepted_loss_count;
    has_lost_index = update.has_lost_index();
  }
  return summary;
}

TransferSummary BackupDirectory::read_all_blobs(const std::function<void(std::vector<Blob>)>& visit_blobs) const {
  return read_blobs({.visit_blobs = visit_blobs});
}

void BackupDirectory::add_lost_versions(Checkpoint& checkpoint) const {
  std::vector<std::string> archives;
  for (const Checkpoint::Entry& entry : checkpoint.entries()) {
    if (protocol::kTopologyLog.is_archive_key(entry.key())) {
      archives.push_back(entry.value());
    }
  }
  storage::SegmentReader reader(directory_ / kBlobDirectoryName);
  find_lost_versions(reader, archives, protocol::kInitialTopologyVersion, *checkpoint.mutable_omissions());
}

TransferSummary BackupDirectory::verify_backup() const {
  check_checkpoint_files(directory_);
  std::set<std::string> model_digests;
  std::set<std::string> network_digests;
  const auto record_model = [&](const TypedReference& entry) {
    if (entry.type == protocol::Model::descriptor()) {
      model_digests.insert(entry.reference.digest());
    }
    return false;
  };
  const auto record_networks = [&](const std::vector<Blob>& blobs) {
    for (const Blob& blob : blobs) {
      if (model_digests.contains(blob.reference().digest())) {
        network_digests.insert(protocol::decode_record<protocol::Model>(blob.content()).network_digest());
      }
    }
  };
  const TransferSummary summary = read_blobs({.visit_blobs = record_networks, .should_skip = record_model});
  if (summary.missing_blobs.blob_count > 0) {
    throw MissingBlobError(summary.missing_blobs, "`gridse backup create --verify` copies them again");
  }
  if (const fs::path path = directory_ / kNetworkFileName;
      !fs::exists(path) || !network_digests.contains(compute_digest(read_file(path)))) {
    throw std::runtime_error(
        fmt::format("{} is missing or corrupt; the blobs are intact. `gridse backup create` writes it again, and a "
                    "restore can use any file of this network instead",
                    path.string()));
  }
  return summary;
}

TransferSummary BackupDirectory::read_blobs(BlobVisitor visitor) const {
  storage::SegmentReader reader(directory_ / kBlobDirectoryName);
  TransferSummary summary;
  visitor.read_blobs = std::bind_front(read_intact_blobs, std::ref(reader));
  visitor.visit_blobs = [&summary, visit_blobs = visitor.visit_blobs](std::vector<Blob> blobs) {
    summary.add_blobs(blobs);
    visit_blobs(std::move(blobs));
  };
  const Checkpoint checkpoint = load_checkpoint();
  const std::vector<protocol::SnapshotRange> losses = list_accepted_losses(checkpoint);
  // The backup may have had the only copy of any other blob.
  std::set<std::string> unreturned_keys;
  for (const MissingBlobList list = load_missing_blobs(directory_ / kMissingBlobsFileName);
       const MissingBlobList::Entry& entry : list.entries()) {
    unreturned_keys.insert(entry.reference().SerializeAsString());
  }
  visitor.handle_missing_blob = [&](const TypedReference& entry) {
    if (unreturned_keys.contains(entry.reference.SerializeAsString()) && is_loss_accepted(losses, entry)) {
      ++summary.accepted_loss_count;
    } else {
      summary.missing_blobs.add_blob(entry.reference);
    }
  };
  traverse_blobs(checkpoint, visitor);
  return summary;
}

}  // namespace gridse::backup
