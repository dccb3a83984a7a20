#pragma once

// The role of a node that runs areas and regions for the coordinators, and passes heartbeats up and notices down
// (docs/architecture.md#large-networks). It has no durable state.

#include <memory>

#include "cluster/cluster.h"

namespace gridse::protocol {

std::unique_ptr<Role> make_area_node(Environment& environment, const ClusterDescription& cluster);

}  // namespace gridse::protocol
