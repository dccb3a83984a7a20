#pragma once

// A factor's rotation is removed exactly at its first voltage, the anchor (level/frame_alignment.h). A flow through the
// feeder turns the other buses against it, and a magnitude reading at an angle d from the anchor has the linearization
// error d^2 / 2. So a feeder with several borders has its anchor at the center of its voltage sensors.

#include "estimation/rows/feeder_tree.h"

namespace gridse::estimation {

// Sets Variable::is_anchor in `circuits`, which are by zone.
void mark_anchors(const grid::FeederPlan& plan, const FeederTree& tree, std::span<Circuit> circuits);

// Sets Variable::phase in the circuits of a per-phase plan. It stays 0 in a three-wire feeder, whose conductors shift
// together instead of turning, which is linear.
void mark_phases(const grid::FeederPlan& plan, const FeederTree& tree, std::span<Circuit> circuits);

}  // namespace gridse::estimation
