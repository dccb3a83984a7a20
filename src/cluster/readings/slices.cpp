#include "cluster/readings/slices.h"

#include "cluster/readings/packed_readings.h"
#include "common/prefetch.h"
#include "common/versioned_message.h"

namespace gridse::protocol {

Digest compute_frame_digest(const grid::FrameCatalog& catalog, std::span<const grid::SensorReading> frame) {
  ReadingPacker packer(frame.size());
  constexpr std::size_t kScoreByteCount = 3;
  std::size_t score = 0;
  std::string details;  // what the packed readings lack
  for (const auto& [sensor, reading] : frame) {
    for (const std::size_t part : {0, 1}) {
      const auto origin = static_cast<std::size_t>(reading.get_origin(part));
      score += reading.is_usable(part) ? grid::kOriginNames.size() - origin : 0;
      if (reading.has_mixed_origins()) details += fmt::format("{} {};", catalog.get_reading_member(sensor).id, origin);
    }
    const grid::FrameCatalog::Member& member = catalog.get_reading_member(sensor);
    packer.append_reading(member.id, reading, member.default_variances[0]);
    if (catalog.is_three_phase()) details.push_back(static_cast<char>(sensor % grid::kPhaseCount));
  }
  Digest digest = compute_digest(packer.get_bytes());
  if (!details.empty()) digest = compute_digest(digest + details);
  for (std::size_t index = 0; index < kScoreByteCount; ++index) {
    digest[kScoreByteCount - 1 - index] = static_cast<char>(~score >> (8 * index));
  }
  return digest;
}

FrameIndex::FrameIndex(std::span<const grid::SensorReading> frame) {
  prefetch_range(frame);
  if (!frame.empty()) {
    first_sensor_ = frame.front().sensor;
    readings_.resize(frame.back().sensor - first_sensor_ + 1);
  }
  for (const auto& [sensor, reading] : frame) {
    readings_[sensor - first_sensor_] = &reading;
  }
}

FeederRoutes::FeederRoutes(const grid::FeederPlan& plan, const grid::FrameCatalog& catalog) {
  std::vector<Index> reading_indices;
  for (const grid::ZonePlan& zone : plan.zones) {
    for (const grid::PlanSensor& plan_sensor : zone.sensors) {
      Index& reading = reading_indices.emplace_back(grid::kNoReadingIndex);
      if (const std::optional<Index> sensor = catalog.find_sensor(plan_sensor.id)) {
        const Index stream = catalog.get_members()[*sensor].stream;
        const Index offset =
            zone.couplings ? zone.couplings->channels[&plan_sensor - zone.sensors.data()].get_reading_offset() : 0;
        reading = (catalog.get_readings_per_sensor() * *sensor) + offset;
        routes_by_stream_[stream].push_back(
            {.sensor = reading, .position = sensor_count_, .model = make_reading_model(zone, plan_sensor)});
      }
      ++sensor_count_;
    }
  }
  for (auto& [stream, routes] : routes_by_stream_) {
    routes.shrink_to_fit();
  }
  for (const grid::StepSensor& sensor : grid::list_step_sensors(plan, reading_indices)) {
    step_sensors_by_stream_[catalog.get_reading_member(sensor.sensor).stream].push_back(sensor);
    switching_digest_ = sensor.switching_digest;
  }
}

void FeederRoutes::append_step_sensors(Index stream, std::vector<grid::StepSensor>& sensors) const {
  if (const auto entry = step_sensors_by_stream_.find(stream); entry != step_sensors_by_stream_.end()) {
    sensors.insert(sensors.end(), entry->second.begin(), entry->second.end());
  }
  for (const std::shared_ptr<const FeederRoutes>& member : members_) {
    member->append_step_sensors(stream, sensors);
  }
}

void FeederRoutes::append_steps(Index stream, std::span<const grid::Step> steps, Index first_position,
                                Slice& slice) const {
  if (steps.empty() || !step_sensors_by_stream_.contains(stream)) {
    return;
  }
  for (const Route& route : routes_by_stream_.at(stream)) {
    const auto step = std::ranges::lower_bound(steps, route.sensor, {}, &grid::Step::sensor);
    if (step != steps.end() && step->sensor == route.sensor && step->switching_digest == switching_digest_) {
      Slice::Step& entry = *slice.add_steps();
      entry.set_position(first_position + route.position);
      entry.set_size(step->size);
      entry.set_is_reactive(step->is_reactive);
      entry.set_is_compound(step->is_compound);
    }
  }
}

void FeederRoutes::append_readings(Index stream, const FrameIndex& frame, Index first_position,
                                   std::vector<IndexedReading>& readings) const {
  const auto entry = routes_by_stream_.find(stream);
  if (entry == routes_by_stream_.end()) {
    return;
  }
  prefetch_range(entry->second);
  std::size_t count = readings.size();
  readings.resize(count + entry->second.size());
  for (const Route& route : entry->second) {
    const grid::Reading* const reading = frame.find_reading(route.sensor);
    readings[count] = {first_position + route.position, reading, &route.model};
    count += reading != nullptr ? 1 : 0;
  }
  readings.resize(count);
}

Slice FeederRoutes::extract_slice(Index stream, const FrameIndex& frame, std::span<const grid::Step> steps) const {
  Slice slice;
  std::vector<IndexedReading> readings;
  append_readings(stream, frame, 0, readings);
  append_steps(stream, steps, 0, slice);
  for (Index first_position = 0; const std::shared_ptr<const FeederRoutes>& member : members_) {
    member->append_readings(stream, frame, first_position, readings);
    member->append_steps(stream, steps, first_position, slice);
    first_position += member->sensor_count_;
  }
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
    for (const Slice::Step& step : slice.steps()) {
      check_stored_index("the position of a step", step.position(), readings.size());
      grid::Step{.size = step.size(), .is_reactive = step.is_reactive(), .is_compound = step.is_compound()}
          .mark_reading(readings[step.position()]);
    }
  }
  return readings;
}

}  // namespace gridse::protocol
