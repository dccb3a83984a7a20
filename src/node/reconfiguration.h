#pragma once

// `gridse reconfigure`: changes of an existing cluster's files that take effect when its machines restart
// (docs/sites.md).

#include "node/expansion.h"

namespace gridse::node {

struct ToleranceChange {
  // Every host as HOST@SITE, or none to keep the sites.
  std::vector<std::string> hosts;
  std::optional<std::size_t> tolerated_failures;
};

// Applies `change` to `config`, and adds the nodes that it needs on the existing hosts. Returns those. It reuses the
// nodes of an earlier call that are still joining. Throws InputError if that cannot give a valid layout.
std::vector<NodeConfig> plan_tolerance_change(const ToleranceChange& change, const Members& members,
                                              ClusterConfig& config);

// Saves `config`, and gives the host of each of `new_nodes` the files that its role needs.
void save_tolerance_change(const std::filesystem::path& site, const ClusterConfig& config,
                           const std::vector<NodeConfig>& new_nodes);

// Each of `replacements` is OLD=NEW. The nodes of the host OLD move to NEW with their names, ports and site, and refill
// their disks from the others. Needs no running cluster, and may be repeated after a failure. Throws InputError.
void replace_hosts(const std::filesystem::path& site, const std::vector<std::string>& replacements);

}  // namespace gridse::node
