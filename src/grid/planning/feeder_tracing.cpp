#include "grid/planning/feeder_tracing.h"

#include <queue>

#include "grid/planning/substations.h"

namespace gridse::grid {
namespace {

struct Path {
  Index open_count = 0;
  double impedance = 0;  // sum of magnitudes, per unit
  FeederLabel feeder;
  Index vertex = 0;
  bool is_feeder_head = false;

  auto operator<=>(const Path&) const = default;
};

// Returns, by vertex, whether repeatedly removing the leaves outside substations removes it.
std::vector<bool> find_pendant_vertices(const NetworkGraph& graph, const Substations& substations) {
  std::vector<bool> is_pendant(graph.get_vertex_count());
  std::vector<Index> degrees(graph.get_vertex_count());
  const auto try_remove = [&](Index vertex) {
    const bool is_leaf = degrees[vertex] == 1 && !substations.ids[vertex];
    is_pendant[vertex] = is_pendant[vertex] || is_leaf;
    return is_leaf;
  };
  std::vector<Index> leaves;
  for (Index vertex = 0; vertex < graph.get_vertex_count(); ++vertex) {
    degrees[vertex] = graph.edges_by_vertex[vertex].size();
    if (try_remove(vertex)) {
      leaves.push_back(vertex);
    }
  }
  graph.search_vertices(std::move(leaves), [&](const Edge&, Index neighbor) {
    --degrees[neighbor];
    return try_remove(neighbor);
  });
  return is_pendant;
}

// Dijkstra's algorithm from all substations at once. A pendant vertex has only one path, so it bypasses the priority
// queue, whose order interleaves all feeders and misses the cache on large networks.
class FeederTracer {
 public:
  explicit FeederTracer(const NetworkGraph& graph)
      : graph_(graph),
        substations_(find_substations(graph)),
        is_pendant_(find_pendant_vertices(graph, substations_)),
        assignments_(graph.get_vertex_count()) {}

  std::vector<std::optional<BaseAssignment>> assign_vertices() && {
    for (Index vertex = 0; vertex < graph_.get_vertex_count(); ++vertex) {
      if (const std::optional<Id> id = substations_.ids[vertex]) {
        queue_.push({.feeder = {*id, FeederKind::kSubstation, *id}, .vertex = vertex});
      }
    }
    while (!pendant_stack_.empty() || !queue_.empty()) {
      const Path path = pop_path();
      if (assignments_[path.vertex]) {
        continue;
      }
      const VertexRole role = substations_.roles[path.vertex];
      assignments_[path.vertex] = {.feeder = path.feeder,
                                   .is_feeder_head = path.is_feeder_head,
                                   .is_pinned = role == VertexRole::kBusbar || role == VertexRole::kTransmission};
      graph_.visit_edges(path.vertex, [&](const Edge& edge, Index neighbor) { extend_path(path, edge, neighbor); });
    }
    return std::move(assignments_);
  }

 private:
  Path pop_path() {
    const Path path = pendant_stack_.empty() ? queue_.top() : pendant_stack_.back();
    if (pendant_stack_.empty()) {
      queue_.pop();
    } else {
      pendant_stack_.pop_back();
    }
    return path;
  }

  void extend_path(Path path, const Edge& edge, Index neighbor) {
    if (assignments_[neighbor] || substations_.ids[neighbor]) {
      return;
    }
    path.open_count += edge.is_closed() ? 0 : 1;
    path.impedance += 1 / std::sqrt(std::norm(graph_.compute_edge_model(edge).series_admittance));
    path.vertex = neighbor;
    path.is_feeder_head =
        path.feeder.kind == FeederKind::kSubstation && substations_.roles[neighbor] == VertexRole::kDistribution;
    if (path.is_feeder_head) {
      path.feeder = {edge.id, FeederKind::kFeeder, path.feeder.substation_id};
    }
    if (is_pendant_[neighbor]) {
      pendant_stack_.push_back(path);
    } else {
      queue_.push(path);
    }
  }

  const NetworkGraph& graph_;
  Substations substations_;
  std::vector<bool> is_pendant_;
  std::vector<std::optional<BaseAssignment>> assignments_;
  std::priority_queue<Path, std::vector<Path>, std::greater<>> queue_;
  std::vector<Path> pendant_stack_;
};

}  // namespace

std::vector<std::optional<BaseAssignment>> trace_feeders(const NetworkGraph& graph) {
  return FeederTracer(graph).assign_vertices();
}

}  // namespace gridse::grid
