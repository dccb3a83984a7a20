#pragma once

// Converts between frames, the slices that carry them to a feeder, and the feeder's reading vector.

#include <algorithm>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "common/digest.h"
#include "grid/frame.h"
#include "grid/plan.h"
#include "protocol/packed_readings.h"
#include "protocol/records.pb.h"

namespace gridse::protocol {

// Equal for equal readings, whichever encoding they arrived in. Its first bytes are replaced so that a frame with more
// values, or with more trusted ones, has a smaller digest and therefore wins a conflict.
Digest compute_frame_digest(const grid::SensorCatalog& catalog, std::span<const grid::SensorReading> frame);

// The positions in one feeder's reading vector of the sensors of a catalog. Streams are numbered as in that catalog.
class FeederRoutes {
 public:
  FeederRoutes(const grid::FeederPlan& plan, const grid::SensorCatalog& catalog);
  // Those of a group, whose reading vector is the concatenation of its members'.
  explicit FeederRoutes(std::span<const std::shared_ptr<const FeederRoutes>> members);

  // Returns the feeder's part of `frame`, without a frame digest. The feeder must have a sensor in `stream`.
  [[nodiscard]] Slice extract_slice(Index stream, std::span<const grid::SensorReading> frame) const;

 private:
  struct Route {
    Index sensor = 0;
    // In a frame that lists all sensors of the stream.
    Index frame_index = 0;
    Index position = 0;
    double default_variance = 0;
  };

  Index sensor_count_ = 0;
  // Ascending by position, so that the packing can omit it.
  std::map<Index, std::vector<Route>> routes_by_stream_;
};

// Returns the reading vector of a range of grid::ZonePlan. A sensor that no slice lists delivered nothing. Throws
// InputError if a slice does not fit.
std::vector<grid::Reading> assemble_readings(const FeederInputs& inputs, const auto& zones) {
  std::vector<double> default_variances;
  for (const grid::ZonePlan& zone : zones) {
    std::ranges::transform(zone.sensors, std::back_inserter(default_variances), &grid::PlanSensor::default_variance);
  }
  std::vector<grid::Reading> readings(default_variances.size());
  for (const Slice& slice : inputs.slices()) {
    unpack_readings(slice.readings(), default_variances, readings);
  }
  return readings;
}

}  // namespace gridse::protocol
