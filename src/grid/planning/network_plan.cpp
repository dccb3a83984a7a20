#include "grid/planning/network_plan.h"

#include <algorithm>

#include "grid/components.h"
#include "grid/couplings.h"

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

std::vector<Index> PlannedFeeder::list_reading_indices() const {
  std::vector<Index> indices = *sensor_indices;
  for (auto next = indices.begin(); const ZonePlan& zone : plan->zones) {
    for (std::size_t sensor = 0; sensor < zone.sensors.size(); ++sensor, ++next) {
      if (zone.couplings) *next = (kPhaseCount * *next) + zone.couplings->channels[sensor].get_reading_offset();
    }
  }
  return indices;
}

std::vector<std::vector<Reading>> NetworkPlan::split_readings(std::span<const Reading> readings) const {
  std::vector<std::vector<Reading>> feeder_readings;
  feeder_readings.reserve(feeders.size());
  for (const PlannedFeeder& feeder : feeders) {
    std::vector<Reading>& selected = feeder_readings.emplace_back();
    selected.reserve(feeder.sensor_indices->size());
    for (const Index reading : feeder.list_reading_indices()) {
      selected.push_back(readings[reading]);
    }
    for (std::span remaining(selected); const ZonePlan& zone : feeder.plan->zones) {
      convert_channel_readings(zone, remaining);
      remaining = remaining.subspan(zone.sensors.size());
    }
  }
  return feeder_readings;
}

}  // namespace gridse::grid
