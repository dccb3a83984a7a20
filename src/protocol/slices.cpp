#include "protocol/slices.h"

namespace gridse::protocol {

Digest compute_frame_digest(const grid::SensorCatalog& catalog, std::span<const grid::SensorReading> frame) {
  ReadingPacker packer(frame.size());
  constexpr std::size_t kScoreByteCount = 3;
  std::size_t score = 0;
  for (const auto& [sensor, reading] : frame) {
    const std::size_t value_count = (reading.is_usable(0) ? 1 : 0) + (reading.is_usable(1) ? 1 : 0);
    score += value_count * (grid::kOriginNames.size() - static_cast<std::size_t>(reading.origin));
    packer.append_reading(catalog.get_entries()[sensor].sensor.id, reading);
  }
  Digest digest = compute_digest(packer.get_bytes());
  for (std::size_t index = 0; index < kScoreByteCount; ++index) {
    digest[kScoreByteCount - 1 - index] = static_cast<char>(~score >> (8 * index));
  }
  return digest;
}

FeederRoutes::FeederRoutes(const grid::FeederPlan& plan, const grid::SensorCatalog& catalog) {
  for (const grid::ZonePlan& zone : plan.zones) {
    for (const grid::PlanSensor& plan_sensor : zone.sensors) {
      if (const std::optional<Index> sensor = catalog.find_sensor(plan_sensor.id)) {
        const Index stream = catalog.get_entries()[*sensor].stream;
        const std::vector<Index>& stream_sensors = catalog.get_stream_sensors(stream);
        const auto frame_index =
            static_cast<Index>(std::ranges::lower_bound(stream_sensors, *sensor) - stream_sensors.begin());
        routes_by_stream_[stream].push_back({*sensor, frame_index, sensor_count_, plan_sensor.default_variance});
      }
      ++sensor_count_;
    }
  }
}

FeederRoutes::FeederRoutes(std::span<const std::shared_ptr<const FeederRoutes>> members) {
  for (const std::shared_ptr<const FeederRoutes>& member : members) {
    for (const auto& [stream, member_routes] : member->routes_by_stream_) {
      std::vector<Route>& routes = routes_by_stream_[stream];
      for (const Route& route : member_routes) {
        routes.push_back({route.sensor, route.frame_index, sensor_count_ + route.position, route.default_variance});
      }
    }
    sensor_count_ += member->sensor_count_;
  }
}

Slice FeederRoutes::extract_slice(Index stream, std::span<const grid::SensorReading> frame) const {
  const std::vector<Route>& routes = routes_by_stream_.at(stream);
  Slice slice;
  ReadingPacker packer(routes.size());
  for (const Route& route : routes) {
    const bool is_at_index = route.frame_index < frame.size() && frame[route.frame_index].sensor == route.sensor;
    const auto entry = is_at_index ? frame.begin() + route.frame_index
                                   : std::ranges::lower_bound(frame, route.sensor, {}, &grid::SensorReading::sensor);
    if (entry != frame.end() && entry->sensor == route.sensor) {
      packer.append_reading(route.position, entry->reading, route.default_variance);
      slice.set_reading_count(slice.reading_count() + 1);
    }
  }
  slice.set_readings(std::string(packer.get_bytes()));
  return slice;
}

}  // namespace gridse::protocol
