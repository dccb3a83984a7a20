#pragma once

#include "estimation/level/posterior.h"

namespace gridse::estimation {

struct LevelSolution {
  std::vector<BusSolution> buses;
  std::vector<Verdict> verdicts;        // one per measurement
  std::vector<Correction> corrections;  // one per child
};

// Back-substitutes the answer to the level's factor. The border buses' solutions are copied bit for bit.
LevelSolution solve_level(const Level& level, const Correction& correction);
// The same, given the posterior for correction.exact.
LevelSolution solve_level(const Level& level, const Correction& correction, const Posterior& posterior);
// For a level without a border whose voltages are final. Requires an elimination at them.
LevelSolution describe_solved_level(const Level& level);

// Returns a copy that is eliminated under Linearization::kPolarFactors.
Level eliminate_polar_factors(Level level);

// Whether a step could follow noise far enough for its square to matter.
bool has_weak_buses(const Posterior& posterior);

}  // namespace gridse::estimation
