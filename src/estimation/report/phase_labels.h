#pragma once

// The hypothesis that the channels of a sensor are on other phases than its wiring says. It explains rejected readings,
// and changes no value.

#include "estimation/report/zone_report.h"

namespace gridse::estimation {

// Adds a cause to `result` for each sensor of a per-phase zone whose rejected readings probably fit other phases.
void report_phase_labels(const ZoneSolution& solution, ZoneResult& result);

}  // namespace gridse::estimation
