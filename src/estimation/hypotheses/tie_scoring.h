#pragma once

// A coordinator's part of the hypotheses that span two feeders. The lowest level that has both sides of a tie scores
// each pair of their modes, on the way down, when it knows the voltages at their heads.

#include "estimation/level/level.h"

namespace gridse::estimation {

// Returns the sides of the children of `level` that have not met their other side, for its own factor.
std::vector<TieSide> forward_tie_sides(const Level& level);

// Returns one correction per child. `parent` is the level's own correction.
std::vector<Correction> distribute_corrections(const Level& level, LevelSolution solution, const Correction& parent);

}  // namespace gridse::estimation
