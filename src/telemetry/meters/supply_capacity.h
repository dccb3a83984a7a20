#pragma once

// Detects energies that the network cannot have carried, such as Wh or a register's total in place of kWh.

#include "telemetry/meters/metered_intervals.h"

namespace gridse::telemetry {

// Throws an InputError that names the loads with a power far beyond both their specified one and their supply's rating.
void check_supply_capacities(const IntervalWeek& week, const grid::Network& network);

}  // namespace gridse::telemetry
