#pragma once

// Decides when a message that still waits for a slow link is no longer worth sending, so that the link carries the
// current snapshot instead of a backlog. It uses no clock: a node learns of expired snapshots from its own messages.

#include "cluster/cluster.h"
#include "cluster/schema/messages.pb.h"

namespace gridse::protocol {

class MessageExpiry {
 public:
  explicit MessageExpiry(Duration period) : period_(period) {}

  // Takes a sent or received message. Returns whether get_expired_snapshot_id() has increased.
  bool record_message(const Envelope& message);
  // Snapshots up to this one are decided or past their commit cutoff.
  [[nodiscard]] SnapshotId get_expired_snapshot_id() const { return expired_snapshot_id_; }
  // Returns the snapshot with which `message` expires, or std::nullopt if it is not the work of an unexpired one.
  [[nodiscard]] std::optional<SnapshotId> find_expiry_id(const Envelope& message) const;

 private:
  Duration period_;
  SnapshotId expired_snapshot_id_ = 0;
};

}  // namespace gridse::protocol
