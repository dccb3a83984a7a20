#pragma once

#include <bit>
#include <cmath>

#include "estimation/linear/matrix_list.h"
#include "estimation/linear/panel.h"

namespace gridse::estimation {

// Householder reflections with row pivoting, on the columns of one matrix in turn. Pivoting keeps each row's error
// relative to its own norm, so exact constraints can be rows that are 1e12 times heavier than their neighbors.
//
// Both classes have the same interface:
//   select_column  prepares the reflection of one column
//   add_row        includes a row that was appended to the matrix since then
//   extract_row    zeroes the column in all rows but one, and moves that one from the matrix to `target`, scaled so
//   that
//                  its entry in the column is scale * squared norm; then it selects `next_column`
template <std::size_t kLaneCount>
class ReflectionBase {
 public:
  [[nodiscard]] double get_squared_norm() const { return squared_norm_; }

 protected:
  using Row = Panel<kLaneCount, kRowPanelSize>;

  void reset_column(std::size_t column) {
    column_ = column;
    squared_norm_ = 0;
    pivot_key_ = 0;
  }

  void add_entry(std::size_t row, double value) {
    squared_norm_ += value * value;
    pivot_key_ = std::max(pivot_key_, (std::bit_cast<std::uint64_t>(value * value) & ~kRowMask) | row);
  }

  // Returns what the reflection subtracts from a row, per unit of the row's entry in the column. The division gives
  // exactly 1 there, so that those entries become exactly 0.
  [[nodiscard]] Row compute_direction(const Row& products, const double* pivot_panel, double pivot) const {
    const double norm = std::copysign(std::sqrt(squared_norm_), pivot);
    return (products + Row::load(pivot_panel) * norm) / (squared_norm_ + (pivot * norm));
  }

  [[nodiscard]] std::size_t get_column() const { return column_; }
  [[nodiscard]] std::size_t get_pivot_row() const { return pivot_key_ & kRowMask; }

 private:
  static constexpr std::uint64_t kRowMask = (1U << 30U) - 1;

  std::size_t column_ = 0;
  double squared_norm_ = 0;
  // The leading bits of the largest square, then its row. Integers have the order of non-negative doubles, and their
  // maximum needs no branch.
  std::uint64_t pivot_key_ = 0;
};

struct ColumnEntry {
  double* row;
  double value;
};

// For rows of one panel. One loop over the rows applies a reflection and prepares the next.
template <std::size_t kLaneCount>
class NarrowReflection : public ReflectionBase<kLaneCount> {
 public:
  explicit NarrowReflection(ColumnEntry* /*storage*/) {}

  void select_column(MatrixView<double> matrix, std::size_t column) {
    this->reset_column(column);
    products_ = {};
    for (std::size_t row = 0; row < matrix.row_count; ++row) add_row(matrix, row);
  }

  void add_row(MatrixView<double> matrix, std::size_t index) {
    const double* const row = matrix[index];
    products_ = products_ + Row::load(row) * row[this->get_column()];
    this->add_entry(index, row[this->get_column()]);
  }

  void extract_row(MatrixView<double>& matrix, double scale, double* target, std::size_t next_column) {
    const std::size_t column = this->get_column();
    double* const pivot_row = matrix[this->get_pivot_row()];
    const Row direction = this->compute_direction(products_, pivot_row, pivot_row[column]);
    Row::load(matrix[--matrix.row_count]).store(pivot_row);
    direction.store(matrix[matrix.row_count]);
    const double next_direction = matrix[matrix.row_count][next_column];
    (products_ * scale).store(target);
    products_ = {};
    this->reset_column(next_column);
    for (std::size_t index = 0; index < matrix.row_count; ++index) {
      double* const row = matrix[index];
      const double next_value = row[next_column] - (next_direction * row[column]);
      const Row reflected = Row::load(row) - direction * row[column];
      reflected.store(row);
      products_ = products_ + reflected * next_value;
      this->add_entry(index, next_value);
    }
  }

 private:
  using Row = typename ReflectionBase<kLaneCount>::Row;
  Row products_;
};

// For rows of many panels, whose columns are eliminated from left to right. Rows with a zero in the column cost
// nothing.
template <std::size_t kLaneCount>
class WideReflection : public ReflectionBase<kLaneCount> {
 public:
  // `storage` has room for one entry per row.
  explicit WideReflection(ColumnEntry* storage) : first_entry_(storage), end_entry_(storage) {}

  void select_column(MatrixView<double> matrix, std::size_t column) {
    this->reset_column(column);
    end_entry_ = first_entry_;
    for (std::size_t row = 0; row < matrix.row_count; ++row) add_row(matrix, row);
  }

  void add_row(MatrixView<double> matrix, std::size_t index) {
    double* const row = matrix[index];
    const double value = row[this->get_column()];
    *end_entry_ = {row, value};
    end_entry_ += std::bit_cast<std::uint64_t>(value * value) != 0 ? 1 : 0;
    this->add_entry(index, value);
  }

  void extract_row(MatrixView<double>& matrix, double scale, double* target, std::size_t next_column) {
    double* const pivot_row = matrix[this->get_pivot_row()];
    const double pivot = pivot_row[this->get_column()];
    const std::span entries(first_entry_, end_entry_);
    const double* const last_row = matrix[--matrix.row_count];
    std::size_t first = 0;
    for (; first + kRowPanelSize <= this->get_column(); first += kRowPanelSize) Row().store(target + first);
    for (; first < matrix.column_count; first += kRowPanelSize) {
      Row products;
      for (const auto [row, value] : entries) products = products + Row::load(row + first) * value;
      const Row direction = this->compute_direction(products, pivot_row + first, pivot);
      for (const auto [row, value] : entries) (Row::load(row + first) - direction * value).store(row + first);
      Row::load(last_row + first).store(pivot_row + first);
      (products * scale).store(target + first);
    }
    select_column(matrix, next_column);
  }

 private:
  using Row = typename ReflectionBase<kLaneCount>::Row;
  ColumnEntry* first_entry_;
  ColumnEntry* end_entry_;
};

}  // namespace gridse::estimation
