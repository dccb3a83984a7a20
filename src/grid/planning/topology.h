#pragma once

// The planner's model of the network under the current statuses, which it updates incrementally.

#include "grid/planning/bus_table.h"
#include "grid/planning/feeder_assignment.h"

namespace gridse::grid {

struct Topology {
  // The first call of apply_changes must list every vertex.
  Topology(const Network& loaded, Index target_zone_size)
      : graph(loaded), layout(draw_base_layout(loaded, graph, target_zone_size)) {}
  Topology(const Topology&) = delete;
  Topology& operator=(const Topology&) = delete;

  // Updates `buses` and `feeders` after `graph` was refreshed at the vertices `touched`. Returns the buses, possibly
  // none, of every feeder whose plan may have changed.
  VerticesByFeeder apply_changes(std::span<const Index> touched);

  // Returns the feeder that owns the bus of `vertex`.
  [[nodiscard]] const FeederLabel& get_owner(Index vertex) const {
    return feeders.get_state(buses.get_bus(vertex)).feeder;
  }

  NetworkGraph graph;
  BaseLayout layout;
  BusTable buses{graph, layout};
  FeederAssignment feeders{graph, layout};
};

}  // namespace gridse::grid
