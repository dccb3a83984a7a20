#pragma once

#include "estimation/result.h"
#include "grid/plan.h"
#include "grid/reading.h"

namespace gridse::study {

struct EstimatedZone {
  const grid::ZonePlan& plan;  // with its calibration and load profiles
  const estimation::ZoneResult& result;
  // One per ZonePlan::sensors, after grid::convert_channel_readings. Empty if the zone is stale.
  std::span<const grid::Reading> readings;
};

}  // namespace gridse::study
