#pragma once

#include "grid/reading.h"
#include "reader/estimate.h"

namespace gridse::api {

// One zone of an Estimate, into which the pointers point.
struct SelectedZone {
  const protocol::Estimate* estimate = nullptr;
  const protocol::FeederEstimate* feeder = nullptr;
  const grid::ZonePlan* plan = nullptr;
  const estimation::ZoneResult* result = nullptr;
  // One per ZonePlan::sensors, before grid::convert_channel_readings. Empty if the zone is stale or the inputs were not
  // loaded.
  std::vector<grid::Reading> readings;

  [[nodiscard]] bool is_stale() const { return result->status == estimation::ZoneStatus::kStale; }
  [[nodiscard]] bool owns_node(const grid::PlanNode& node) const { return node.bus < plan->owned_bus_count; }
  // A border bus that a stale zone owns is stale in every zone, even if a neighbor's readings determine it.
  [[nodiscard]] const estimation::BusEstimate& get_bus_estimate(const grid::PlanNode& node) const {
    static constexpr estimation::BusEstimate kStaleBus{.status = estimation::BusStatus::kStale};
    return is_stale() || estimate->stale_border_bus_ids.contains(node.id) ? kStaleBus : result->buses.at(node.bus);
  }
};

// Returns the zones that own a bus that `filter` matches, by feeder ID and then by zone ID.
std::vector<SelectedZone> select_zones(const protocol::Estimate& estimate, const protocol::EstimateFilter& filter);

}  // namespace gridse::api
