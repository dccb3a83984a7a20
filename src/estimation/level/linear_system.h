#pragma once

// One linearization of a problem, eliminated down to its border.

#include "estimation/level/lateral_smoother.h"
#include "estimation/linear/elimination.h"

namespace gridse::estimation {

// Whether the row gets statistics under Detail::kFaultTests.
inline bool is_tested_row(const Row& row) { return row.prior_odds > 0 || row.has_soft_prior; }

class LinearSystem {
 public:
  void eliminate(const Problem& problem, std::shared_ptr<const Partition> partition);
  // `problem` must not have changed since `eliminate`. Under kFaultTests, this thread must not have eliminated another
  // since.
  void solve(const Problem& problem, const LinearSolution& columns, Detail detail, Posterior& posterior) const;
  // Adds the covariances of the trunk's rows and variables that the last `solve` has left out.
  void complete_row_covariances(Posterior& posterior) const;

  void prefetch_data(Prefetch mode) const {
    partition_->prefetch_data(mode);
    elimination_.prefetch_data(mode);
    jacobians_.prefetch_data(mode);
    prefetch_arrays(mode, whitenings_);
  }
  [[nodiscard]] const Partition& get_partition() const { return *partition_; }
  [[nodiscard]] const Elimination& get_elimination() const { return elimination_; }
  // Of Partition::trunk_rows[index]: its two rows without weights, with the residual as their right side.
  [[nodiscard]] MatrixView<const double> get_jacobian(std::size_t index) const { return jacobians_[index]; }
  [[nodiscard]] const std::vector<double>& get_border_rows() const { return elimination_.get_border_rows(); }

 private:
  void append_row(const Problem& problem, const Row& row, MatrixList<double>& blocks);

  std::shared_ptr<const Partition> partition_;
  Elimination elimination_;
  // The unweighted blocks of the trunk's rows, and then the whitened balances of the junctions.
  MatrixList<double> jacobians_;
  UninitializedVector<Matrix2> whitenings_;
  double* states_ = nullptr;  // from eliminate_laterals
};

}  // namespace gridse::estimation
