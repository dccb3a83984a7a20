#pragma once

#include "grid/planning/topology.h"

namespace gridse::grid {

// Returns std::nullopt if the feeder owns no bus. The time depends only on the size of the feeder.
std::optional<PlannedFeeder> build_feeder(const Topology& topology, Id feeder_id);

}  // namespace gridse::grid
