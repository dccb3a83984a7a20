#pragma once

#include <memory>

#include "grid/network.h"
#include "grid/plan.h"
#include "grid/violation.h"

namespace gridse::offline {

// Returns what is legal in a validated network, but probably a mistake.
grid::ViolationList find_model_warnings(const grid::Network& network, const grid::ElementIndex& index,
                                        std::span<const std::shared_ptr<const grid::FeederPlan>> plans);

}  // namespace gridse::offline
