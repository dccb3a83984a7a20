#include "grid/planning/topology.h"

namespace gridse::grid {

std::vector<Id> Topology::update_feeders(std::span<const Index> touched) {
  std::set<Id> feeder_ids;
  std::set<Index> changed_buses;
  for (const Index vertex : buses.update_buses(touched)) {
    changed_buses.insert(buses.get_bus(vertex));
  }
  for (const auto& [vertex, previous_state] : feeders.update_states(touched)) {
    changed_buses.insert(buses.get_bus(vertex));
    feeder_ids.insert(previous_state.feeder.id);
  }
  for (const Index vertex : touched) {
    feeder_ids.insert(get_owner(vertex).id);
  }
  // A changed bus is also in the plans of its neighbors, as overlap. Any of its members may have been its owner.
  for (const Index bus : changed_buses) {
    for (const Index member : buses.get_members(bus)) {
      feeder_ids.insert(feeders.get_state(member).feeder.id);
      graph.visit_edges(member, [&](const Edge& edge, Index neighbor) {
        if (edge.is_closed()) {
          feeder_ids.insert(get_owner(neighbor).id);
        }
      });
    }
  }
  return {feeder_ids.begin(), feeder_ids.end()};
}

}  // namespace gridse::grid
