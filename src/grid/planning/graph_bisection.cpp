#include "grid/planning/graph_bisection.h"

#include <algorithm>
#include <numeric>
#include <optional>
#include <set>
#include <tuple>

namespace gridse::grid {
namespace {

constexpr std::size_t kLandmarkCount = 8;
constexpr std::int64_t kWeightTolerancePercent = 3;

using Distances = std::vector<std::int64_t>;

// An unreachable vertex is farther than any other.
Distances compute_distances(const WeightedGraph& graph, Index source) {
  Distances distances(graph.size(), std::ssize(graph));
  distances[source] = 0;
  std::vector queue{source};
  for (std::size_t next = 0; next < queue.size(); ++next) {
    for (const Index neighbor : graph[queue[next]].neighbors) {
      if (distances[neighbor] < std::ssize(graph)) continue;
      distances[neighbor] = distances[queue[next]] + 1;
      queue.push_back(neighbor);
    }
  }
  return distances;
}

// Each landmark is the vertex farthest from the earlier ones.
std::vector<Distances> compute_landmark_distances(const WeightedGraph& graph) {
  std::vector<Distances> landmarks{compute_distances(graph, 0)};
  for (Distances nearest = landmarks.front(); landmarks.size() < std::min(kLandmarkCount, graph.size());) {
    landmarks.push_back(compute_distances(graph, std::ranges::max_element(nearest) - nearest.begin()));
    std::ranges::transform(nearest, landmarks.back(), nearest.begin(), std::ranges::min);
  }
  return landmarks;
}

class Bisection {
 public:
  // The first part starts as the vertices that are nearest to one landmark, relative to the other.
  Bisection(const WeightedGraph& graph, std::int64_t first_weight, const Distances& first, const Distances& second)
      : graph_(&graph),
        is_first_(graph.size()),
        excess_weight_(-first_weight),
        tolerance_(std::max(first_weight * kWeightTolerancePercent / 100, sum_weights(graph) / std::ssize(graph) / 2)) {
    std::vector<Index> order(graph.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, {}, [&](Index vertex) { return first[vertex] - second[vertex]; });
    move_vertex(order.front());
    while (first_count_ + 1 < graph.size() && excess_weight_ + (graph[order[first_count_]].weight / 2) < 0) {
      move_vertex(order[first_count_]);
    }
  }

  // Lower is better.
  [[nodiscard]] std::tuple<bool, std::int64_t, std::int64_t> get_cost() const {
    return {first_count_ == 0 || first_count_ == graph_->size(), std::max(std::abs(excess_weight_), tolerance_),
            cut_edge_count_};
  }
  [[nodiscard]] bool is_first(Index vertex) const { return is_first_[vertex]; }

  // One pass of Fiduccia and Mattheyses (1982): moves each vertex once, always the best one of the heavier part, and
  // keeps the best state. Returns whether that has a lower cost.
  bool refine_parts() {
    // By part: the vertices that have not moved, after their change of the cut.
    std::array<std::set<std::pair<std::int64_t, Index>>, 2> queues;
    const auto get_queue = [&](Index vertex) -> auto& { return queues.at(is_first_[vertex] ? 0 : 1); };
    for (Index vertex = 0; vertex < graph_->size(); ++vertex)
      get_queue(vertex).emplace(count_new_cut_edges(vertex), vertex);
    auto best_cost = get_cost();
    const auto start_cost = best_cost;
    std::vector<Index> moves_since_best;
    while (const auto entry = extract_first(queues.at(excess_weight_ > 0 ? 0 : 1))) {
      std::vector<Index> neighbors;
      std::ranges::copy_if((*graph_)[*entry].neighbors, std::back_inserter(neighbors), [&](Index neighbor) {
        return get_queue(neighbor).erase({count_new_cut_edges(neighbor), neighbor}) > 0;
      });
      move_vertex(*entry);
      for (const Index neighbor : neighbors) get_queue(neighbor).emplace(count_new_cut_edges(neighbor), neighbor);
      moves_since_best.push_back(*entry);
      if (get_cost() < best_cost) {
        best_cost = get_cost();
        moves_since_best.clear();
      }
    }
    for (const Index vertex : moves_since_best) move_vertex(vertex);
    return best_cost < start_cost;
  }

 private:
  static std::optional<Index> extract_first(std::set<std::pair<std::int64_t, Index>>& queue) {
    return queue.empty() ? std::nullopt : std::optional(queue.extract(queue.begin()).value().second);
  }

  // If `vertex` moves. Negative for a smaller cut.
  [[nodiscard]] std::int64_t count_new_cut_edges(Index vertex) const {
    std::int64_t count = 0;
    for (const Index neighbor : (*graph_)[vertex].neighbors) count += is_first_[neighbor] == is_first_[vertex] ? 1 : -1;
    return count;
  }

  void move_vertex(Index vertex) {
    const int sign = is_first_[vertex] ? -1 : 1;
    cut_edge_count_ += count_new_cut_edges(vertex);
    excess_weight_ += sign * (*graph_)[vertex].weight;
    first_count_ += sign;
    is_first_[vertex].flip();
  }

  const WeightedGraph* graph_;
  std::vector<bool> is_first_;
  std::size_t first_count_ = 0;
  std::int64_t excess_weight_;  // of the first part
  std::int64_t tolerance_;
  std::int64_t cut_edge_count_ = 0;
};

}  // namespace

std::int64_t sum_weights(const WeightedGraph& graph) {
  std::int64_t sum = 0;
  for (const WeightedVertex& vertex : graph) sum += vertex.weight;
  return sum;
}

std::array<std::vector<Index>, 2> bisect_graph(const WeightedGraph& graph, std::int64_t first_weight) {
  const std::vector<Distances> landmarks = compute_landmark_distances(graph);
  std::vector<Bisection> candidates;
  for (const Distances& first : landmarks) {
    for (const Distances& second : landmarks) {
      if (&first == &second) continue;
      Bisection& candidate = candidates.emplace_back(graph, first_weight, first, second);
      while (candidate.refine_parts()) {
      }
    }
  }
  const Bisection& best = *std::ranges::min_element(candidates, {}, &Bisection::get_cost);
  std::array<std::vector<Index>, 2> parts;
  for (Index vertex = 0; vertex < graph.size(); ++vertex) parts.at(best.is_first(vertex) ? 0 : 1).push_back(vertex);
  return parts;
}

WeightedGraph extract_subgraph(const WeightedGraph& graph, const std::vector<Index>& vertices) {
  WeightedGraph subgraph;
  for (const Index vertex : vertices) {
    subgraph.push_back({graph[vertex].weight});
    for (const Index neighbor : graph[vertex].neighbors) {
      if (const auto match = std::ranges::equal_range(vertices, neighbor); !match.empty()) {
        subgraph.back().neighbors.push_back(match.begin() - vertices.begin());
      }
    }
  }
  return subgraph;
}

}  // namespace gridse::grid
