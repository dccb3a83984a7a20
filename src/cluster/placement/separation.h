#pragma once

// Spreads replicas over machines and sites. A cluster without sites is the case of one site with an empty name.

#include <span>
#include <string>
#include <vector>

#include "cluster/cluster.h"

namespace gridse::protocol {

using NodeList = std::vector<const NodeDescription*>;
// NodeDescription::machine or NodeDescription::site.
using DomainField = std::string NodeDescription::*;

NodeList list_active_nodes(std::span<const NodeDescription> nodes);
NodeList list_active_nodes(std::span<const NodeDescription> nodes, NodeRole role);
std::vector<std::string> list_node_names(const NodeList& nodes);

// Returns the number of different values of `field`.
std::size_t count_domains(const NodeList& nodes, DomainField field);
// Returns the most nodes that have one value of `field`.
std::size_t count_largest_domain(const NodeList& nodes, DomainField field);

// Returns `count` of `candidates`, or all if there are fewer. They are on as many machines as possible, and no other
// such selection has fewer in its largest site. Among equals, the earlier candidate is preferred.
NodeList select_separate_nodes(NodeList candidates, std::size_t count);

// Whether `twins` are on as many machines as `twin_count` of `candidates` can be, and in two sites if those are.
bool are_twins_separate(const NodeList& twins, const NodeList& candidates, std::size_t twin_count);

// Whether `acknowledged`, a subset of `copies`, is a majority, and in two sites unless all copies are in one. If no
// site has a majority of `copies`, the first condition implies the second.
bool has_write_quorum(const NodeList& copies, const NodeList& acknowledged);

}  // namespace gridse::protocol
