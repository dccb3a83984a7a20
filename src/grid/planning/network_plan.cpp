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

std::vector<std::vector<Reading>> NetworkPlan::split_readings(std::span<const Reading> readings) const {
  std::vector<std::vector<Reading>> feeder_readings;
  feeder_readings.reserve(feeders.size());
  for (const PlannedFeeder& feeder : feeders) {
    std::vector<Reading>& selected = feeder_readings.emplace_back();
    selected.reserve(feeder.sensor_indices->size());
    for (auto sensor = feeder.sensor_indices->begin(); const ZonePlan& zone : feeder.plan->zones) {
      for (std::size_t index = 0; index < zone.sensors.size(); ++index, ++sensor) {
        selected.push_back(
            readings[zone.couplings ? (kPhaseCount * *sensor) + zone.couplings->channels[index].get_reading_offset()
                                    : *sensor]);
      }
      convert_channel_readings(zone, std::span(selected).last(zone.sensors.size()));
    }
  }
  return feeder_readings;
}

}  // namespace gridse::grid
