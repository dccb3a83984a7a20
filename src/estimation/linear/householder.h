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
//   add_row        appends a row whose only entry is in that column
//   extract_row    zeroes the column in all rows but one, and moves that one from the matrix to `target`, where its
//                  entry in the column is scale * squared norm; then it selects `next_column`
//   apply_pending_reflections  completes the matrix and the targets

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

struct ReflectionLog;

// For rows of one panel. One loop over the rows applies a reflection and prepares the next.
template <std::size_t kLaneCount>
class NarrowReflection {
 public:
  explicit NarrowReflection(ReflectionLog& /*log*/) {}

  [[nodiscard]] const ColumnSummary& get_column() const { return column_; }
  [[nodiscard]] double get_squared_norm() const { return column_.squared_norm; }

  void select_column(MatrixView<double> matrix, std::size_t column) {
    column_ = {column};
    products_ = {};
    for (std::size_t row = 0; row < matrix.row_count; ++row) include_row(matrix, row);
  }

  void add_row(MatrixView<double>& matrix, double entry) {
    Row().store(matrix[matrix.row_count]);
    matrix[matrix.row_count][column_.index] = entry;
    include_row(matrix, matrix.row_count);
    ++matrix.row_count;
  }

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

  void apply_pending_reflections(MatrixView<double> /*matrix*/) {}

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

// What a WideReflection records in one panel of columns, and repeats in the later ones.
struct ReflectionLog {
  struct Entry {
    ColumnSummary column;
    std::size_t row_count;  // after the extraction
    double pivot;
    double scale;
    double* target;
  };

  std::vector<Entry> entries;
  // The matrix's rows that are not zero in this panel.
  std::vector<double*> rows;
  // One panel of each of those rows.
  Buffer<double> panels;
  // For each entry, its column before and after the pivot row was replaced by the last row.
  Buffer<double> columns;
};

// For rows of many panels, whose columns are eliminated from left to right. The reflections of one panel's columns are
// computed on that panel alone, and then applied to one later panel at a time, which stays in the L1 cache meanwhile.
// Extracted rows remain in the matrix as zero rows.
template <std::size_t kLaneCount>
class WideReflection {
 public:
  explicit WideReflection(ReflectionLog& log) : log_(&log), narrow_(log) {}

  [[nodiscard]] double get_squared_norm() const { return narrow_.get_squared_norm(); }

  void select_column(MatrixView<double> matrix, std::size_t column) {
    if (panel_.data == nullptr || column >= first_column_ + kRowPanelSize) {
      apply_pending_reflections(matrix);
      select_panel(matrix, column - (column % kRowPanelSize));
    }
    narrow_.select_column(panel_, column - first_column_);
  }

  void add_row(MatrixView<double>& /*matrix*/, double entry) { narrow_.add_row(panel_, entry); }

  void extract_row(MatrixView<double>& matrix, double scale, double* target, std::size_t next_column) {
    const ColumnSummary& column = narrow_.get_column();
    const std::size_t last_row = panel_.row_count - 1;
    double* const before = columns_[2 * log_->entries.size()];
    double* const after = columns_[(2 * log_->entries.size()) + 1];
    for (std::size_t row = 0; row <= last_row; ++row) before[row] = after[row] = panel_[row][column.index];
    after[column.get_pivot_row()] = after[last_row];
    log_->entries.push_back({column, last_row, before[column.get_pivot_row()], scale, target});
    std::fill_n(target, first_column_, 0.0);
    narrow_.extract_row(panel_, scale, target + first_column_, next_column % kRowPanelSize);
    if (next_column >= first_column_ + kRowPanelSize) select_column(matrix, next_column);
  }

  void apply_pending_reflections(MatrixView<double> matrix) {
    if (log_->entries.empty()) return;
    for (std::size_t first = first_column_; first < matrix.column_count; first += kRowPanelSize) {
      if (first > first_column_) reflect_panel(first);
      for (std::size_t index = 0; index < log_->rows.size(); ++index) {
        (index < panel_.row_count ? Row::load(panel_[index]) : Row()).store(log_->rows[index] + first);
      }
    }
    log_->entries.clear();
  }

 private:
  using Row = Panel<kLaneCount, kRowPanelSize>;

  void select_panel(MatrixView<double> matrix, std::size_t first_column) {
    const std::size_t row_limit = matrix.row_count + 1;
    first_column_ = first_column;
    panel_ = {reserve_entries(log_->panels, row_limit * kRowPanelSize), 0, kRowPanelSize};
    columns_ = {reserve_entries(log_->columns, 2 * kRowPanelSize * row_limit), 2 * kRowPanelSize, row_limit};
    log_->rows.clear();
    for (std::size_t index = 0; index < matrix.row_count; ++index) {
      if (const Row row = Row::load(matrix[index] + first_column); (row * row).sum_entries() != 0) {
        row.store(panel_[panel_.row_count++]);
        log_->rows.push_back(matrix[index]);
      }
    }
  }

  // Leaves the remaining rows of the panel at `first_column` in `panel_`.
  void reflect_panel(std::size_t first_column) const {
    const MatrixView<double> panel{panel_.data, 0, kRowPanelSize};
    Row products;
    for (std::size_t index = 0; const double* const source : log_->rows) {
      const Row row = Row::load(source + first_column);
      row.store(panel[index]);
      products = products + row * columns_[0][index++];
    }
    Row().store(panel[log_->rows.size()]);
    for (std::size_t step = 0; const auto [column, row_count, pivot, scale, target] : log_->entries) {
      const Row direction = column.compute_direction(products, panel[column.get_pivot_row()], pivot);
      (products * scale).store(target + first_column);
      Row::load(panel[row_count]).store(panel[column.get_pivot_row()]);
      Row().store(panel[row_count]);
      const double* const values = columns_[(2 * step) + 1];
      const double* const next_values = ++step < log_->entries.size() ? columns_[2 * step] : values;
      products = {};
      for (std::size_t index = 0; index < row_count; ++index) {
        const Row reflected = Row::load(panel[index]) - direction * values[index];
        reflected.store(panel[index]);
        products = products + reflected * next_values[index];
      }
    }
  }

  ReflectionLog* log_;
  NarrowReflection<kLaneCount> narrow_;
  std::size_t first_column_ = 0;
  MatrixView<double> panel_;
  MatrixView<double> columns_;
};

}  // namespace gridse::estimation
