#pragma once

#include "results/zone_state.h"

namespace gridse::results {

// Divides each owned bus's injection, which is the sum of its `node_outflows`, among its energized sources, generators
// and loads. Sets their `appliance_powers` and all `node_injections`.
void allocate_injections(const grid::ZonePlan& plan, const estimation::ZoneResult& result,
                         std::span<const grid::Reading> readings, ZoneState& state);

}  // namespace gridse::results
