#include "protocol/slices.h"

namespace gridse::protocol {

Digest compute_frame_digest(const grid::SensorCatalog& catalog, std::span<const grid::SensorReading> frame) {
  ReadingPacker packer(frame.size());
  for (const auto& [sensor, reading] : frame) {
    packer.append_reading(catalog.get_entries()[sensor].sensor.id, reading);
  }
  return compute_digest(packer.get_bytes());
}

FeederRoutes::FeederRoutes(const grid::FeederPlan& plan, const grid::SensorCatalog& catalog) {
  for (const grid::ZonePlan& zone : plan.zones) {
    for (const grid::PlanSensor& plan_sensor : zone.sensors) {
      if (const std::optional<Index> sensor = catalog.find_sensor(plan_sensor.id)) {
        routes_by_stream_[catalog.get_entries()[*sensor].stream].push_back(
            {*sensor, sensor_count_, plan_sensor.default_variance});
      }
      ++sensor_count_;
    }
  }
  for (auto& [stream, routes] : routes_by_stream_) {
    std::ranges::sort(routes, {}, &Route::sensor);
  }
}

FeederRoutes::FeederRoutes(std::span<const std::shared_ptr<const FeederRoutes>> members) {
  for (const std::shared_ptr<const FeederRoutes>& member : members) {
    for (const auto& [stream, member_routes] : member->routes_by_stream_) {
      std::vector<Route>& routes = routes_by_stream_[stream];
      for (const Route& route : member_routes) {
        routes.push_back({route.sensor, sensor_count_ + route.position, route.default_variance});
      }
      std::ranges::inplace_merge(routes, routes.end() - std::ssize(member_routes), {}, &Route::sensor);
    }
    sensor_count_ += member->sensor_count_;
  }
}

Slice FeederRoutes::extract_slice(Index stream, std::span<const grid::SensorReading> frame) const {
  const std::vector<Route>& routes = routes_by_stream_.at(stream);
  Slice slice;
  ReadingPacker packer(routes.size());
  auto entry = frame.begin();
  for (const Route& route : routes) {
    if (entry != frame.end() && entry->sensor < route.sensor) {
      entry = std::ranges::lower_bound(entry, frame.end(), route.sensor, {}, &grid::SensorReading::sensor);
    }
    if (entry != frame.end() && entry->sensor == route.sensor) {
      packer.append_reading(route.position, (entry++)->reading, route.default_variance);
      slice.set_reading_count(slice.reading_count() + 1);
    }
  }
  slice.set_readings(std::string(packer.get_bytes()));
  return slice;
}

}  // namespace gridse::protocol
