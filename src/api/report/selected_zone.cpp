#include "api/report/selected_zone.h"

#include "cluster/readings/slices.h"

namespace gridse::api {
namespace {

void attach_readings(const std::vector<grid::Reading>& readings, std::span<SelectedZone> feeder_zones) {
  auto first = readings.begin();
  for (SelectedZone& zone : feeder_zones) {
    const auto last = first + std::ssize(zone.plan->sensors);
    if (!zone.is_stale()) {
      zone.readings.assign(first, last);
    }
    first = last;
  }
}

}  // namespace

std::vector<SelectedZone> select_zones(const protocol::Estimate& estimate, const protocol::EstimateFilter& filter) {
  std::vector<SelectedZone> zones;
  for (const protocol::FeederEstimate& feeder : estimate.feeders) {
    for (std::size_t index = 0; const grid::ZonePlan& plan : feeder.plan->zones) {
      zones.push_back({&estimate, &feeder, &plan, &feeder.shard->result.zones.at(index++)});
    }
    if (feeder.inputs) {
      std::vector<grid::Reading> readings = protocol::assemble_sensor_readings(*feeder.inputs, feeder.plan->zones);
      std::ranges::for_each(readings, &grid::Reading::drop_if_frozen);
      attach_readings(readings, std::span(zones).last(feeder.plan->zones.size()));
    }
  }
  std::erase_if(zones, [&filter](const SelectedZone& zone) { return !filter.matches_zone(*zone.plan); });
  std::ranges::stable_sort(zones, {}, [](const SelectedZone& zone) { return zone.plan->feeder_id; });
  return zones;
}

}  // namespace gridse::api
