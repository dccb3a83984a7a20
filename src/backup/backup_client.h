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
  // The cluster must have no log. It has none until the restore is complete, so a failed restore can be repeated.
  // Throws MissingBlobError if the backup lacks blobs, unless `allows_missing_blobs`.
  TransferSummary restore_backup(const BackupDirectory& backup, bool allows_missing_blobs);

 private:
  void upload_blobs(std::vector<Blob> blobs);
  std::string send_request(const net::HttpRequest& request);
  std::string post_message(const std::string& target, const google::protobuf::Message& message);

  client::ClusterClient cluster_;
};

}  // namespace gridse::backup
