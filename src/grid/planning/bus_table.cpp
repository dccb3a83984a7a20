#include "grid/planning/bus_table.h"

#include <algorithm>

namespace gridse::grid {

BusTable::BusTable(const NetworkGraph& graph, const BaseLayout& layout)
    : graph_(graph), layout_(layout), buses_(graph.get_vertex_count()) {
  std::iota(buses_.begin(), buses_.end(), 0U);
}

std::vector<Index> BusTable::update_buses(std::span<const Index> touched) {
  std::vector<Index> visited;
  std::vector<bool> is_visited(graph_.get_vertex_count());
  const auto try_visit = [&](Index vertex) {
    if (is_visited[vertex]) {
      return false;
    }
    is_visited[vertex] = true;
    visited.push_back(vertex);
    merged_members_.erase(vertex);
    buses_[vertex] = vertex;
    return true;
  };
  for (const Index seed : touched) {
    if (try_visit(seed)) {
      assign_linked_group(graph_.search_vertices(
          {seed}, [&](const Edge& edge, Index vertex) { return edge.is_closed_link() && try_visit(vertex); }));
    }
  }
  return visited;
}

std::span<const Index> BusTable::get_members(Index bus) const {
  const auto merged = merged_members_.find(bus);
  return merged == merged_members_.end() ? std::span(&buses_[bus], 1) : std::span(merged->second);
}

void BusTable::assign_linked_group(std::vector<Index> group) {
  const auto has_injection_sensor = [&](Index vertex) {
    return std::ranges::any_of(graph_.sensors_by_vertex[vertex],
                               [&](Index sensor) { return graph_.sensors[sensor].kind == SensorKind::kNodePower; });
  };
  if (group.size() == 1 || std::ranges::any_of(group, has_injection_sensor)) {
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
