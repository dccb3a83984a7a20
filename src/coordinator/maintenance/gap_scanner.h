#pragma once

// Finds the publication gaps among the retained commit records of releases before 0.3.0, which listed none. The next
// commit record stores the result, so a cluster completes one scan (journal/bugs/outage-before-upgrade.md).

#include "cluster/retention.h"
#include "records/log_reader.h"

namespace gridse::protocol {

class GapScanner {
 public:
  GapScanner(const ClusterDescription& cluster, LogReader& log) : cluster_(cluster), log_(log) {}

  // Adds the unlisted gaps to `head` if the scan is complete, and otherwise starts or resumes it.
  void complete_gaps(CommitRecord& head);

 private:
  void read_page(SnapshotId last_snapshot_id);

  const ClusterDescription& cluster_;
  LogReader& log_;
  SnapshotId next_snapshot_id_ = 0;
  // The last published record before that snapshot, with the gaps since the start of the scan.
  CommitRecord last_published_record_;
  bool is_read_in_flight_ = false;
  // A failed read is retried once per head.
  SnapshotId attempted_head_id_ = 0;
};

}  // namespace gridse::protocol
