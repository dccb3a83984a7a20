#pragma once

// Divides a network into feeders and overlapping zones (docs/zones.md).
//
// A plan is a pure function of the network as loaded, the options, and the current statuses, taps and shunt
// admittances. The planner caches its previous plan only to share the feeders that did not change, so planners that
// reach one state along different paths return equal plans. IncrementalPlanner gives the same plans without keeping
// them.

#include "grid/network.h"
#include "grid/planning/network_plan.h"
#include "grid/topology_change.h"

namespace gridse::grid {

struct Topology;

struct PlannerOptions {
  // The approximate mean number of buses that an automatic zone owns; at least 1. An island of at most this many buses
  // is one zone. Unused for zones that the network file defines.
  Index target_zone_size = 60;
  // The approximate number of buses in an area of a cluster (cluster/areas.h); at least 1. Planner ignores it.
  Index target_area_size = 40'000;
};

// Not thread-safe. It holds no reference to any argument, and the plans that it returns are immutable.
class Planner {
 public:
  // `loaded` is the validated network with the statuses of its file, before any topology change.
  // Throws InputError for invalid options.
  // With `substation_areas` (BaseLayout::assign_areas), the plans are those of a cluster with these areas.
  explicit Planner(const Network& loaded, const PlannerOptions& options = {}, unsigned thread_count = 1,
                   const std::map<Id, Index>& substation_areas = {});
  Planner(Planner&&) noexcept;
  Planner& operator=(Planner&&) noexcept;
  ~Planner();

  // Returns the plan of the last replan, or that of the loaded network.
  [[nodiscard]] const NetworkPlan& get_plan() const;

  // `current` is the loaded network with any statuses, taps and shunt admittances. Compares every element with its
  // state in the previous plan.
  NetworkPlan replan_network(const Network& current);

 private:
  void rebuild_feeders(std::span<const Id> feeder_ids, unsigned thread_count);

  std::unique_ptr<Topology> topology_;
  NetworkPlan plan_;
};

inline NetworkPlan plan_network(const Network& network, const PlannerOptions& options = {}) {
  return Planner(network, options).get_plan();
}

}  // namespace gridse::grid
