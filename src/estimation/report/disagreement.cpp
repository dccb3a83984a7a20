#include "estimation/report/disagreement.h"

#include "estimation/linear/panel.h"

namespace gridse::estimation {
namespace {

// Added to residual variances. A factor holds constraint rows, whose leverage is imprecise, and its linearization
// error.
constexpr double kFactorVarianceFloor = 1e-3;

// Writes the upper triangle of the covariance of the factor's residuals, and those residuals as one more column.
template <std::size_t kLaneCount>
void write_residual_system(MatrixView<const double> rows, const LinearSolution& solution, MatrixView<double> root,
                           MatrixView<double> responses, MatrixView<double> system) {
  using Row = Panel<kLaneCount, kRowPanelSize>;
  const std::size_t size = solution.steps.size();
  for (std::size_t unknown = 0; unknown < size; ++unknown) {
    Row().store(root[unknown + 1] - kRowPanelSize);
    std::copy_n(&solution.covariance_root[unknown * size], size, root[unknown]);
  }
  for (std::size_t row = 0; row < rows.row_count; ++row) {
    // The rows are triangular.
    const std::size_t first_unknown =
        std::find_if(rows[row], rows[row] + size, [](double entry) { return entry != 0; }) - rows[row];
    double residual = rows[row][size];
    for (std::size_t unknown = first_unknown; unknown < size; ++unknown)
      residual -= solution.steps[unknown] * rows[row][unknown];
    system[row][rows.row_count] = residual;
    for (std::size_t first = 0; first < root.column_count; first += kRowPanelSize) {
      Row response;
      for (std::size_t unknown = first_unknown; unknown < size; ++unknown)
        response = response + Row::load(root[unknown] + first) * rows[row][unknown];
      response.store(responses[row] + first);
    }
    for (std::size_t other = 0; other <= row; ++other) {
      system[other][row] = -multiply_vectors<Row>(responses[row], responses[other], root.column_count);
    }
    system[row][row] += 1 + kFactorVarianceFloor;
  }
}

// Symmetric Gaussian elimination makes the residuals independent.
double reduce_residual_system(MatrixView<double> system) {
  double result = 0;
  for (std::size_t pivot = 0; pivot < system.row_count; ++pivot) {
    const double* const pivot_row = system[pivot];
    const double precision = 1 / std::max(pivot_row[pivot], kFactorVarianceFloor);
    result += pivot_row[system.row_count] * pivot_row[system.row_count] * precision;
    // The solution gave this factor less than its full weight, so the row's correlations mean nothing.
    if (pivot_row[pivot] < kFactorVarianceFloor / 2) continue;
    for (std::size_t row = pivot + 1; row < system.row_count; ++row) {
      const double share = pivot_row[row] * precision;
      for (std::size_t column = row; column < system.column_count; ++column)
        system[row][column] -= share * pivot_row[column];
    }
  }
  return result;
}

}  // namespace

double compute_disagreement(MatrixView<const double> factor_rows, const LinearSolution& solution) {
  const std::size_t size = solution.steps.size();
  const std::size_t row_count = factor_rows.row_count;
  thread_local MatrixList<double> matrices;
  matrices.clear();
  matrices.append_matrix(size, round_up(size, kRowPanelSize));
  matrices.append_matrix(row_count, round_up(size, kRowPanelSize));
  matrices.append_matrix(row_count, row_count + 1);
  double result = 0;
  run_vectorized([&]<std::size_t kLaneCount>() {
    write_residual_system<kLaneCount>(factor_rows, solution, matrices[0], matrices[1], matrices[2]);
    result = reduce_residual_system(matrices[2]);
  });
  return result;
}

}  // namespace gridse::estimation
