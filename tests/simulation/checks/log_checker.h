#pragma once

// Checks each record at the instant at which etcd applies it, and adds it to the history.

#include "cluster/log_keys.h"
#include "simulation/checks/estimate_checker.h"

namespace gridse::simulation {

class LogChecker {
 public:
  LogChecker(Context& context, History& history) : context_(context), history_(history) {}

  // Called after every event of the simulation.
  void check_new_records();

  [[nodiscard]] const AcknowledgedBlobs& get_acknowledged_blobs() const { return blobs_; }

 private:
  // Returns the records after the one with `previous_bytes`, and updates those.
  template <typename Record>
  std::vector<Record> read_new_records(const protocol::LogKeys& keys, std::string& previous_bytes);
  void check_new_archives(const protocol::LogKeys& keys);
  void check_version(const protocol::TopologyRecord& record);
  void check_calibration(const protocol::TopologyRecord& record, const protocol::TopologyRecord& previous);
  void check_commit(const protocol::CommitRecord& record);
  void record_late_changes(SnapshotId first_id, SnapshotId last_id);
  Outcome check_publication(const protocol::Publication& publication);

  Context& context_;
  History& history_;
  const protocol::MemoryKeyValueStore& etcd_ = context_.simulation.get_key_value_store();
  AcknowledgedBlobs blobs_{context_};
  EstimateChecker estimates_{context_, history_, blobs_};
  std::int64_t checked_revision_ = 0;
  std::string commit_head_bytes_;
  std::string topology_head_bytes_;
};

}  // namespace gridse::simulation
