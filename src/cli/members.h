#pragma once

#include "client/cluster_client.h"
#include "node/expansion.h"

namespace gridse::cli {

// Returns every node that the cluster has or had.
node::Members fetch_members(client::ClusterClient& client);

// Of a worker or a store. It is idempotent.
void register_node(client::ClusterClient& client, const node::NodeConfig& node);

}  // namespace gridse::cli
