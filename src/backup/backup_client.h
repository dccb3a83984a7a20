#pragma once

// The client of a gateway's backup and restore routes. Methods block, and retry while the cluster is unavailable.

#include "backup/backup_directory.h"
#include "client/cluster_client.h"

namespace gridse::backup {

class BackupClient final : public BackupSource {
 public:
  explicit BackupClient(const std::filesystem::path& cluster_file) : cluster_(cluster_file) {}

  Checkpoint read_checkpoint(const std::optional<protocol::CommitEntry>& base) override;
  std::vector<Blob> read_blobs(const std::vector<BlobReference>& references) override;
  // The cluster must have no log, or one that was restored from this checkpoint. Each call uploads all intact blobs.
  // Throws MissingBlobError if the backup lacks blobs. With `allows_missing_blobs`, it does so only for a permanent
  // blob, and after it has restored everything else.
  TransferSummary restore_backup(const BackupDirectory& backup, bool allows_missing_blobs);

 private:
  void upload_blobs(const std::string& checkpoint_digest, std::vector<Blob> blobs);
  std::string send_request(const net::HttpRequest& request);
  std::string post_message(const std::string& target, const google::protobuf::Message& message);

  client::ClusterClient cluster_;
};

}  // namespace gridse::backup
