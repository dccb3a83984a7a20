#pragma once

// A zone's way up: its local estimate, its bad-data test, and the elimination of its internal buses.

#include "estimation/feeder_model.h"

namespace gridse::estimation {

struct ZonePass {
  Index zone_index = 0;
  std::vector<grid::Reading> readings;
  Level level;
  Consistency consistency = Consistency::kConsistent;
  BorderFactor factor;
};

ZonePass run_zone_step(const FeederModel& model, Index zone_index, std::span<const grid::Reading> feeder_readings);

}  // namespace gridse::estimation
