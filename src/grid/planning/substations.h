#pragma once

// Finds the substations of a network from its voltage levels and its connected sources (docs/zones.md).

#include "grid/planning/network_graph.h"

namespace gridse::grid {

enum class VertexRole : std::uint8_t {
  kDistribution,    // below the busbars, or in a part of the network without any
  kTransmission,    // on a voltage level that supplies substations
  kBusbar,          // the low-voltage side of a substation transformer, or a distribution node with a source
  kLinkedToBusbar,  // joined to a busbar by closed links
};

struct Substations {
  // Both by vertex. A substation consists of busbars, and of the vertices outside the distribution level that links
  // and transformers join to them. Its ID is the smallest ID of its busbar nodes.
  std::vector<VertexRole> roles;
  std::vector<std::optional<Id>> ids;
};

Substations find_substations(const NetworkGraph& graph);

}  // namespace gridse::grid
