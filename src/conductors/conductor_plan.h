#pragma once

// Expands the plans that the planner draws between nodes to plans of conductors (grid/couplings.h). The feeders and the
// zones stay the same.

#include "conductors/conductor_network.h"
#include "grid/planning/plan_expander.h"

namespace gridse::conductors {

// `feeder` is that of the same state of the network. The result has one sensor index for each channel. With
// `is_plain`, a symmetric sensor measures each phase, as in power-grid-model.
grid::PlannedFeeder expand_feeder(const ConductorNetwork& network, const grid::PlannedFeeder& feeder, bool is_plain);

// Throws like the constructor of ConductorNetwork.
std::unique_ptr<grid::PlanExpander> make_plan_expander(grid::Network network);

}  // namespace gridse::conductors
