#pragma once

// Knows what the backup lacked that this cluster was restored from. That record never changes.

#include "protocol/checkpoint.pb.h"
#include "protocol/cluster.h"
#include "protocol/environment.h"
#include "protocol/records.pb.h"

namespace gridse::protocol {

class OmissionTracker {
 public:
  explicit OmissionTracker(Environment& environment) : environment_(environment) {}

  // Idempotent. The logs must exist, because a restore writes the record with their heads.
  void start_loading();
  // Raises the first_retained_snapshot_id of `head` to that of the backup.
  void apply_expiry(CommitRecord& head) const;
  // Returns the last version of the lost archive that had `version`, if there is one.
  [[nodiscard]] std::optional<TopologyVersion> find_last_lost_version(TopologyVersion version) const;

 private:
  void read_record();

  Environment& environment_;
  // Empty until it is loaded.
  BackupOmissions omissions_;
  bool has_started_ = false;
};

}  // namespace gridse::protocol
