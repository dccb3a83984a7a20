#pragma once

#include "estimation/report/zone_report.h"

namespace gridse::estimation {

// Whether a voltage sensor of the zone that is not rejected shows a phase that differs from the balanced voltage.
bool shows_unbalance(const ZoneSolution& solution);

}  // namespace gridse::estimation
