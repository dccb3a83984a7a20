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

// Of the unknowns of a block's first bus: with each other, and with the left sides of its two rows.
struct CrossCovariance {
  double magnitude_with_angle;
  std::array<double, 2> magnitude_with_rows;
  std::array<double, 2> angle_with_rows;
};

// Blocks below `first_measurement` are skipped. Those from there to `first_factor` have one or two rows, and get a
// RowCovariance; the last `cross_count` of them also get a CrossCovariance. Each of the others gets a square root for
// its buses.
struct BlockRanges {
  std::size_t first_measurement = 0;
  std::size_t first_factor = 0;
  std::size_t cross_count = 0;
};

class Covariance {
 public:
  // `border_root` is square and row-major. Without it, this is the covariance of the local solution.
  Covariance(const Elimination& elimination, std::span<const double> border_root, const MatrixList<double>& blocks,
             BlockRanges ranges);

  // By unknown.
  UninitializedVector<double> take_variances() { return std::move(variances_); }
  [[nodiscard]] const RowCovariance& get_row_covariance(std::size_t block) const { return row_covariances_[block]; }
  [[nodiscard]] std::span<const CrossCovariance> get_cross_covariances() const { return cross_covariances_; }
  std::vector<double> take_block_root(std::size_t block) {
    return std::move(block_roots_[block - row_covariances_.size()]);
  }

 private:
  UninitializedVector<double> variances_;
  UninitializedVector<RowCovariance> row_covariances_;
  UninitializedVector<CrossCovariance> cross_covariances_;
  std::vector<std::vector<double>> block_roots_;
};

// Replaces a square root by a triangular one with the same covariance, whose last row has one entry.
void triangularize_root(MatrixView<double> root);

}  // namespace gridse::estimation
