#pragma once

// Appends to the commit log and to the topology log. Every append is a compare-and-swap on the heads of both logs, as
// the coordinator's view has them. So a commit fails if a topology version that it has not considered exists, and a
// version cannot take effect at a snapshot that is already decided. The exception is a commit after which the newest
// version starts: every later version does too, so it does not compete with them.
//
// Each function sets previous_digest, applies the resulting heads to the view, notifies the other nodes, and then calls
// `callback`, whether or not it has appended anything.

#include "coordinator/coordinator_context.h"

namespace gridse::protocol {

// Of one append. etcd allows 128 operations and 1.5 MiB per transaction, and the last record is also the head.
inline constexpr std::size_t kAppendRecordLimit = 120;
inline constexpr std::size_t kAppendByteLimit = 600'000;

void append_commit(CoordinatorContext& context, CommitRecord record, Callback callback);

// Appends all of the consecutive `records`, or none.
void append_topologies(CoordinatorContext& context, std::vector<TopologyRecord> records, Callback callback);

}  // namespace gridse::protocol
