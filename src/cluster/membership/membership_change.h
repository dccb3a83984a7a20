#pragma once

// Changes of the MembershipRecord in etcd. A node's state only advances: joining, active, draining, removed. Operators
// request the first and the third, and coordinators the others (coordinator/membership_monitor.h).

#include "cluster/future.h"
#include "cluster/membership/membership.h"

namespace gridse::protocol {

// Applies `edit` to the current record, by compare-and-swap. `edit` must be idempotent, since it runs again after a
// conflict. The result is the new record, an exception of `edit`, or UnavailableError.
Future<MembershipRecord> change_membership(Environment& environment,
                                           const std::function<void(MembershipRecord&)>& edit);

// The edits. They take the configured nodes, with or without an earlier record applied.

// Throws InputError if another node has or had the name.
void add_member(const std::vector<NodeDescription>& nodes, MembershipRecord::Member member, MembershipRecord& record);
// Does nothing if the node has reached `state`. Throws NotFoundError for an unknown name, and InputError for another
// role than worker and store, or if the active nodes that remain would have fewer machines than a feeder or a blob has
// replicas, or would not survive the loss of a site.
void advance_member(ClusterDescription cluster, const std::string& name, NodeState state, MembershipRecord& record);

// Returns the state of a node that is configured or added.
NodeState get_member_state(const MembershipRecord& record, const std::string& name);

}  // namespace gridse::protocol
