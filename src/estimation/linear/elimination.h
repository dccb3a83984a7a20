#pragma once

// Multifrontal QR: the one elimination that zones, feeder coordinators and the substation coordinator run.
//
//   Q' [A_i A_b | r]  =  [R_ii R_ib | d_i]   the conditional, which stays here
//                        [ 0   R_bb | d_b]   the border rows, which go up
//
// A row holds kUnknownsPerBus entries for each of its buses, then its right side. No gain matrix is formed, and
// covariances are held as square roots U with covariance = U' U, because the variance across a short cable is below the
// rounding error of the variance at its ends.

#include "estimation/linear/matrix_list.h"

namespace gridse::estimation {

class Elimination {
 public:
  // Adds the row prior_weight * x = 0 for each eliminated unknown x.
  void eliminate_interior(const EliminationTree& tree, const MatrixList<double>& blocks,
                          const std::vector<bool>& is_block_active, double prior_weight);

  [[nodiscard]] MatrixView<const double> get_border_rows() const { return conditionals_[tree_->get_border_front()]; }

  // Returns the values of all unknowns, given those of the border.
  [[nodiscard]] std::vector<double> substitute_back(std::span<const double> border_values) const;

  // Returns a covariance root for the buses of each front, in reverse front order, given the border's.
  [[nodiscard]] MatrixList<double> propagate_covariance(MatrixView<const double> border_root) const;

 private:
  const EliminationTree* tree_ = nullptr;
  MatrixList<double> conditionals_;
};

// The border rows solved by themselves, with the row prior_weight * x = 0 added for every unknown.
class DampedBorder {
 public:
  DampedBorder(MatrixView<const double> border_rows, double prior_weight);

  [[nodiscard]] std::vector<double> compute_values() const;
  [[nodiscard]] std::vector<double> compute_covariance_root() const;  // square

 private:
  std::size_t unknown_count_;
  std::vector<double> triangle_;
};

// Writes a square covariance root of the buses at `positions` of `root` to the last columns of `target`'s first rows.
void select_covariance_root(MatrixView<const double> root, std::span<const Index> positions, MatrixView<double> target);

}  // namespace gridse::estimation
