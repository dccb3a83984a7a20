#include "estimation/linear/rank_analysis.h"

namespace gridse::estimation {
namespace {

constexpr std::uint32_t kNullVectorSalt = 100;

void swap_rows(MatrixView<Residue> matrix, std::size_t first, std::size_t second) {
  if (first != second) std::swap_ranges(matrix[first], matrix[first] + matrix.column_count, matrix[second]);
}

// Zeroes `column` below `pivot_row` without division. Returns false if it is zero from `pivot_row` down.
bool eliminate_column(MatrixView<Residue> matrix, std::size_t pivot_row, std::size_t column) {
  std::size_t row = pivot_row;
  while (row < matrix.row_count && matrix[row][column].is_zero()) ++row;
  if (row >= matrix.row_count) return false;
  swap_rows(matrix, pivot_row, row);
  const Residue* pivot = matrix[pivot_row];
  for (++row; row < matrix.row_count; ++row) {
    Residue* target = matrix[row];
    if (target[column].is_zero()) continue;
    for (std::size_t next = column + 1; next < matrix.column_count; ++next) {
      target[next] = target[next] * pivot[column] - pivot[next] * target[column];
    }
    target[column] = {};
  }
  return true;
}

}  // namespace

void RankAnalysis::eliminate_interior(const EliminationTree& tree, const MatrixList<Residue>& blocks,
                                      const std::vector<bool>& is_block_active) {
  tree_ = &tree;
  conditionals_.clear();
  free_unknowns_.clear();
  MatrixList<Residue> remainders;
  std::vector<Residue> storage;
  for (Index front = 0; front <= tree.get_border_front(); ++front) {
    MatrixView<Residue> matrix = assemble_front<0>(tree, front, remainders, blocks, is_block_active, storage);
    const std::size_t pivot_count = kUnknownsPerBus * tree.pivot_counts[front];
    for (std::size_t column = 0; column < pivot_count; ++column) {
      if (eliminate_column(matrix, column, column)) continue;
      free_unknowns_.push_back(get_unknown(tree.front_buses[front], column));
      ++matrix.row_count;
      swap_rows(matrix, column, matrix.row_count - 1);
    }
    std::size_t end_row = pivot_count;
    for (std::size_t column = pivot_count; column < matrix.column_count; ++column) {
      if (eliminate_column(matrix, end_row, column)) ++end_row;
    }
    conditionals_.append_submatrix(matrix, 0, front == tree.get_border_front() ? end_row : pivot_count, 0);
    remainders.append_submatrix(matrix, pivot_count, end_row, pivot_count);
  }
}

std::vector<Residue> RankAnalysis::extend_null_vector(std::span<const Residue> border_values,
                                                      std::span<const Id> bus_ids) const {
  std::vector<Residue> values(kUnknownsPerBus * bus_ids.size());
  if (free_unknowns_.empty() && std::ranges::all_of(border_values, &Residue::is_zero)) return values;
  for (std::size_t column = 0; column < border_values.size(); ++column) {
    values[get_unknown(tree_->pattern.border, column)] = border_values[column];
  }
  for (const std::size_t unknown : free_unknowns_) {
    values[unknown] =
        Residue::draw_generic(bus_ids[unknown / kUnknownsPerBus], kNullVectorSalt + (unknown % kUnknownsPerBus));
  }
  for (Index front = tree_->get_border_front(); front-- > 0;) {
    const auto rows = conditionals_[front];
    const auto buses = tree_->front_buses[front];
    for (std::size_t row = rows.row_count; row-- > 0;) {
      Residue sum;
      for (std::size_t column = row + 1; column < rows.column_count; ++column) {
        sum = sum - rows[row][column] * values[get_unknown(buses, column)];
      }
      if (!sum.is_zero()) values[get_unknown(buses, row)] = sum * rows[row][row].compute_inverse();
    }
  }
  return values;
}

}  // namespace gridse::estimation
