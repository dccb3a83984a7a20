#pragma once

// Assigns roles and ports to machines.

#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include "node/config.h"

namespace gridse::node {

inline constexpr int kDefaultBasePort = 7400;

// Returns a configuration with a new ID, secret and token, and no nodes.
ClusterConfig create_cluster_config(protocol::Duration period);

// Returns a complete cluster on 127.0.0.1 in which each node is its own failure domain. The gateways' HTTP ports are
// `base_port` and the next one. Only the workers' ports depend on `worker_count`.
std::vector<NodeConfig> lay_out_local_nodes(std::size_t worker_count, int base_port);

struct LayoutOptions {
  std::vector<std::string> hosts;
  int base_port = kDefaultBasePort;
  // The defaults depend on the numbers of hosts and areas (docs/deployment.md).
  std::optional<std::size_t> gateway_count;
  std::optional<std::size_t> store_count;
  std::optional<std::size_t> worker_count;
  // Further hosts, each of which runs only a consensus node.
  std::vector<std::string> witness_hosts;
};

// Throws InputError for an invalid host or count.
void check_layout_options(const LayoutOptions& options);

// Consecutive nodes of a role are on different hosts. Throws InputError.
std::vector<NodeConfig> lay_out_nodes(const LayoutOptions& options, std::size_t area_count = 1);

// Returns 256 random bits in hexadecimal.
std::string generate_secret();

// Returns a name with a higher number than any of `nodes` with `role`. The cluster refuses the name of a removed node.
std::string choose_node_name(const std::vector<NodeConfig>& nodes, NodeRole role);

}  // namespace gridse::node
