#pragma once

// Multifrontal QR: the one elimination that zones, feeder coordinators and the substation coordinator run.
//
//   Q' [A_i A_b | r]  =  [R_ii R_ib | d_i]   the conditional, which stays here
//                        [ 0   R_bb | d_b]   the border rows, which go up
//
// A row holds kUnknownsPerBus entries for each of its buses, then its right side. No gain matrix is formed.

#include "estimation/linear/matrix_list.h"

namespace gridse::estimation {

// Gives one bus's magnitude and angle from the unknowns of the later members of its front. All entries are pairs, for
// the magnitude and the angle:
//   x = right sides - sum of coefficients * later unknown - own angle's coefficient * angle + independent errors
template <typename Scalar>
struct BusConditional {
  Scalar* data;

  [[nodiscard]] Scalar* get_right_sides() const { return data; }
  [[nodiscard]] Scalar* get_error_sigmas() const { return data + 2; }
  [[nodiscard]] Scalar& get_angle_coefficient() const { return data[4]; }
  // Those of a later member's magnitude, then those of its angle.
  [[nodiscard]] Scalar* get_coefficients(std::size_t later_index) const {
    return data + get_conditional_size(later_index);
  }
};

class Elimination {
 public:
  // Regularizes weak pivots, and almost not at all if `has_priors` says that the blocks bound every unknown.
  void eliminate_interior(const EliminationTree& tree, const MatrixList<double>& blocks,
                          std::span<const std::uint8_t> is_block_active, bool has_priors = false);
  // Prepares the local solution: that of the border rows alone, with the row prior_weight * x = 0 for each unknown x.
  // It can be repeated.
  void eliminate_border(double prior_weight);

  void prefetch_data() const { prefetch_arrays(conditionals_); }
  [[nodiscard]] const EliminationTree& get_tree() const { return *tree_; }
  // [R_bb | d_b], row-major.
  [[nodiscard]] const std::vector<double>& get_border_rows() const { return border_rows_; }
  [[nodiscard]] BusConditional<const double> get_conditional(const FrontMember& pivot) const {
    return {&conditionals_[pivot.conditional_offset]};
  }

  // Returns the values of all unknowns, given those of the border. Without those, returns the local solution.
  [[nodiscard]] std::vector<double> substitute_back(std::span<const double> border_values) const;

 private:
  const EliminationTree* tree_ = nullptr;
  UninitializedVector<double> conditionals_;
  std::vector<double> border_rows_;
};

}  // namespace gridse::estimation
