#pragma once

// Partitions a subgraph into connected clusters with few cut edges (journal/zone-drawing.md).
//
// Pendant trees are contracted from the leaves inward, which costs one cut edge per cluster. In the meshed remainder,
// small clusters merge with their most strongly connected neighbor while the size threshold doubles.

#include "grid/planning/network_graph.h"

namespace gridse::grid {

// Returns the clusters of the subgraph that `vertices` induces, each in the order of `vertices`.
//
// Sizes count buses: a closed link is never cut, and its vertices count once. The mean size is close to `target_size`,
// and a connected subgraph of at most `target_size` buses is one cluster. An open edge only attaches a small cluster
// that has no closed edge to another.
std::vector<std::vector<Index>> cluster_vertices(const NetworkGraph& graph, std::span<const Index> vertices,
                                                 Index target_size);

}  // namespace gridse::grid
