#pragma once

// `gridse add`: further machines for a running cluster (docs/placement.md).

#include <functional>
#include <map>
#include <set>

#include "node/layout.h"

namespace gridse::node {

struct ExpansionOptions {
  std::filesystem::path site;      // The output directory of `gridse init`.
  std::vector<std::string> hosts;  // As for parse_hosts.
  std::vector<NodeRole> roles;     // Each host gets one node of each.
  int base_port = kDefaultBasePort;
};

// What a running cluster knows of a node that it has or had.
struct Member {
  bool is_joining = false;
  bool is_removed = false;
  std::optional<NodeConfig> added_node;  // Absent for a node of `gridse init`.
};
// By name.
using Members = std::map<std::string, Member>;

Member get_member(const Members& members, const std::string& name);
// Adds the nodes that `config` lacks: those of a call that failed, and the removed nodes of a host that has returned.
std::vector<NodeConfig> list_known_nodes(const ClusterConfig& config, const Members& members);
// Throws InputError unless `site` is the output directory of `gridse init`.
ClusterConfig load_changeable_config(const std::filesystem::path& site);

// Passes each new node to `register_node`, and then writes the machines' directories. A repeated call reuses the nodes
// that are still joining. A host may return once its previous nodes are removed. Throws InputError.
void add_machines(const ExpansionOptions& options, const Members& members,
                  const std::function<void(const NodeConfig&)>& register_node);

// Returns the hosts of `config` whose nodes are all removed.
std::set<std::string> list_retired_hosts(const ClusterConfig& config, const Members& members);

}  // namespace gridse::node
