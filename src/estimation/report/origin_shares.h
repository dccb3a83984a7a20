#pragma once

// How much a zone's estimate rests on held values and on pseudo-measurements.
//
// The leverage of a row, 1 minus the variance of its weighted residual, is the derivative of its fitted value by its
// measured value. Leverages add up to the number of unknowns that the rows determine. So a share is near 0 for readings
// that better ones make redundant, and 1 if nothing else determines the zone.

#include "estimation/report/zone_report.h"

namespace gridse::estimation {

// Returns the part of the zone's total leverage that rows of `origin` have. A row that combines several sensors has
// the last of their origins.
double compute_origin_share(const ZoneSolution& solution, grid::Origin origin);

}  // namespace gridse::estimation
