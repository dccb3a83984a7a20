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

// Parses HOST or HOST@SITE into `machine` and `site`. Throws InputError for an invalid or repeated host, for hosts that
// cannot reach each other, and unless all or none have a site.
std::vector<protocol::NodeDescription> parse_hosts(const std::vector<std::string>& texts);

// Throws InputError unless the nodes are valid and survive what `config` promises.
void check_layout(const ClusterConfig& config);

struct LayoutOptions {
  // As for parse_hosts.
  std::vector<std::string> hosts;
  int base_port = kDefaultBasePort;
  // The defaults depend on the numbers of hosts and areas (docs/deployment.md).
  std::optional<std::size_t> gateway_count;
  std::optional<std::size_t> store_count;
  std::optional<std::size_t> worker_count;
  // Further hosts, each of which runs a consensus node, and a store if the others cannot separate the copies.
  std::vector<std::string> witness_hosts;
  std::size_t tolerated_failures = protocol::kDefaultToleratedFailures;
};

// The result survives `tolerated_failures` machines or one site, whatever the order of the hosts. Throws InputError
// for an invalid host or count, and with the reason if there is no such layout.
std::vector<NodeConfig> lay_out_nodes(const LayoutOptions& options, std::size_t area_count = 1);

// Returns 256 random bits in hexadecimal.
std::string generate_secret();

// Returns a name with a higher number than any of `nodes` with `role`. The cluster refuses the name of a removed node.
std::string choose_node_name(const std::vector<NodeConfig>& nodes, NodeRole role);

}  // namespace gridse::node
