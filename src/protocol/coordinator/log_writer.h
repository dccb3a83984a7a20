#pragma once

// Appends to the commit log and to the topology log. Every append is a compare-and-swap on the heads of both logs, as
// the coordinator's view has them. So a commit fails if a topology version that it has not considered exists, and a
// version cannot take effect at a snapshot that is already decided. Each function sets previous_digest, applies the
// resulting heads to the view, notifies the other nodes, and then calls `callback`.

#include "protocol/coordinator/coordinator_context.h"

namespace gridse::protocol {

void append_commit(CoordinatorContext& context, CommitRecord record, Callback callback);

// Appends nothing if a version within kIdempotencyWindow has the same request_id; `callback` then receives it.
void append_topology(CoordinatorContext& context, TopologyRecord record,
                     std::function<void(std::optional<TopologyVersion> existing_version)> callback);

// Reads through a barrier whether a version has `request_id`. If etcd does not answer, neither argument is set.
void look_up_request(CoordinatorContext& context, std::string_view request_id,
                     std::function<void(bool is_new, std::optional<TopologyVersion> existing_version)> callback);

}  // namespace gridse::protocol
