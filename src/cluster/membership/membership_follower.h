#pragma once

// Keeps Environment::get_membership current. It runs beside the role of every node. Coordinators poll etcd and push
// each new record to all nodes; the others poll the coordinators, in case a push is lost.

#include <memory>

#include "cluster/cluster.h"

namespace gridse::protocol {

std::unique_ptr<Role> make_membership_follower(Environment& environment, const ClusterDescription& configured_cluster,
                                               NodeRole role);

}  // namespace gridse::protocol
