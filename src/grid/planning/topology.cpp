#include "grid/planning/topology.h"

namespace gridse::grid {

VerticesByFeeder Topology::apply_changes(std::span<const Index> touched) {
  VerticesByFeeder dirty_feeders;
  std::vector<Index> changed_vertices = buses.update_buses(touched);
  for (const auto& [vertex, previous_feeder_id] : feeders.update_states(touched)) {
    changed_vertices.push_back(vertex);
    dirty_feeders.try_emplace(previous_feeder_id);
  }

  // A feeder's plan depends on its own buses and on their neighbors. Any member of a bus may have been its owner.
  std::vector<bool> is_bus_visited(graph.get_vertex_count());
  for (const Index vertex : changed_vertices) {
    const Index bus = buses.get_bus(vertex);
    if (is_bus_visited[bus]) {
      continue;
    }
    is_bus_visited[bus] = true;
    for (const Index member : buses.get_members(bus)) {
      dirty_feeders.try_emplace(feeders.get_state(member).feeder.id);
      graph.visit_edges(member,
                        [&](const Edge&, Index neighbor) { dirty_feeders.try_emplace(get_owner(neighbor).id); });
    }
  }

  feeders.collect_vertices(dirty_feeders);
  for (auto& [feeder_id, vertices] : dirty_feeders) {
    std::erase_if(vertices, [&](Index vertex) { return buses.get_bus(vertex) != vertex; });
  }
  return dirty_feeders;
}

}  // namespace gridse::grid
