#pragma once

// Expands the plans that the planner draws between nodes to plans of conductors (grid/couplings.h). The feeders and the
// zones stay the same.

#include "conductors/conductor_network.h"
#include "grid/planning/network_plan.h"

namespace gridse::conductors {

// `feeder` is that of the same state of the network. The result's sensor indices are those of
// grid::compute_phase_readings. With `is_plain`, a symmetric sensor measures each phase, as in power-grid-model.
grid::PlannedFeeder expand_feeder(const ConductorNetwork& network, const grid::PlannedFeeder& feeder, bool is_plain);

// Converts the readings of an expanded feeder from those of its sensors to those of their channels.
void convert_channel_readings(const grid::FeederPlan& plan, std::span<grid::Reading> readings);

}  // namespace gridse::conductors
