#pragma once

// A feeder coordinator's way up. It normally stacks its zones' factors. If they contradict each other, the cause is a
// reading that no zone could check alone, so it stacks the zones' measurements instead and tests each of them.
// It does the same if a flow may be undetermined, because zones then linearize around incompatible flows.
// Either way, nothing goes back to a zone before the correction.

#include "estimation/zone_step.h"

namespace gridse::estimation {

struct ZoneMeasurements {
  Index zone_index = 0;
  const MeasurementSet* measurements = nullptr;
};

// Returns the feeder's problem over all these measurements, with flat voltages.
JoinedProblem join_measurements(const FeederModel& model, std::span<const ZoneMeasurements> zones, JoinCache& cache);

struct FeederPass {
  std::vector<std::shared_ptr<const ZonePass>> zones;  // those that arrived
  std::shared_ptr<const Level> level;                  // that of the zone, if the feeder has only one
  std::vector<JoinedZone> joined_zones;                // empty if the level holds the zones' factors
  std::vector<ChiSquare> disagreements;                // of each zone's factor with the other zones' factors
  BorderFactor factor;
};

FeederPass run_feeder_step(const FeederModel& model, std::vector<std::shared_ptr<const ZonePass>> zones);

}  // namespace gridse::estimation
