#pragma once

// Splits a graph in two parts of given weights, with few edges between them. It uses only integers and no global state,
// so every machine gets the same parts.

#include <array>
#include <cstdint>
#include <vector>

#include "grid/types.h"

namespace gridse::grid {

struct WeightedVertex {
  std::int64_t weight = 0;
  // Both ends list an edge. Parallel edges are repeated.
  std::vector<Index> neighbors;
};

using WeightedGraph = std::vector<WeightedVertex>;

std::int64_t sum_weights(const WeightedGraph& graph);

// Returns the ascending vertex indices of each part. `graph` has at least two vertices, and neither part is empty. The
// first weighs within 3% of `first_weight`, unless single vertices are too heavy for that.
std::array<std::vector<Index>, 2> bisect_graph(const WeightedGraph& graph, std::int64_t first_weight);

// `vertices` is ascending.
WeightedGraph extract_subgraph(const WeightedGraph& graph, const std::vector<Index>& vertices);

}  // namespace gridse::grid
