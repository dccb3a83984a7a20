#pragma once

// Multifrontal QR: the one elimination that zones, feeder coordinators and the substation coordinator run.
//
//   Q' [A_i A_b | r]  =  [R_ii R_ib | d_i]   the conditional, which stays here
//                        [ 0   R_bb | d_b]   the border rows, which go up
//
// A row holds kUnknownsPerBus entries for each of its buses, then its right side. No gain matrix is formed.

#include "estimation/linear/matrix_list.h"

namespace gridse::estimation {

// The two rows that give one bus's unknowns from those of the later members of its front, by their columns:
//   x[part] = right side - sum of row[column] * x[column] + an independent error
struct BusConditional {
  const double* magnitude_row;  // also has the column of the bus's own angle
  const double* angle_row;
  std::size_t row_length;

  [[nodiscard]] double get_right_side(const double* row) const { return row[row_length - 1]; }
  [[nodiscard]] double get_error_sigma(const double* row) const { return row[row_length - 2]; }
};

class Elimination {
 public:
  // Adds the row prior_weight * x = 0 for each eliminated unknown x.
  void eliminate_interior(const EliminationTree& tree, const MatrixList<double>& blocks,
                          std::span<const std::uint8_t> is_block_active, double prior_weight);
  // Prepares the local solution: that of the border rows alone, with such a prior. It can be repeated.
  void eliminate_border(double prior_weight);

  void prefetch_data() const { prefetch_arrays(conditionals_); }
  [[nodiscard]] const EliminationTree& get_tree() const { return *tree_; }
  // [R_bb | d_b], row-major.
  [[nodiscard]] const std::vector<double>& get_border_rows() const { return border_rows_; }
  [[nodiscard]] BusConditional get_conditional(const Front& front, std::size_t pivot) const {
    const double* row = &conditionals_[front.conditional_offset + (kUnknownsPerBus * pivot * front.row_length)];
    return {row, row + front.row_length, front.row_length};
  }

  // Returns the values of all unknowns, given those of the border. Without those, returns the local solution.
  [[nodiscard]] std::vector<double> substitute_back(std::span<const double> border_values) const;

 private:
  const EliminationTree* tree_ = nullptr;
  Buffer<double> conditionals_;
  std::vector<double> border_rows_;
};

}  // namespace gridse::estimation
