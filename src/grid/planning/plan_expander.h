#pragma once

// What a planner needs for a per-phase network, whose plans it draws between nodes. conductors/conductor_plan.h
// implements it.

#include "grid/planning/network_plan.h"
#include "grid/topology_change.h"

namespace gridse::grid {

class PlanExpander {
 public:
  virtual ~PlanExpander() = default;

  // `change` is relative to the model's file, and replaces the previous change. Returns the IDs of the branches and
  // appliances at the conductors that gain or lose their supply.
  virtual std::vector<Id> set_topology(const TopologyChange& change) = 0;
  // Thread-safe.
  [[nodiscard]] virtual PlannedFeeder expand_feeder(const PlannedFeeder& feeder) const = 0;
};

}  // namespace gridse::grid
