#pragma once

// A zone's way up: its local estimate, its bad-data test, and the elimination of its internal buses.

#include "estimation/feeder_model.h"

namespace gridse::estimation {

struct ZonePass {
  Index zone_index = 0;
  std::vector<grid::Reading> readings;
  Level level;
  // It is inconsistent or has an unmeasured injection, so the feeder coordinator must use its measurements.
  bool needs_joining = false;
  // For the report, found while the readings are in the cache.
  bool has_substitutes = false;
  bool contradicts_switch_state = false;
  BorderFactor factor;
};

ZonePass run_zone_step(const FeederModel& model, Index zone_index, std::span<const grid::Reading> feeder_readings);

}  // namespace gridse::estimation
