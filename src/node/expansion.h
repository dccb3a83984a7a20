#pragma once

// `gridse add`: further machines for a running cluster (docs/placement.md).

#include <functional>
#include <set>

#include "node/layout.h"

namespace gridse::node {

struct ExpansionOptions {
  std::filesystem::path site;  // The output directory of `gridse init`.
  std::vector<std::string> hosts;
  std::vector<NodeRole> roles;  // Each host gets one node of each.
  int base_port = kDefaultBasePort;
};

// Passes each new node to `register_node`, and then writes the machines' directories, so a call that failed can be
// repeated. A host may return once none of its previous nodes is among `member_names`. Throws InputError.
void add_machines(const ExpansionOptions& options, const std::set<std::string>& member_names,
                  const std::function<void(const NodeConfig&)>& register_node);

}  // namespace gridse::node
