#pragma once

// The implementation of results/flows.h for a per-phase plan.

#include "results/flows.h"

namespace gridse::results {

bool reports_wired_branch(const grid::ZonePlan& plan, const grid::PlanBranch& wire);

// Without `includes_terminals`, it returns only the branches and the three-winding transformers.
ZoneFlows compute_phase_flows(const grid::ZonePlan& plan, const estimation::ZoneResult& result,
                              bool includes_terminals);

}  // namespace gridse::results
