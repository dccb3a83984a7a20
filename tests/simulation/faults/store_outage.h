#pragma once

#include "simulation/context.h"
#include "simulation/history.h"

namespace gridse::simulation {

// In some runs with overlapping faults and three stores, schedules one more when the others end: a store has an empty
// or old disk, a second lacks recent writes, some or all nodes lose their caches, and the third store is down until the
// workload ends. Unlike every other fault, this lasts through the snapshots that must be hits after recovery.
void schedule_store_outage(Context& context, const History& history, Random random, const Callback& on_start);

}  // namespace gridse::simulation
