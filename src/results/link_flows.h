#pragma once

#include "results/zone_state.h"

namespace gridse::results {

// Returns the per-unit power into the from end of each of ZonePlan::merged_links, as if they had equal impedances.
// The flows inside a bus are empty unless the injection and the outflow of each of its nodes are determined.
std::vector<OptionalComplex> compute_link_powers(const grid::ZonePlan& plan, const estimation::ZoneResult& result,
                                                 const ZoneState& state);

}  // namespace gridse::results
