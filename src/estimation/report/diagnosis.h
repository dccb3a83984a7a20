#pragma once

#include "estimation/error_model/constants.h"
#include "estimation/report/zone_report.h"
#include "estimation/rows/feeder_tree.h"

namespace gridse::estimation {

// Returns why the error bars of a feeder cannot be trusted: a contradiction that no fault of the error model has
// absorbed. A wrong flow moves the voltages of the whole feeder, wherever the evidence for it is.
std::optional<Suspicion> diagnose_feeder(const FeederTree& tree, std::span<const ZoneSolution> zones,
                                         const grid::Tolerances& tolerances);

// Whether the sensor of `reading` could tell the active power `power` from zero.
inline bool is_visible(double power, const grid::Reading& reading) {
  return square(power / kVisibleSigmaCount) > reading.variance[0];
}

}  // namespace gridse::estimation
