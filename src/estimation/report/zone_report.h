#pragma once

// Turns a zone's solution into what is published: statuses, rejected and unchecked sensors, and the self-check.

#include "estimation/border_factor.h"
#include "estimation/options.h"
#include "grid/plan.h"
#include "grid/reading.h"

namespace gridse::estimation {

struct ZoneSolution {
  const grid::ZonePlan* plan = nullptr;
  std::span<const grid::Reading> readings;
  const MeasurementSet* measurements = nullptr;
  bool has_substitutes = false;    // a held or pseudo reading
  std::vector<BusSolution> buses;  // one per bus of the plan
  std::vector<Verdict> verdicts;   // one per measurement
};

// Leaves border_disagreement_sigma, and the suspicions that need more than this zone's residuals, to the caller.
ZoneResult build_zone_result(const ZoneSolution& solution, const EstimatorOptions& options);

}  // namespace gridse::estimation
