#pragma once

// The covariance of an elimination's solution, on the variables of each front.
//
// It is held as a square root L with covariance = L L', because the variance across a short cable is below the rounding
// error of the variance at its ends. A root has one row per unknown and one column per independent unit error.

#include "estimation/linear/elimination.h"
#include "estimation/linear/matrix2.h"

namespace gridse::estimation {

// Blocks below `first_measurement` are skipped. Those from there to `first_joint` have two rows, and get the covariance
// of their left sides. One from there to `first_factor` has n rows, and gets the joint covariance of its first n
// unknowns and its left sides, in alternating pairs. Each of the others gets a square root for its variables.
struct BlockRanges {
  std::size_t first_measurement = 0;
  std::size_t first_joint = 0;
  std::size_t first_factor = 0;
  bool needs_factor_roots = true;
};

class Covariance {
 public:
  // `border_root` is square and row-major. `blocks` starts with the block `first_measurement`.
  Covariance(const Elimination& elimination, std::span<const double> border_root, const MatrixList<double>& blocks,
             BlockRanges ranges);
  // For rows whose covariances are known. Those of the variables are zero.
  Covariance(std::size_t variable_count, UninitializedVector<Matrix2> row_covariances)
      : variable_covariances_(variable_count, Matrix2{}), row_covariances_(std::move(row_covariances)) {}

  [[nodiscard]] const Matrix2& get_variable_covariance(std::size_t variable) const {
    return variable_covariances_[variable];
  }
  [[nodiscard]] const Matrix2& get_row_covariance(std::size_t index) const { return row_covariances_[index]; }
  [[nodiscard]] MatrixView<const double> get_joint_covariance(std::size_t index) const {
    return joint_covariances_[index];
  }
  std::vector<double> take_factor_root(std::size_t index) { return std::move(block_roots_[index]); }

 private:
  UninitializedVector<Matrix2> variable_covariances_;
  UninitializedVector<Matrix2> row_covariances_;
  MatrixList<double> joint_covariances_;
  std::vector<std::vector<double>> block_roots_;
};

}  // namespace gridse::estimation
