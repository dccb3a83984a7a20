#pragma once

#include "estimation/rows/feeder_tree.h"

namespace gridse::estimation {

// The wire above `vertex` could be connected to `other_parent`: a conductor of its parent's node, in another tree,
// that no other wire of its branch uses.
struct PhaseMove {
  Index vertex = 0;
  Index other_parent = 0;
};

// For a per-phase plan.
std::vector<PhaseMove> list_phase_moves(const grid::FeederPlan& plan, const FeederTree& tree);

}  // namespace gridse::estimation
