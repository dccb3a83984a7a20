#pragma once

#include "grid/planning/topology.h"

namespace gridse::grid {

// Builds the plan of the feeder that owns exactly `buses`, which is not empty and may be in any order. `topology` must
// hold the states of `network`.
PlannedFeeder build_feeder(const Network& network, const Topology& topology, std::vector<Index> buses);

}  // namespace gridse::grid
