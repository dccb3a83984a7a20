#pragma once

// The dense matrices between the levels above the feeders are most of the reduction tree's bytes. Their entries are
// rounded to multiples of a power of two, which factor_codec.h encodes as short integers. A resolution is absolute, so
// an exact constraint keeps all digits that it needs, and a distant coupling few (journal/tree-arithmetic.md).

#include "estimation/level/problem.h"

namespace gridse::estimation {

// Rounds factor.matrix, with one resolution per column, and removes the rows that become zero.
void round_factor_matrix(BorderFactor& factor);

// Rounds the covariance roots for the children of `problem` that are above the feeders, with one resolution per row.
std::vector<Correction> round_corrections(const Problem& problem, std::vector<Correction> corrections);

}  // namespace gridse::estimation
