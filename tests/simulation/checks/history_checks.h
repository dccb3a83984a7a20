#pragma once

// The checks that need the history of the whole run.

#include "simulation/context.h"
#include "simulation/history.h"

namespace gridse::simulation {

// Checks that each snapshot that the scenario's faults must not cost is a hit: published with every punctual stream and
// no stale zone, and delivered to a subscriber in time.
void check_availability(Context& context, const History& history);

// Checks that every valid change is acknowledged, and that its record names each estimate that it came too late for.
void check_topology_changes(const History& history);

}  // namespace gridse::simulation
