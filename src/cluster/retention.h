#pragma once

// Which estimates have expired. No I/O.
//
// The retention counts only the time in which snapshots were published. So neither an outage nor a forward step of the
// clocks expires anything, and the stores hold as many estimates as without it
// (journal/bugs/retention-after-outage.md).

#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "cluster/cluster.h"
#include "cluster/key_value.h"
#include "cluster/schema/records.pb.h"

namespace gridse::protocol {

// Empty: for ever.
using Retention = std::optional<Duration>;

// Returns the form of cluster.toml, such as "90d".
std::string format_retention(Retention retention);
Retention select_longer_retention(Retention first, Retention second);
// The stored form is in milliseconds, with 0 for ever.
std::int64_t encode_retention(Retention retention);
Retention decode_retention(std::int64_t retention_ms);
// Returns the text that the next change of a recorded setting must quote.
std::string renew_confirmation(const std::string& previous, std::int64_t time_ms);

// `pairs` is the result of a read of kRetentionKey.
RetentionSettings decode_retention_settings(const std::vector<KeyValue>& pairs);
Retention get_coordinator_retention(const RetentionSettings& settings, const std::string& coordinator_name);
// Returns the longest retention of any coordinator.
Retention compute_cluster_retention(const RetentionSettings& settings, const ClusterDescription& cluster);

// Returns CommitRecord.last_unscanned_snapshot_id, also for a record of a release that did not write it.
SnapshotId get_last_unscanned_id(const CommitRecord& record);
// `scanned` lists the gaps up to get_last_unscanned_id(record).
void add_scanned_gaps(const CommitRecord& scanned, CommitRecord& record);

// Returns the time before which the estimates have passed half of their retention. It is 0 if none expires.
SnapshotId compute_retention_midpoint(const CommitRecord& record);

// Sets the first_retained_snapshot_id, publication_gaps and last_unscanned_snapshot_id of `record`, which follows
// `previous`. No further estimate from `expiry_limit` on expires.
void advance_expiry(const ClusterDescription& cluster, Retention retention, const CommitRecord& previous,
                    CommitRecord& record, SnapshotId expiry_limit = std::numeric_limits<SnapshotId>::max());

}  // namespace gridse::protocol
