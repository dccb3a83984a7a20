#pragma once

// The covariance of an elimination's solution, on the buses of each front.
//
// It is held as a square root L with covariance = L L', because the variance across a short cable is below the rounding
// error of the variance at its ends. A root has one row per unknown and one column per independent unit error.

#include "estimation/linear/elimination.h"

namespace gridse::estimation {

// Of the left sides of a block's first two rows. A missing row has variance 0.
struct RowCovariance {
  double first_variance;
  double second_variance;
  double covariance;
};

class Covariance {
 public:
  // `border_root` is square and row-major. Without it, this is the covariance of the local solution.
  // Computes a RowCovariance for each block below `block_count`; those have one or two rows.
  // Computes a square root for the buses of each other block.
  Covariance(const Elimination& elimination, std::span<const double> border_root, const MatrixList<double>& blocks,
             std::size_t block_count);

  // By unknown.
  [[nodiscard]] std::span<const double> get_variances() const { return variances_; }
  [[nodiscard]] const RowCovariance& get_row_covariance(std::size_t block) const { return row_covariances_[block]; }
  std::vector<double> take_block_root(std::size_t block) {
    return std::move(block_roots_[block - row_covariances_.size()]);
  }

 private:
  UninitializedVector<double> variances_;
  UninitializedVector<RowCovariance> row_covariances_;
  std::vector<std::vector<double>> block_roots_;
};

}  // namespace gridse::estimation
