#pragma once

// Knows what the backup lacked that this cluster was restored from. A later restore can remove lost versions.

#include "cluster/cluster.h"
#include "cluster/environment.h"
#include "cluster/schema/records.pb.h"
#include "records/checkpoint.pb.h"

namespace gridse::protocol {

class OmissionTracker {
 public:
  explicit OmissionTracker(Environment& environment) : environment_(environment) {}

  // Idempotent. The logs must exist, because a restore writes the record with their heads.
  void start_loading();
  // Makes `append` fail and read the record if a restore has supplied a version whose request ID was skipped.
  void add_comparison(Transaction& append) const;
  // Takes the record if `result` has it.
  void apply_read(const TransactionResult& result);
  [[nodiscard]] std::int64_t get_revision() const { return revision_; }
  // Raises the first_retained_snapshot_id of `head` to that of the backup.
  void apply_expiry(CommitRecord& head) const;
  // Returns the last version of the lost archive that had `version`, if there is one.
  [[nodiscard]] std::optional<TopologyVersion> find_last_lost_version(TopologyVersion version) const;

 private:
  void read_record();

  Environment& environment_;
  // Empty until it is loaded.
  BackupOmissions omissions_;
  std::int64_t revision_ = 0;
  bool has_started_ = false;
};

}  // namespace gridse::protocol
