#pragma once

// The solution of one linearization of a problem.

#include "estimation/level/problem.h"

namespace gridse::estimation {

template <typename Block>
struct BasicRowStatistics {
  Block covariance;        // of the solution's value for the row
  Block::Vector residual;  // target minus solution
};
using RowStatistics = BasicRowStatistics<Matrix2>;

// Under kFaultTests, only the rows that can be faulty get statistics, and no variable of a lateral gets a covariance.
enum class Detail : std::uint8_t { kFaultTests, kAll };

// The entries of deferred rows, of the drops of terminals and of border variables that are no columns are unspecified.
struct Posterior {
  UninitializedVector<Vector2> steps;
  UninitializedVector<Matrix2> covariances;
  UninitializedVector<RowStatistics> rows;
  std::vector<LinearSolution> children;
  bool has_all_trunk_covariances = true;
};

}  // namespace gridse::estimation
