#pragma once

// The solution of one linearization of a problem.

#include "estimation/level/problem.h"

namespace gridse::estimation {

struct RowStatistics {
  Vector2 residual;    // target minus solution
  Matrix2 covariance;  // of the solution's value for the row

  // The multiplier is the weighted residual. A solver that holds rows as covariances knows it without cancellation.
  static RowStatistics convert_multiplier(const Matrix2& row_covariance, Vector2 multiplier,
                                          const Matrix2& multiplier_covariance) {
    return {row_covariance * multiplier, row_covariance - row_covariance * multiplier_covariance * row_covariance};
  }
};

// Under kFaultTests, only the rows that can be faulty get statistics, and no current gets a covariance.
enum class Detail : std::uint8_t { kFaultTests, kAll };

// The entries of deferred rows and of border variables that are no columns are unspecified.
struct Posterior {
  UninitializedVector<Vector2> steps;
  UninitializedVector<Matrix2> covariances;
  UninitializedVector<RowStatistics> rows;
  std::vector<LinearSolution> children;
  bool has_all_trunk_covariances = true;
};

}  // namespace gridse::estimation
