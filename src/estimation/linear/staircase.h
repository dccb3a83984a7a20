#pragma once

// Householder QR, with row pivoting, of a matrix of many columns whose rows are sorted by their first nonzero column.
// A reflection touches only the rows that have begun and are not yet part of R. The matrix is stored by panels of
// columns, and each panel takes all earlier reflections while it stays in the L1 cache.

#include "estimation/linear/matrix_list.h"

namespace gridse::estimation {

class Staircase {
 public:
  // Starts a zero matrix with `column_count` columns and a right side after them. Replaces each row's first nonzero
  // column in `rows`, which is at most `column_count`, by the index of that row in the matrix.
  void arrange_rows(std::span<Index> rows, std::size_t column_count);

  // The entry of `row` and `column` is get_row(row)[get_offset(column)].
  [[nodiscard]] double* get_row(std::size_t row) { return entries_.data() + (row * kRowPanelSize); }
  [[nodiscard]] std::size_t get_offset(std::size_t column) const {
    return (column / kRowPanelSize * panel_size_) + (column % kRowPanelSize);
  }

  // Leaves R in the first rows. A negligible column gets no row: one of the first `pivot_count` if its norm is below
  // kNegligibleWeight. In R, only the entries from the pair of columns with the diagonal onward are valid.
  void triangularize(std::size_t pivot_count);

  [[nodiscard]] std::size_t get_rank() const { return diagonal_columns_.size(); }
  [[nodiscard]] std::size_t get_diagonal_column(std::size_t row) const { return diagonal_columns_[row]; }

 private:
  // One pass over the rows, which applies the previous reflection and finds the direction of this one.
  struct Step {
    Index first_row = 0;
    Index end_row = 0;
    Index pivot_row = 0;
    double norm = 0;  // with the sign of the pivot; 0 for a negligible column
    double inverse_norm = 0;
    double direction_scale = 0;
  };

  template <typename Row>
  static Row finish_step(const Step& step, const Row& products, MatrixView<double> panel);
  template <typename Row>
  void triangularize_panel(std::size_t first_column, std::size_t pivot_count);

  Buffer<double> entries_;
  std::size_t panel_size_ = 0;
  std::size_t column_count_ = 0;
  std::vector<Index> row_ends_;  // by column: the number of rows that begin at or before it
  std::vector<Index> diagonal_columns_;
  std::vector<Step> steps_;
  Buffer<double> step_columns_;  // by step and row: the entry in the previous column, and in its own
};

}  // namespace gridse::estimation
