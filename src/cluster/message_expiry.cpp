#include "cluster/message_expiry.h"

namespace gridse::protocol {
namespace {

SnapshotId find_last_snapshot_id(const auto& reports) {
  SnapshotId snapshot_id = 0;
  for (const auto& report : reports) {
    snapshot_id = std::max(snapshot_id, report.snapshot_id());
  }
  return snapshot_id;
}

// Returns 0 if any blob is permanent or belongs to an expired snapshot, as in a repair.
SnapshotId find_last_snapshot_id(const PutRequest& request, SnapshotId expired_id) {
  SnapshotId snapshot_id = 0;
  for (const Blob& blob : request.blobs()) {
    if (blob.reference().snapshot_id() <= expired_id) {
      return 0;
    }
    snapshot_id = std::max(snapshot_id, blob.reference().snapshot_id());
  }
  return snapshot_id;
}

}  // namespace

bool MessageExpiry::record_message(const Envelope& message) {
  const SnapshotId expired_id = std::max(expired_snapshot_id_, message.heartbeat_reply().expired_snapshot_id());
  return std::exchange(expired_snapshot_id_, expired_id) != expired_id;
}

std::optional<SnapshotId> MessageExpiry::find_expiry_id(const Envelope& message) const {
  SnapshotId expiry_id =
      std::max({message.slice_batch().snapshot_id(), message.factor_request().snapshot_id(),
                find_last_snapshot_id(message.factor_batch().reports()), message.correction_batch().snapshot_id(),
                find_last_snapshot_id(message.shard_batch().reports()), message.range().snapshot_id()});
  // A published snapshot still gains from these, so they last one period longer. A store that lacks its copy then is
  // repaired as after any lost write.
  if (const SnapshotId blob_id = find_last_snapshot_id(message.store().put_request(), expired_snapshot_id_)) {
    expiry_id = blob_id + period_.count();
  } else if (message.has_shard_copies() && expired_snapshot_id_ > 0) {
    expiry_id = expired_snapshot_id_ + (2 * period_.count());
  }
  return expiry_id > expired_snapshot_id_ ? std::optional(expiry_id) : std::nullopt;
}

}  // namespace gridse::protocol
