#include "estimation/linear/householder.h"

#include <array>
#include <cmath>

namespace gridse::estimation {
namespace {

// Smaller entries count as zero, since their squares underflow.
constexpr double kNegligibleEntry = 1e-100;

// Applies I - scale * v * v' to kWidth columns from `first`, where v is stored in `column` of `rows`.
template <std::size_t kWidth>
void reflect_columns(std::span<double* const> rows, std::size_t column, std::size_t first, double scale) {
  std::array<double, kWidth> products{};
  for (const double* row : rows) {
#pragma GCC unroll 4
    for (std::size_t lane = 0; lane < kWidth; ++lane) products[lane] += row[column] * row[first + lane];
  }
  for (double* row : rows) {
    const double factor = scale * row[column];
#pragma GCC unroll 4
    for (std::size_t lane = 0; lane < kWidth; ++lane) row[first + lane] -= factor * products[lane];
  }
}

}  // namespace

bool HouseholderReflector::eliminate_column(MatrixView<double> matrix, std::size_t pivot_row, std::size_t column) {
  if (pivot_row >= matrix.row_count) return false;
  if (rows_.size() < matrix.row_count) rows_.resize(2 * matrix.row_count);
  double* const pivot = matrix[pivot_row];
  double* largest_row = pivot;
  double squared_norm = pivot[column] * pivot[column];
  double largest_square = squared_norm;
  std::size_t count = 1;
  rows_[0] = pivot;
  for (std::size_t row = pivot_row + 1; row < matrix.row_count; ++row) {
    const double square = matrix[row][column] * matrix[row][column];
    rows_[count] = matrix[row];
    count += square != 0 ? 1 : 0;
    squared_norm += square;
    largest_row = square > largest_square ? matrix[row] : largest_row;
    largest_square = std::max(square, largest_square);
  }
  if (squared_norm < kNegligibleEntry * kNegligibleEntry) return false;
  if (largest_row != pivot) std::swap_ranges(pivot + column, pivot + matrix.column_count, largest_row + column);
  if (count == 1) return true;

  const double norm = std::copysign(std::sqrt(squared_norm), pivot[column]);
  pivot[column] += norm;
  const double scale = 1 / (norm * pivot[column]);
  const std::span<double* const> rows(rows_.data(), count);
  std::size_t next = column + 1;
  for (; next + 4 <= matrix.column_count; next += 4) reflect_columns<4>(rows, column, next, scale);
  if (next + 2 <= matrix.column_count) {
    reflect_columns<2>(rows, column, next, scale);
    next += 2;
  }
  if (next < matrix.column_count) reflect_columns<1>(rows, column, next, scale);
  for (double* row : rows) row[column] = 0;
  pivot[column] = -norm;
  return true;
}

std::size_t HouseholderReflector::triangularize(MatrixView<double> matrix, std::size_t first, std::size_t end_column) {
  std::size_t row = first;
  for (std::size_t column = first; column < end_column; ++column) {
    if (eliminate_column(matrix, row, column)) ++row;
  }
  return row;
}

}  // namespace gridse::estimation
