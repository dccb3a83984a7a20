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

// Dijkstra's algorithm from all substations at once.
class FeederTracer {
 public:
  FeederTracer(const Network& network, const NetworkGraph& graph)
      : network_(network),
        graph_(graph),
        substations_(find_substations(graph)),
        assignments_(graph.get_vertex_count()) {}

  std::vector<std::optional<BaseAssignment>> assign_vertices() && {
    for (Index vertex = 0; vertex < graph_.get_vertex_count(); ++vertex) {
      if (const std::optional<Id> id = substations_.ids[vertex]) {
        queue_.push({.feeder = {*id, FeederKind::kSubstation, *id}, .vertex = vertex});
      }
    }
    while (!queue_.empty()) {
      const Path path = queue_.top();
      queue_.pop();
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
  void extend_path(Path path, const Edge& edge, Index neighbor) {
    if (assignments_[neighbor] || substations_.ids[neighbor]) {
      return;
    }
    path.open_count += edge.is_closed() ? 0 : 1;
    path.impedance += 1 / std::sqrt(std::norm(graph_.compute_edge_model(network_, edge).series_admittance));
    path.vertex = neighbor;
    path.is_feeder_head =
        path.feeder.kind == FeederKind::kSubstation && substations_.roles[neighbor] == VertexRole::kDistribution;
    if (path.is_feeder_head) {
      path.feeder = {edge.id, FeederKind::kFeeder, path.feeder.substation_id};
    }
    queue_.push(path);
  }

  const Network& network_;
  const NetworkGraph& graph_;
  Substations substations_;
  std::vector<std::optional<BaseAssignment>> assignments_;
  std::priority_queue<Path, std::vector<Path>, std::greater<>> queue_;
};

}  // namespace

std::vector<std::optional<BaseAssignment>> trace_feeders(const Network& network, const NetworkGraph& graph) {
  return FeederTracer(network, graph).assign_vertices();
}

}  // namespace gridse::grid
