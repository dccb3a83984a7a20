#pragma once

// Solves a sparse, symmetric, positive definite system of 2 by 2 blocks for all columns of an error matrix.
// Eigen::SimplicialLDLT orders and indexes each scalar, which takes several times as long.

#include "alarms/linearized_feeder.h"

namespace gridse::alarms {

// Its transpose at (column, row) is implied, unless it is on the diagonal. Blocks with equal indices add up.
struct MatrixBlock {
  int row = 0;
  int column = 0;
  Eigen::Matrix2d value;
};

// Replaces the right sides in `values` with the solution, which is not finite if the matrix is singular.
void solve_block_system(std::vector<MatrixBlock> blocks, std::span<ErrorPair> values);

}  // namespace gridse::alarms
