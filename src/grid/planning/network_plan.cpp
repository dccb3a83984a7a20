#include "grid/planning/network_plan.h"

#include <algorithm>
#include <ranges>

namespace gridse::grid {

std::optional<Index> NetworkPlan::find_feeder(Id feeder_id) const {
  const auto match = std::ranges::lower_bound(feeders, feeder_id, {}, &PlannedFeeder::id);
  if (match == feeders.end() || match->id != feeder_id) {
    return std::nullopt;
  }
  return static_cast<Index>(match - feeders.begin());
}

std::vector<std::shared_ptr<const FeederPlan>> NetworkPlan::get_feeder_plans() const {
  std::vector<std::shared_ptr<const FeederPlan>> plans(feeders.size());
  std::ranges::transform(feeders, plans.begin(), &PlannedFeeder::plan);
  return plans;
}

std::vector<std::vector<Reading>> NetworkPlan::split_readings(std::span<const Reading> readings) const {
  std::vector<std::vector<Reading>> feeder_readings;
  feeder_readings.reserve(feeders.size());
  for (const PlannedFeeder& feeder : feeders) {
    const auto selection =
        std::views::transform(*feeder.sensor_indices, [&](Index sensor) -> const Reading& { return readings[sensor]; });
    feeder_readings.emplace_back(selection.begin(), selection.end());
  }
  return feeder_readings;
}

}  // namespace gridse::grid
