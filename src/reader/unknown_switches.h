#pragma once

// A zone that depends on one of its manifest's unknown switches is suspect. Its shard says so only if the readings
// contradict the state, because a worker knows nothing of telemetry.

#include "reader/estimate.h"

namespace gridse::protocol {

// Returns the suspicion that replaces that of `result`, if there is one.
std::optional<estimation::Suspicion> find_switch_suspicion(
    const google::protobuf::RepeatedPtrField<UnknownSwitches>& unknown_switches, const grid::ZonePlan& zone,
    const estimation::ZoneResult& result);

// Replaces the shards that have such a zone.
Estimate mark_dependent_zones(Estimate estimate);

}  // namespace gridse::protocol
