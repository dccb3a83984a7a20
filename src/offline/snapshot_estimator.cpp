#include "offline/snapshot_estimator.h"

#include <algorithm>

namespace gridse::offline {

std::vector<ZoneEstimate> SnapshotEstimate::list_zones() const {
  std::vector<ZoneEstimate> zones;
  for (std::size_t feeder_index = 0; feeder_index < plan.feeders.size(); ++feeder_index) {
    const grid::PlannedFeeder& feeder = plan.feeders[feeder_index];
    std::span<const grid::Reading> remaining_readings = readings[feeder_index];
    for (std::size_t zone_index = 0; zone_index < feeder.plan->zones.size(); ++zone_index) {
      const grid::ZonePlan& zone = feeder.plan->zones[zone_index];
      zones.push_back(
          {feeder, zone, results[feeder_index].zones[zone_index], remaining_readings.first(zone.sensors.size())});
      remaining_readings = remaining_readings.subspan(zone.sensors.size());
    }
  }
  return zones;
}

SnapshotEstimator::SnapshotEstimator(const grid::Network& network, const SolverOptions& options)
    : loaded_network_(&network),

      options_(options),
      planner_(network, options.planner, options.thread_count),
      estimator_(get_plan().get_feeder_plans(), options.estimator, options.thread_count) {}

void SnapshotEstimator::set_topology(const grid::TopologyChange& change, const grid::ElementIndex& index) {
  if (change == change_) {
    return;
  }
  if (!changed_network_) {
    changed_network_ = *loaded_network_;
  }
  grid::apply_topology_change(inverse_change_, index, *changed_network_);
  inverse_change_ = grid::apply_topology_change(change, index, *changed_network_);
  change_ = change;
  const grid::NetworkPlan plan = planner_.replan_network(*changed_network_);
  estimator_.update_plans(plan.get_feeder_plans());
}

SnapshotEstimate SnapshotEstimator::estimate_snapshot(std::span<const grid::Reading> readings) const {
  SnapshotEstimate estimate{get_plan(), get_plan().split_readings(readings)};
  estimate.results = options_.converge ? estimator_.estimate_until_converged(estimate.readings)
                                       : estimator_.estimate(estimate.readings);
  return estimate;
}

}  // namespace gridse::offline
