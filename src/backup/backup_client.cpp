#include "backup/backup_client.h"

#include <thread>

#include "cluster/read_error.h"

namespace gridse::backup {
namespace {

constexpr int kMaxAttemptCount = 10;
constexpr std::chrono::seconds kRetryDelay{1};
constexpr std::size_t kUploadBytes = std::size_t{4} << 20;

}  // namespace

Checkpoint BackupClient::read_checkpoint(const std::optional<protocol::CommitEntry>& base) {
  const std::string query =
      base ? fmt::format("?base_snapshot_id={}&base_digest={}", base->record.snapshot_id(), encode_hex(base->digest))
           : "";
  return protocol::decode_record<Checkpoint>(send_request({.target = "/v1/backup/checkpoint" + query}));
}

std::vector<Blob> BackupClient::read_blobs(const std::vector<BlobReference>& references) {
  protocol::GetRequest request;
  request.mutable_references()->Add(references.begin(), references.end());
  protocol::GetReply reply;
  if (!reply.ParseFromString(post_message("/v1/backup/blobs", request))) {
    throw std::runtime_error("the response to POST /v1/backup/blobs is malformed");
  }
  return {std::move_iterator(reply.mutable_blobs()->begin()), std::move_iterator(reply.mutable_blobs()->end())};
}

TransferSummary BackupClient::restore_backup(const BackupDirectory& backup, bool allows_missing_blobs) {
  Checkpoint checkpoint = backup.load_checkpoint();
  const TransferSummary summary =
      backup.read_all_blobs(std::bind_front(&BackupClient::upload_blobs, this, compute_checkpoint_digest(checkpoint)));
  if (summary.missing_blobs.blob_count > 0 && !allows_missing_blobs) {
    throw MissingBlobError(summary.missing_blobs, "Restore another copy of the backup, or pass --allow-missing");
  }
  if (summary.missing_blobs.permanent_count > 0) {
    backup.add_lost_versions(checkpoint);
  }
  post_message("/v1/restore/checkpoint", checkpoint);
  if (summary.missing_blobs.permanent_count > 0) {
    throw MissingBlobError(
        summary.missing_blobs,
        "Everything else is restored, but without a permanent blob the cluster may be unable to publish or to accept "
        "topology changes. Restore an intact copy of this backup into it. Otherwise, `gridse model activate` with the "
        "backup's network.json replaces the current model and its plans");
  }
  return summary;
}

void BackupClient::upload_blobs(const std::string& checkpoint_digest, std::vector<Blob> blobs) {
  protocol::PutRequest request;
  for (Blob& blob : blobs) {
    request.add_blobs()->Swap(&blob);
    if (request.ByteSizeLong() >= kUploadBytes || &blob == &blobs.back()) {
      post_message("/v1/restore/blobs?checkpoint_digest=" + checkpoint_digest, std::exchange(request, {}));
    }
  }
}

std::string BackupClient::send_request(const net::HttpRequest& request) {
  for (int attempt_count = 1;; ++attempt_count) {
    try {
      return cluster_.send_request(request);
    } catch (const protocol::UnavailableError&) {
      if (attempt_count == kMaxAttemptCount) {
        throw;
      }
      std::this_thread::sleep_for(kRetryDelay);
    }
  }
}

std::string BackupClient::post_message(const std::string& target, const google::protobuf::Message& message) {
  return send_request({.method = "POST", .target = target, .body = net::share_bytes(message.SerializeAsString())});
}

}  // namespace gridse::backup
