#include "grid/planning/graph_bisection.h"

#include <gmock/gmock.h>

namespace gridse::grid {
namespace {

void add_edge(WeightedGraph& graph, Index from, Index to) {
  graph[from].neighbors.push_back(to);
  graph[to].neighbors.push_back(from);
}

TEST(GraphBisectionTest, CutsASquareLatticeAlongARow) {
  constexpr Index kSide = 20;
  WeightedGraph graph(std::size_t{kSide} * kSide, {1});
  for (Index vertex = 0; vertex < graph.size(); ++vertex) {
    if (vertex % kSide > 0) add_edge(graph, vertex, vertex - 1);
    if (vertex >= kSide) add_edge(graph, vertex, vertex - kSide);
  }
  const auto [first, second] = bisect_graph(graph, 200);
  EXPECT_NEAR(first.size(), 200, 6);
  EXPECT_EQ(first.size() + second.size(), graph.size());
  std::size_t cut_edge_count = 0;
  for (const Index vertex : first) {
    for (const Index neighbor : graph[vertex].neighbors) cut_edge_count += std::ranges::count(second, neighbor);
  }
  EXPECT_EQ(cut_edge_count, kSide);
}

TEST(GraphBisectionTest, NeitherPartIsEmptyBesideAHeavyVertex) {
  for (const WeightedGraph& graph : {WeightedGraph{{1000}, {0}}, WeightedGraph{{1}, {1000}, {1}}}) {
    EXPECT_THAT(bisect_graph(graph, 500), testing::Each(testing::Not(testing::IsEmpty())));
  }
}

}  // namespace
}  // namespace gridse::grid
