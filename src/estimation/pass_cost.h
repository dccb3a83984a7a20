#pragma once

#include <memory>
#include <span>

#include "grid/plan.h"

namespace gridse::estimation {

// Runs the symbolic analysis of a pass over `plans`. Throws InputError if one elimination of a zone, of a feeder or of
// the borders between feeders takes more than kEliminationOperationLimit floating-point operations.
void check_pass_cost(std::span<const std::shared_ptr<const grid::FeederPlan>> plans, unsigned thread_count);

}  // namespace gridse::estimation
