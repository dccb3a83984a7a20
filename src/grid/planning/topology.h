#pragma once

// The planner's model of the network under the current statuses, which it updates incrementally.

#include "grid/planning/bus_table.h"
#include "grid/planning/feeder_assignment.h"

namespace gridse::grid {

struct Topology {
  // `current_graph` may hold any states.
  Topology(NetworkGraph current_graph, BaseLayout base_layout)
      : graph(std::move(current_graph)), layout(std::move(base_layout)) {}
  Topology(const Topology&) = delete;
  Topology& operator=(const Topology&) = delete;

  // Updates `buses` and `feeders` after states of `graph` changed at the vertices `touched`. Returns the ascending IDs
  // of the feeders whose plans may have changed, appeared or disappeared.
  std::vector<Id> update_feeders(std::span<const Index> touched);

  // Returns the feeder that owns the bus of `vertex`.
  [[nodiscard]] FeederLabel get_owner(Index vertex) const { return feeders.get_state(buses.get_bus(vertex)).feeder; }

  NetworkGraph graph;
  BaseLayout layout;
  BusTable buses{graph, layout};
  FeederAssignment feeders{graph, layout};
};

}  // namespace gridse::grid
