#pragma once

// A backup: a checkpoint, and the blobs that it reaches in a store's format. The caller excludes other processes.
//
// A blob is written after all blobs that it reaches, except those in the MissingBlobList, and the checkpoint last. So
// an interrupted update leaves the previous backup intact, and the next update need not look below a blob that is
// present.

#include <filesystem>

#include "backup/traversal.h"

namespace gridse::backup {

class BackupSource {
 public:
  virtual ~BackupSource() = default;

  // Throws if the source's commit log does not contain `base`.
  virtual Checkpoint read_checkpoint(const std::optional<protocol::CommitEntry>& base) = 0;
  // Returns those of the blobs that exist.
  virtual std::vector<Blob> read_blobs(const std::vector<BlobReference>& references) = 0;
};

struct TransferSummary {
  void add_blobs(const std::vector<Blob>& blobs);

  std::uint64_t blob_count = 0;
  std::uint64_t byte_count = 0;
  MissingBlobs missing_blobs;
  // Further missing ones, which the cluster did not return, and whose loss an operator has accepted.
  std::uint64_t accepted_loss_count = 0;
};

class BackupDirectory {
 public:
  // Throws InputError if `directory` holds something other than a backup.
  explicit BackupDirectory(std::filesystem::path directory);

  // Copies what the backup lacks. With `should_verify`, also reads what it has and replaces corrupt blobs. If `source`
  // lacks blobs, copies all others and then throws MissingBlobError, unless their loss is accepted. If the disk fills,
  // first deletes the estimates that have expired in `source` and that the backup's aggregates include.
  TransferSummary update_backup(BackupSource& source, bool should_verify);

  // The remaining methods change no file.

  // Throws InputError if no backup has completed, or if both copies are corrupt, or if the format is newer.
  [[nodiscard]] Checkpoint load_checkpoint() const;
  // Passes every intact blob to `visit_blobs`.
  TransferSummary read_all_blobs(const std::function<void(std::vector<Blob>)>& visit_blobs) const;
  // Adds the versions of each missing or corrupt archive of the topology log to the omissions of `checkpoint`.
  void add_lost_versions(Checkpoint& checkpoint) const;
  // Throws MissingBlobError, or another std::runtime_error for a corrupt checkpoint or network.json.
  [[nodiscard]] TransferSummary verify_backup() const;

 private:
  // Supplies the visitor's `read_blobs` and `handle_missing_blob`.
  [[nodiscard]] TransferSummary read_blobs(BlobVisitor visitor) const;

  std::filesystem::path directory_;
};

}  // namespace gridse::backup
