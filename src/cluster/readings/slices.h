#pragma once

// Converts between frames, the slices that carry them to a feeder, and the feeder's reading vector.

#include <algorithm>
#include <boost/container/flat_map.hpp>
#include <memory>
#include <span>
#include <vector>

#include "cluster/readings/coded_readings.h"
#include "cluster/schema/records.pb.h"
#include "common/digest.h"
#include "grid/frame.h"
#include "grid/plan.h"
#include "grid/step_detector.h"

namespace gridse::protocol {

// Equal for equal readings, whichever encoding they arrived in. Its first bytes are replaced so that a frame with more
// values, or with more trusted ones, has a smaller digest and therefore wins a conflict.
Digest compute_frame_digest(const grid::FrameCatalog& catalog, std::span<const grid::SensorReading> frame);

// Finds the readings of a frame by their reading index. It refers to the frame.
class FrameIndex {
 public:
  explicit FrameIndex(std::span<const grid::SensorReading> frame);

  // Returns nullptr if the frame lacks it.
  [[nodiscard]] const grid::Reading* find_reading(Index sensor) const {
    return sensor - first_sensor_ < readings_.size() ? readings_[sensor - first_sensor_] : nullptr;
  }

 private:
  // The sensors of a stream are consecutive in the catalog of an area.
  Index first_sensor_ = 0;
  std::vector<const grid::Reading*> readings_;
};

// The positions in one feeder's reading vector of the sensors of a catalog. Streams are numbered as in that catalog.
class FeederRoutes {
 public:
  FeederRoutes(const grid::FeederPlan& plan, const grid::FrameCatalog& catalog);
  // Those of a group, whose reading vector is the concatenation of its members'.
  explicit FeederRoutes(std::span<const std::shared_ptr<const FeederRoutes>> members)
      : members_(members.begin(), members.end()) {}

  // Returns the feeder's part of `frame`, without a frame digest. It omits those of `steps`, which ascend by sensor,
  // that began under other switch states.
  [[nodiscard]] Slice extract_slice(Index stream, const FrameIndex& frame, std::span<const grid::Step> steps) const;
  void append_step_sensors(Index stream, std::vector<grid::StepSensor>& sensors) const;

 private:
  struct Route {
    Index sensor = 0;
    Index position = 0;
    ReadingModel model;
  };

  void append_readings(Index stream, const FrameIndex& frame, Index first_position,
                       std::vector<IndexedReading>& readings) const;
  void append_steps(Index stream, std::span<const grid::Step> steps, Index first_position, Slice& slice) const;

  Index sensor_count_ = 0;
  // Ascending by position. A slice has this order, so that its code can omit the position.
  boost::container::flat_map<Index, std::vector<Route>> routes_by_stream_;
  boost::container::flat_map<Index, std::vector<grid::StepSensor>> step_sensors_by_stream_;
  std::uint32_t switching_digest_ = 0;
  // A group has only these.
  std::vector<std::shared_ptr<const FeederRoutes>> members_;
};

// Returns one reading per model. A sensor that no slice lists delivered nothing. Throws InputError if a slice does not
// fit.
std::vector<grid::Reading> decode_slices(const FeederInputs& inputs, std::span<const ReadingModel> models);

// Returns the reading vector of a range of grid::ZonePlan, with the frozen values.
std::vector<grid::Reading> assemble_sensor_readings(const FeederInputs& inputs, const auto& zones) {
  std::size_t sensor_count = 0;
  for (const grid::ZonePlan& zone : zones) {
    sensor_count += zone.sensors.size();
  }
  std::vector<ReadingModel> models(sensor_count);
  for (auto model = models.begin(); const grid::ZonePlan& zone : zones) {
    for (const grid::PlanSensor& sensor : zone.sensors) {
      *model++ = make_reading_model(zone, sensor);
    }
  }
  return decode_slices(inputs, models);
}

// The same, converted to the channels of a per-phase plan.
std::vector<grid::Reading> assemble_received_readings(const FeederInputs& inputs, const auto& zones) {
  std::vector<grid::Reading> readings = assemble_sensor_readings(inputs, zones);
  for (std::span remaining(readings); const grid::ZonePlan& zone : zones) {
    grid::convert_channel_readings(zone, remaining);
    remaining = remaining.subspan(zone.sensors.size());
  }
  return readings;
}

// The same as the estimator uses it.
std::vector<grid::Reading> assemble_readings(const FeederInputs& inputs, const auto& zones) {
  std::vector<grid::Reading> readings = assemble_received_readings(inputs, zones);
  std::ranges::for_each(readings, &grid::Reading::drop_if_frozen);
  return readings;
}

}  // namespace gridse::protocol
