#pragma once

#include "estimation/measurement_sources.h"
#include "estimation/options.h"
#include "grid/reading.h"

namespace gridse::estimation {

// Turns one snapshot's readings, one per sensor of the zone's plan, into measurements on its buses.
MeasurementSet build_measurements(const MeasurementSources& sources, std::span<const grid::Reading> readings,
                                  const EstimatorOptions& options);

}  // namespace gridse::estimation
