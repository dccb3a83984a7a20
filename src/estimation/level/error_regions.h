#pragma once

// Errors that are far apart hardly affect each other's residuals, so one round of a bad-data search can remove one
// error from each region of a coordinator's problem.

#include "estimation/level/problem.h"

namespace gridse::estimation {

// `scores` has one chi-square per child. Returns lists of children: for each clear local maximum of the scores, those
// that are nearer to it than to any other. Children are adjacent if they share a bus.
std::vector<std::vector<Index>> find_error_regions(const Problem& problem, std::span<const double> scores);

}  // namespace gridse::estimation
