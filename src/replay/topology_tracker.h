#pragma once

// A scenario states its statuses and taps relative to the network file, but the cluster takes each change relative to
// its newest version. This class tracks the cluster's state and converts the first form into the second.

#include <map>

#include "grid/topology_change.h"

namespace gridse::replay {

class TopologyTracker {
 public:
  // Both arguments must outlive this object. The tracked state starts as that of `network`.
  TopologyTracker(const grid::Network& network, const grid::ElementIndex& index) : network_(network), index_(index) {}

  // Records a valid change that the cluster has applied.
  void record_change(const grid::TopologyChange& change);

  // Returns the change from the tracked state to the network with `deviation` applied, and records it. The change is
  // empty if the two states are equal.
  grid::TopologyChange advance_to_state(const grid::TopologyChange& deviation);

  // Returns every status and the tap position that the element has in the tracked state.
  [[nodiscard]] grid::ElementChange get_state(Id id) const;

 private:
  // Returns every status and the tap position that the element has in the network.
  [[nodiscard]] grid::ElementChange get_initial_state(Id id) const;

  const grid::Network& network_;
  const grid::ElementIndex& index_;
  // The complete state of each element that differs from its initial state.
  std::map<Id, grid::ElementChange> changed_states_;
};

}  // namespace gridse::replay
