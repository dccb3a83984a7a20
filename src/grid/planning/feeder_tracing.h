#pragma once

#include "grid/planning/base_layout.h"

namespace gridse::grid {

// Assigns each transmission vertex to the nearest substation, and each distribution vertex to the nearest head branch.
// Paths compare by their number of open branches, then by impedance. The result is by vertex, has no zone IDs, and is
// empty where no path leads to a substation.
std::vector<std::optional<BaseAssignment>> trace_feeders(const NetworkGraph& graph);

}  // namespace gridse::grid
