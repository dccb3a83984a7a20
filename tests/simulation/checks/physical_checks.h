#pragma once

// Compares an estimate with the simulated network. Unlike the recomputation, it uses no code of the planner or of the
// estimator, so it also finds an error that every process would repeat.

#include "simulation/context.h"
#include "simulation/history.h"

namespace gridse::simulation {

// `network` has the switch states of the estimate's topology version.
void check_physical_state(Context& context, const grid::Network& network, SnapshotId snapshot_id,
                          const ExpectedEstimate& estimate);

}  // namespace gridse::simulation
