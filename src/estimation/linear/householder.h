#pragma once

#include "estimation/linear/matrix_list.h"

namespace gridse::estimation {

// Householder reflections with row pivoting. Pivoting keeps each row's error relative to its own norm, so exact
// constraints can be rows that are 1e12 times heavier than their neighbors. Rows with a zero in the column cost
// nothing.
class HouseholderReflector {
 public:
  // Zeroes `column` below `pivot_row`. Earlier columns must be zero from `pivot_row` down.
  // Returns false, and changes nothing, if the column is zero from `pivot_row` down.
  bool eliminate_column(MatrixView<double> matrix, std::size_t pivot_row, std::size_t column);

  // Brings columns [first, end_column) to echelon form from row `first` down. Returns the end of the pivot rows.
  std::size_t triangularize(MatrixView<double> matrix, std::size_t first, std::size_t end_column);

 private:
  std::vector<double*> rows_;
};

}  // namespace gridse::estimation
