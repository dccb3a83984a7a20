#pragma once

#include "grid/network.h"
#include "grid/violation.h"

namespace gridse::offline {

// Returns what is legal in a validated network, but probably a mistake.
grid::ViolationList find_model_warnings(const grid::Network& network, const grid::ElementIndex& index);

}  // namespace gridse::offline
