#pragma once

// How a TopologyRecord follows from its predecessor, and which layout belongs to it.

#include <limits>

#include "cluster/cluster.h"
#include "cluster/schema/records.pb.h"

namespace gridse::protocol {

class ArrivalPosition;
class TopologyRequest;

// A request_id is recognized until it is both this old and this many versions back.
inline constexpr Duration kIdempotencyWindow = std::chrono::minutes(10);
inline constexpr TopologyVersion kIdempotencyVersionCount = 1000;

inline constexpr SnapshotId kNoExpiry = std::numeric_limits<SnapshotId>::max();

// Returns the last snapshot that may refer to the blob, or kNoExpiry.
SnapshotId get_expiry_id(const BlobReference& reference);

TopologyVersion get_base_layout_version(const TopologyRecord& record);
TopologyVersion get_first_version_of_snapshot(const TopologyRecord& record);
TopologyVersion get_first_recognized_version(const TopologyRecord& record);

// Returns the layout of the newest planned version up to `record`, which has the same model. Of several, it is the
// first that lasts until `snapshot_id`, or else the last. So a renewal never changes the layout of a snapshot.
PlannedLayout select_layout(const PlannedLayouts& layouts, const TopologyRecord& record,
                            SnapshotId snapshot_id = kNoExpiry);

// Extends `range` to cover `addition`. A default range is empty.
void extend_range(SnapshotRange& range, const SnapshotRange& addition);

ArrivalPosition make_arrival_position(const TopologyRecord& head);
// Whether a version that was appended after `arrival` has left the idempotency window of `head`.
bool is_outdated(const ArrivalPosition& arrival, const TopologyRecord& head);

// Whether `update_json` is the inline update of `record`, or the content of its update_blob.
bool has_update(const TopologyRecord& record, std::string_view update_json);
// Returns the name of a member in which `request` differs from the request that created `record`, or std::nullopt.
std::optional<std::string_view> find_request_difference(const TopologyRecord& record, const TopologyRequest& request);

// Returns the version that `request` creates after `previous`, if it is appended at `time_ms` while `commit_head` is
// the newest outcome. It inherits the model, the tolerances, the calibration, the checkpoint, the base layout and
// first_recognized_version.
TopologyRecord make_next_record(const TopologyRecord& previous, const TopologyRequest& request,
                                const ClusterDescription& cluster, const CommitRecord& commit_head,
                                std::int64_t time_ms);

}  // namespace gridse::protocol
