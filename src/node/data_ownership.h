#pragma once

// A node's data directory records its cluster in the name of an empty file, where corruption cannot alter it.

#include "node/config.h"

namespace gridse::node {

// Records `config.cluster_id` in the directory of `node`, which the caller has locked. Data without such a record is
// taken as this cluster's. Another cluster's data is moved into a subdirectory if this one was created for a restore,
// and else causes InputError.
void claim_data_directory(const ClusterConfig& config, const NodeConfig& node);

}  // namespace gridse::node
