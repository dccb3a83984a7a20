#pragma once

// Multifrontal QR: the one elimination that zones, feeder coordinators and the substation coordinator run.
//
//   Q' [A_i A_b | r]  =  [R_ii R_ib | d_i]   the conditional, which stays here
//                        [ 0   R_bb | d_b]   the border rows, which go up
//
// A row holds kUnknownsPerVariable entries for each of its variables, then its right side. No gain matrix is formed.

#include "estimation/linear/matrix_list.h"

namespace gridse::estimation {

// Gives one variable's real and imaginary part from the unknowns of the later members of its front. All entries are
// pairs, for those two parts:
//   x = right sides - sum of coefficients * later unknown - coefficient * imaginary part + independent errors
template <typename Scalar>
struct Conditional {
  Scalar* data;

  [[nodiscard]] Scalar* get_right_sides() const { return data; }
  [[nodiscard]] Scalar* get_error_sigmas() const { return data + 2; }
  [[nodiscard]] Scalar& get_imaginary_coefficient() const { return data[4]; }
  // Those of a later member's real part, then those of its imaginary part.
  [[nodiscard]] Scalar* get_coefficients(std::size_t later_index) const {
    return data + get_conditional_size(later_index);
  }
};

// Returns the rows of tree.parts[part], given those of its block. The next call on this thread invalidates them.
MatrixView<const double> gather_part(const EliminationTree& tree, Index part, MatrixView<const double> block);

// The same for any entry of tree.front_blocks.
inline MatrixView<const double> get_part_rows(const EliminationTree& tree, Index entry,
                                              MatrixView<const double> block) {
  const Index block_count = tree.pattern.block_variables.size();
  return entry < block_count ? block : gather_part(tree, entry - block_count, block);
}

class Elimination {
 public:
  void eliminate_interior(const EliminationTree& tree, const MatrixList<double>& blocks);

  void prefetch_data(Prefetch mode) const { prefetch_arrays(mode, conditionals_); }
  [[nodiscard]] const EliminationTree& get_tree() const { return *tree_; }
  // [R_bb | d_b], row-major.
  [[nodiscard]] const std::vector<double>& get_border_rows() const { return border_rows_; }
  [[nodiscard]] Conditional<const double> get_conditional(const FrontMember& pivot) const {
    return {&conditionals_[pivot.conditional_offset]};
  }

  // Returns the values of all unknowns, given those of the border.
  [[nodiscard]] std::vector<double> substitute_back(std::span<const double> border_values) const;

 private:
  const EliminationTree* tree_ = nullptr;
  UninitializedVector<double> conditionals_;
  std::vector<double> border_rows_;
};

}  // namespace gridse::estimation
