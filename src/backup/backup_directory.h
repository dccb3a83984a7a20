#pragma once

// A backup: a checkpoint, and the blobs that it reaches in a store's format. The caller excludes other processes.
//
// A blob is written after all blobs that it reaches, and the checkpoint last. So an interrupted update leaves the
// previous backup intact, and the next update need not look below a blob that is present.

#include <filesystem>

#include "backup/traversal.h"
#include "protocol/store/blob_disk.h"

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
};

class BackupDirectory {
 public:
  // Throws InputError if `directory` holds something other than a backup.
  explicit BackupDirectory(std::filesystem::path directory);

  // Throws InputError if no backup has completed, or if the file is corrupt or has a newer format.
  [[nodiscard]] Checkpoint load_checkpoint() const;
  // Copies what the backup lacks. With `should_verify`, also reads what it has and replaces corrupt blobs.
  TransferSummary update_backup(BackupSource& source, bool should_verify);
  // Passes every blob to `visit_blobs`, or throws MissingBlobError.
  TransferSummary read_all_blobs(const std::function<void(std::vector<Blob>)>& visit_blobs);

 private:
  // Removes the returned blobs from `references`.
  std::vector<Blob> take_intact_blobs(std::vector<BlobReference>& references);
  void copy_blobs(const Checkpoint& checkpoint, BackupSource& source, bool should_verify, TransferSummary& summary);
  void save_checkpoint(const Checkpoint& checkpoint);

  std::filesystem::path directory_;
  std::shared_ptr<protocol::BlobDisk> disk_;
};

}  // namespace gridse::backup
