#pragma once

// Cuts a mesh into halves along a minimum cut (journal/network-shapes.md).
//
// Two sides grow from distant vertices. Each takes all that it can reach past a maximum flow to the other. The smaller
// side then takes one vertex beyond its cut, if possible one that leaves the flow unchanged.

#include "grid/planning/network_graph.h"

namespace gridse::grid {

// Returns two parts of `vertices`, which must be at least 20, or nothing if no balanced cut has at most `cut_limit`
// closed edges.
std::optional<std::array<std::vector<Index>, 2>> bisect_vertices(const NetworkGraph& graph,
                                                                 std::span<const Index> vertices, Index cut_limit);

}  // namespace gridse::grid
