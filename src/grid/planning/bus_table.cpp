#include "grid/planning/bus_table.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

namespace gridse::grid {

BusTable::BusTable(const NetworkGraph& graph, const BaseLayout& layout)
    : graph_(graph), layout_(layout), buses_(graph.get_vertex_count()) {
  std::iota(buses_.begin(), buses_.end(), 0U);
  std::vector<Index> linked_vertices;
  for (const Edge& edge : graph.edges) {
    if (edge.is_closed_link()) {
      linked_vertices.insert(linked_vertices.end(), edge.vertices.begin(), edge.vertices.end());
    }
  }
  update_buses(linked_vertices);
}

std::vector<Index> BusTable::update_buses(std::span<const Index> touched) {
  std::vector<Index> visited;
  boost::unordered_flat_set<Index> visited_set;
  const auto try_visit = [&](Index vertex) {
    if (!visited_set.insert(vertex).second) {
      return false;
    }
    visited.push_back(vertex);
    merged_members_.erase(vertex);
    buses_[vertex] = vertex;
    return true;
  };
  for (const Index seed : touched) {
    if (has_link(seed) && try_visit(seed)) {
      assign_linked_group(graph_.search_vertices({seed}, [&](const Edge& edge, Index vertex) {
        return edge.is_closed_link() && !layout_.is_area_tie(edge) && try_visit(vertex);
      }));
    }
  }
  return visited;
}

std::span<const Index> BusTable::get_members(Index bus) const {
  const auto merged = merged_members_.find(bus);
  return merged == merged_members_.end() ? std::span(&buses_[bus], 1) : std::span(merged->second);
}

bool BusTable::has_link(Index vertex) const {
  return std::ranges::any_of(graph_.edges_by_vertex[vertex],
                             [&](Index edge) { return graph_.edges[edge].kind == BranchKind::kLink; });
}

void BusTable::assign_linked_group(std::vector<Index> group) {
  const auto has_injection_sensor = [&](Index vertex) {
    return std::ranges::any_of(graph_.sensors_by_vertex[vertex],
                               [&](Index sensor) { return graph_.sensors[sensor].kind == SensorKind::kNodePower; });
  };
  if (group.size() == 1 || !graph_.merges_links || std::ranges::any_of(group, has_injection_sensor)) {
    return;
  }
  std::ranges::sort(group, {}, [&](Index vertex) { return graph_.vertices[vertex].id; });
  const auto busbar = std::ranges::find_if(group, [&](Index vertex) {
    return layout_.vertices[vertex].is_pinned && layout_.vertices[vertex].feeder.kind == FeederKind::kSubstation;
  });
  const Index bus = busbar == group.end() ? group.front() : *busbar;
  for (const Index vertex : group) {
    buses_[vertex] = bus;
  }
  merged_members_.emplace(bus, std::move(group));
}

}  // namespace gridse::grid
