#pragma once

#include "estimation/level/level.h"

namespace gridse::estimation {

struct LevelSolution {
  std::vector<BusSolution> buses;
  std::vector<Verdict> verdicts;        // one per measurement
  std::vector<Correction> corrections;  // one per child
};

// Back-substitutes the answer to the level's factor. The border buses' solutions are copied bit for bit.
LevelSolution solve_level(const Level& level, const Correction& correction);

}  // namespace gridse::estimation
