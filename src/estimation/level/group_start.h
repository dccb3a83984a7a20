#pragma once

// A linearization point for the factors of groups that takes no elimination of the whole problem. A group with phasors
// determines most of its own border buses alone. Fixing those splits the others into small independent problems.

#include "estimation/level/blocks.h"

namespace gridse::estimation {

// The step from such a point is final if it is below this. The error that it leaves is at most about 1e-5 pu.
inline constexpr double kGroupStepLimit = 4e-3;

bool has_groups(const Problem& problem);

// Replaces `problem.voltages`, which must be in the children's angle frame. Overwrites `blocks`, which have `pattern`.
void estimate_from_groups(const Partition& partition, const SparsityPattern& pattern, Problem& problem, Blocks& blocks);

}  // namespace gridse::estimation
