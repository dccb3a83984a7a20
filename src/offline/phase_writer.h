#pragma once

#include "offline/snapshot_estimator.h"

namespace gridse::offline {

// Returns one scenario of a PGM asym_output dataset: every element, in the order of the network file. `estimate` is per
// phase.
std::string format_phase_scenario(const SnapshotEstimate& estimate);

}  // namespace gridse::offline
