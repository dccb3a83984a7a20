#include "cluster/readings/slices.h"

#include "cluster/readings/packed_readings.h"

namespace gridse::protocol {

Digest compute_frame_digest(const grid::SensorCatalog& catalog, std::span<const grid::SensorReading> frame) {
  ReadingPacker packer(frame.size());
  constexpr std::size_t kScoreByteCount = 3;
  std::size_t score = 0;
  std::string phases;
  for (const auto& [sensor, reading] : frame) {
    const std::size_t value_count = (reading.is_usable(0) ? 1 : 0) + (reading.is_usable(1) ? 1 : 0);
    score += value_count * (grid::kOriginNames.size() - static_cast<std::size_t>(reading.origin));
    packer.append_reading(catalog.get_reading_entry(sensor).sensor.id, reading);
    if (catalog.is_three_phase()) phases.push_back(static_cast<char>(sensor % grid::kPhaseCount));
  }
  Digest digest = compute_digest(packer.get_bytes());
  if (!phases.empty()) digest = compute_digest(digest + phases);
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
        const Index offset =
            zone.couplings ? zone.couplings->channels[&plan_sensor - zone.sensors.data()].get_reading_offset() : 0;
        routes_by_stream_[stream].push_back({.sensor = (catalog.get_readings_per_sensor() * *sensor) + offset,
                                             .position = sensor_count_,
                                             .model = make_reading_model(zone, plan_sensor)});
      }
      ++sensor_count_;
    }
  }
  sort_routes();
}

FeederRoutes::FeederRoutes(std::span<const std::shared_ptr<const FeederRoutes>> members) {
  for (const std::shared_ptr<const FeederRoutes>& member : members) {
    for (const auto& [stream, member_routes] : member->routes_by_stream_) {
      std::vector<Route>& routes = routes_by_stream_[stream];
      for (const Route& route : member_routes) {
        routes.emplace_back(route).position += sensor_count_;
      }
    }
    sensor_count_ += member->sensor_count_;
  }
  sort_routes();
}

void FeederRoutes::sort_routes() {
  for (auto& [stream, routes] : routes_by_stream_) {
    std::ranges::sort(routes, {}, &Route::position);
    for (Index rank = 0; Route & route : routes) {
      route.rank = rank++;
    }
    std::ranges::sort(routes, {}, &Route::sensor);
    routes.shrink_to_fit();
  }
}

Slice FeederRoutes::extract_slice(Index stream, std::span<const grid::SensorReading> frame) const {
  const std::vector<Route>& routes = routes_by_stream_.at(stream);
  std::vector<IndexedReading> readings(routes.size());
  for (auto entry = frame.begin(); const Route& route : routes) {
    // The next reading is usually the right one, which saves the search.
    if (entry != frame.end() && entry->sensor < route.sensor) {
      ++entry;
    }
    if (entry != frame.end() && entry->sensor < route.sensor) {
      entry = std::ranges::lower_bound(entry, frame.end(), route.sensor, {}, &grid::SensorReading::sensor);
    }
    if (entry != frame.end() && entry->sensor == route.sensor) {
      readings[route.rank] = {route.position, &entry->reading, &route.model};
    }
  }
  std::erase_if(readings, [](const IndexedReading& entry) { return entry.reading == nullptr; });
  Slice slice;
  slice.set_reading_count(readings.size());
  slice.set_coded_readings(encode_readings(readings));
  return slice;
}

std::vector<grid::Reading> decode_slices(const FeederInputs& inputs, std::span<const ReadingModel> models) {
  std::vector<grid::Reading> readings(models.size());
  for (const Slice& slice : inputs.slices()) {
    if (slice.packed_readings().empty()) {
      decode_readings(slice.coded_readings(), slice.reading_count(), models, readings);
    } else {
      std::vector<double> default_variances(models.size());
      std::ranges::transform(models, default_variances.begin(), &ReadingModel::default_variance);
      unpack_readings(slice.packed_readings(), default_variances, readings);
    }
  }
  return readings;
}

}  // namespace gridse::protocol
