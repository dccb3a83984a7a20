#include "protocol/slices.h"

#include <algorithm>
#include <bit>

#include "common/input_error.h"

namespace gridse::protocol {
namespace {

constexpr int kNumbersPerReading = 4;

template <typename Value>
void append_bytes(const Value& value, std::string& bytes) {
  bytes.append(std::bit_cast<std::array<char, sizeof(Value)>>(value).data(), sizeof(Value));
}

}  // namespace

Digest compute_frame_digest(const grid::SensorCatalog& catalog, std::span<const grid::SensorReading> frame) {
  std::string bytes;
  bytes.reserve(frame.size_bytes());
  for (const auto& [sensor, reading] : frame) {
    append_bytes(catalog.get_entries()[sensor].sensor.id, bytes);
    append_bytes(reading.value, bytes);
    append_bytes(reading.variance, bytes);
    append_bytes(reading.origin, bytes);
  }
  return compute_digest(bytes);
}

FeederRoutes::FeederRoutes(const grid::FeederPlan& plan, const grid::SensorCatalog& catalog) {
  Index position = 0;
  for (const grid::ZonePlan& zone : plan.zones) {
    for (const grid::PlanSensor& plan_sensor : zone.sensors) {
      if (const std::optional<Index> sensor = catalog.find_sensor(plan_sensor.id)) {
        routes_by_stream_[catalog.get_entries()[*sensor].stream].push_back({*sensor, position});
      }
      ++position;
    }
  }
  for (auto& [stream, routes] : routes_by_stream_) {
    std::ranges::sort(routes, {}, &Route::sensor);
  }
}

Slice FeederRoutes::extract_slice(Index stream, std::span<const grid::SensorReading> frame) const {
  const std::vector<Route>& routes = routes_by_stream_.at(stream);
  Slice slice;
  slice.set_stream(stream);
  slice.mutable_positions()->Reserve(static_cast<int>(routes.size()));
  slice.mutable_readings()->Reserve(kNumbersPerReading * static_cast<int>(routes.size()));
  auto entry = frame.begin();
  for (const Route& route : routes) {
    entry = std::ranges::lower_bound(entry, frame.end(), route.sensor, {}, &grid::SensorReading::sensor);
    if (entry != frame.end() && entry->sensor == route.sensor) {
      slice.add_positions(route.position);
      slice.mutable_readings()->Add(entry->reading.value.begin(), entry->reading.value.end());
      slice.mutable_readings()->Add(entry->reading.variance.begin(), entry->reading.variance.end());
      slice.add_origins(static_cast<std::uint32_t>(entry->reading.origin));
    }
  }
  if (std::ranges::count(slice.origins(), 0U) == slice.origins_size()) {
    slice.clear_origins();
  }
  return slice;
}

std::vector<grid::Reading> assemble_readings(const FeederInputs& inputs, std::size_t sensor_count) {
  std::vector<grid::Reading> readings(sensor_count);
  for (const Slice& slice : inputs.slices()) {
    if (slice.readings_size() != kNumbersPerReading * slice.positions_size() ||
        (!slice.origins().empty() && (slice.origins_size() != slice.positions_size() ||
                                      std::ranges::max(slice.origins()) >= grid::kOriginNames.size())) ||
        std::ranges::any_of(slice.positions(), [sensor_count](Index position) { return position >= sensor_count; })) {
      throw InputError("the slice of stream {} does not fit a feeder of {} sensors", slice.stream(), sensor_count);
    }
    std::span<const double> numbers(slice.readings().data(), slice.readings().size());
    for (const Index position : slice.positions()) {
      readings[position] = {.value = {numbers[0], numbers[1]}, .variance = {numbers[2], numbers[3]}};
      numbers = numbers.subspan(kNumbersPerReading);
    }
    for (int index = 0; index < slice.origins_size(); ++index) {
      readings[slice.positions(index)].origin = static_cast<grid::Origin>(slice.origins(index));
    }
  }
  return readings;
}

}  // namespace gridse::protocol
