#pragma once

// Solves a linearized problem again after some rows have got other weights or targets, without another elimination.
// Each such row is a Kalman update of rank 2, whose weight may be negative. It costs the square of a front's size, and
// an elimination the cube (journal/tree-arithmetic.md).

#include "estimation/level/linear_system.h"

namespace gridse::estimation {

class WeightUpdates {
 public:
  // The fronts of a lower level are too small for a gain.
  static bool is_applicable(const Problem& problem, const Partition& partition);

  // `posterior` is the solution of `system`, which has eliminated `problem` and must outlive the object.
  WeightUpdates(const Problem& problem, const LinearSystem& system, const Posterior& posterior);

  // Gives `posterior` the steps and the statistics of the tested rows under the present rows of `problem`, whose values
  // must be unchanged. If that takes an elimination, it returns false, keeps `posterior`, and must not be called again.
  [[nodiscard]] bool update_posterior(const Problem& problem, Posterior& posterior);

 private:
  struct RowState {
    Matrix2 weight;
    Vector2 start_residual;  // at the linearization point
    RowStatistics statistics;
  };

  // With the covariance U of a variable and the changed row, the variable's step gains U `shift`, and its covariance
  // loses U `gain` U'.
  struct Update {
    Matrix2 gain;
    Vector2 shift;
    std::vector<Matrix2> cross_covariances;  // U, by trunk variable
  };

  static Update compute_update(const RowState& state, const RowState& target);
  [[nodiscard]] std::vector<std::vector<Matrix2>> compute_cross_covariances(std::span<const Index> rows) const;
  // Returns the covariance of the row `index` with the one that has `cross_covariances`.
  [[nodiscard]] Matrix2 multiply_row(Index index, std::span<const Matrix2> cross_covariances) const;
  [[nodiscard]] bool apply_update(Index index, const RowState& target, std::vector<Matrix2> cross_covariances);

  const LinearSystem* system_;
  std::vector<RowState> states_;  // by row
  std::vector<Index> tested_rows_;
  UninitializedVector<Vector2> steps_;
  std::vector<Update> updates_;
};

}  // namespace gridse::estimation
