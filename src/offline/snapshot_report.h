#pragma once

#include "common/json_writer.h"
#include "offline/snapshot_estimator.h"

namespace gridse::offline {

// Writes one entry of the output's `gridse.snapshots`. `options` are those that produced `estimate`.
void write_snapshot_report(const SnapshotEstimate& estimate, const estimation::EstimatorOptions& options,
                           JsonWriter& writer);

}  // namespace gridse::offline
