#pragma once

#include "common/json_writer.h"
#include "offline/snapshot_estimator.h"

namespace gridse::offline {

// Writes one entry of the output's `gridse.snapshots`: the zones, the rejections and the unchecked sensors.
void write_snapshot_report(std::span<const ZoneEstimate> zones, const std::optional<grid::Tolerances>& tolerances,
                           JsonWriter& writer);

}  // namespace gridse::offline
