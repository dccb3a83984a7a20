#pragma once

#include <bit>
#include <cmath>

#include "estimation/linear/matrix_list.h"
#include "estimation/linear/panel.h"

namespace gridse::estimation {

// Householder reflections with row pivoting, on the columns of one matrix in turn. Pivoting keeps each row's error
// relative to its own norm, so exact constraints can be rows that are 1e12 times heavier than their neighbors.

// A smaller pivot gets a prior of this weight, so that no division fails.
inline constexpr double kNegligibleWeight = 1e-9;
// A smaller column counts as zero, since its products underflow.
inline constexpr double kNegligibleSquaredNorm = 1e-200;

struct ColumnSummary {
  static constexpr std::uint64_t kRowMask = (1U << 30U) - 1;

  std::size_t index = 0;
  double squared_norm = 0;
  // The leading bits of the largest square, then its row. Integers have the order of non-negative doubles, and their
  // maximum needs no branch.
  std::uint64_t pivot_key = 0;

  void add_entry(std::size_t row, double value) {
    squared_norm += value * value;
    pivot_key = std::max(pivot_key, (std::bit_cast<std::uint64_t>(value * value) & ~kRowMask) | row);
  }

  [[nodiscard]] std::size_t get_pivot_row() const { return pivot_key & kRowMask; }

  // Returns what the reflection subtracts from a row, per unit of the row's entry in the column. The division gives
  // exactly 1 there, so that those entries become exactly 0.
  template <typename Row>
  [[nodiscard]] Row compute_direction(const Row& products, const double* pivot_panel, double pivot) const {
    const double norm = std::copysign(std::sqrt(squared_norm), pivot);
    return (products + Row::load(pivot_panel) * norm) / (squared_norm + (pivot * norm));
  }
};

// For rows of one panel. One loop over the rows applies a reflection and prepares the next.
template <std::size_t kLaneCount>
class NarrowReflection {
 public:
  [[nodiscard]] double get_squared_norm() const { return column_.squared_norm; }

  void select_column(MatrixView<double> matrix, std::size_t column) {
    column_ = {column};
    products_ = {};
    for (std::size_t row = 0; row < matrix.row_count; ++row) include_row(matrix, row);
  }

  // Appends a row whose only entry is in the selected column.
  void add_row(MatrixView<double>& matrix, double entry) {
    Row().store(matrix[matrix.row_count]);
    matrix[matrix.row_count][column_.index] = entry;
    include_row(matrix, matrix.row_count);
    ++matrix.row_count;
  }

  // Zeroes the selected column in all rows but one, and moves that one from `matrix` to `target`, where its entry in
  // the column is scale * squared norm. Then selects `next_column`.
  void extract_row(MatrixView<double>& matrix, double scale, double* target, std::size_t next_column) {
    const std::size_t column = column_.index;
    double* const pivot_row = matrix[column_.get_pivot_row()];
    const Row direction = column_.compute_direction(products_, pivot_row, pivot_row[column]);
    Row::load(matrix[--matrix.row_count]).store(pivot_row);
    direction.store(matrix[matrix.row_count]);
    const double next_direction = matrix[matrix.row_count][next_column];
    (products_ * scale).store(target);
    products_ = {};
    column_ = {next_column};
    for (std::size_t index = 0; index < matrix.row_count; ++index) {
      double* const row = matrix[index];
      const double next_value = row[next_column] - (next_direction * row[column]);
      const Row reflected = Row::load(row) - direction * row[column];
      reflected.store(row);
      products_ = products_ + reflected * next_value;
      column_.add_entry(index, next_value);
    }
  }

 private:
  using Row = Panel<kLaneCount, kRowPanelSize>;

  void include_row(MatrixView<double> matrix, std::size_t index) {
    const double* const row = matrix[index];
    products_ = products_ + Row::load(row) * row[column_.index];
    column_.add_entry(index, row[column_.index]);
  }

  ColumnSummary column_;
  Row products_;
};

}  // namespace gridse::estimation
