#include "estimation/linear/elimination.h"

#include <cmath>
#include <utility>

#include "estimation/linear/householder.h"

namespace gridse::estimation {
namespace {

// A pivot below kWeakPivot gets a prior with a standard deviation of 100 pu. That is one prior per null dimension, so
// it says nothing about the determined unknowns, and no undetermined one consumes a row through rounding errors.
constexpr double kWeakPivot = 10;
constexpr double kRegularizationWeight = 1e-2;

struct Workspace {
  HouseholderReflector reflector;
  MatrixList<double> remainders;
  std::vector<double> matrix;
};

Workspace& get_workspace() {
  thread_local Workspace workspace;
  return workspace;
}

// On entry `values` holds the right side of each row, then the known unknowns. On return it holds all unknowns.
void solve_triangle(MatrixView<const double> rows, double* values) {
  for (std::size_t row = rows.row_count; row-- > 0;) {
    double sum = values[row];
    for (std::size_t column = rows.column_count - 2; column > row; --column) sum -= rows[row][column] * values[column];
    values[row] = sum / rows[row][row];
  }
}

}  // namespace

void Elimination::eliminate_interior(const EliminationTree& tree, const MatrixList<double>& blocks,
                                     const std::vector<bool>& is_block_active, double prior_weight) {
  auto& [reflector, remainders, storage] = get_workspace();
  tree_ = &tree;
  conditionals_.clear();
  remainders.clear();
  for (Index front = 0; front <= tree.get_border_front(); ++front) {
    MatrixView<double> matrix = assemble_front<1>(tree, front, remainders, blocks, is_block_active, storage);
    const std::size_t pivot_count = kUnknownsPerBus * tree.pivot_counts[front];
    for (std::size_t column = 0; column < pivot_count; ++column) {
      if (prior_weight > 0) matrix[matrix.row_count++][column] = prior_weight;
      if (!reflector.eliminate_column(matrix, column, column) || std::abs(matrix[column][column]) < kWeakPivot) {
        matrix[matrix.row_count++][column] = kRegularizationWeight;
        reflector.eliminate_column(matrix, column, column);
      }
    }
    const std::size_t end_row = reflector.triangularize(matrix, pivot_count, matrix.column_count - 1);
    conditionals_.append_submatrix(matrix, 0, front == tree.get_border_front() ? end_row : pivot_count, 0);
    remainders.append_submatrix(matrix, pivot_count, end_row, pivot_count);
  }
}

std::vector<double> Elimination::substitute_back(std::span<const double> border_values) const {
  std::vector<double> values(kUnknownsPerBus * tree_->pattern.bus_count);
  for (std::size_t column = 0; column < border_values.size(); ++column) {
    values[get_unknown(tree_->pattern.border, column)] = border_values[column];
  }
  std::vector<double> local;
  for (Index front = tree_->get_border_front(); front-- > 0;) {
    const auto rows = conditionals_[front];
    const auto buses = tree_->front_buses[front];
    const std::size_t unknown_count = rows.column_count - 1;
    if (local.size() < unknown_count) local.resize(2 * unknown_count);
    for (std::size_t row = 0; row < rows.row_count; ++row) local[row] = rows[row][unknown_count];
    for (std::size_t column = rows.row_count; column < unknown_count; ++column)
      local[column] = values[get_unknown(buses, column)];
    solve_triangle(rows, local.data());
    for (std::size_t row = 0; row < rows.row_count; ++row) values[get_unknown(buses, row)] = local[row];
  }
  return values;
}

MatrixList<double> Elimination::propagate_covariance(MatrixView<const double> border_root) const {
  MatrixList<double> roots;
  std::ranges::copy(border_root.get_entries(),
                    roots.append_matrix(border_root.row_count, border_root.column_count).data);
  const Index border_front = tree_->get_border_front();
  for (Index front = border_front; front-- > 0;) {
    // Each row of a root is the response of the unknowns to one independent unit error.
    const auto rows = conditionals_[front];
    const std::size_t size = rows.column_count - 1;
    const MatrixView<double> root = roots.append_matrix(size, size);
    std::ranges::fill(root.get_entries(), 0.0);
    select_covariance_root(std::as_const(roots)[border_front - tree_->parents[front]],
                           tree_->positions_in_parent[front], root);
    for (std::size_t row = 0; row < rows.row_count; ++row) root[size - 1 - row][row] = 1;
    for (std::size_t row = 0; row < size; ++row) solve_triangle(rows, root[row]);
  }
  return roots;
}

void select_covariance_root(MatrixView<const double> root, std::span<const Index> positions,
                            MatrixView<double> target) {
  // With the columns reversed, the root of a front is already triangular, so most reflections are short.
  Workspace& workspace = get_workspace();
  const std::size_t size = kUnknownsPerBus * positions.size();
  if (workspace.matrix.size() < root.row_count * size) workspace.matrix.resize(root.row_count * size);
  const MatrixView<double> selected{workspace.matrix.data(), root.row_count, size};
  for (std::size_t row = 0; row < root.row_count; ++row) {
    double* entry = selected[row] + size;
    for (const Index position : positions) {
      for (std::size_t part = 0; part < kUnknownsPerBus; ++part)
        *--entry = root[row][(kUnknownsPerBus * position) + part];
    }
  }
  const std::size_t rank = workspace.reflector.triangularize(selected, 0, size);
  for (std::size_t row = 0; row < rank; ++row) {
    std::reverse_copy(selected[row], selected[row] + size, target[row] + target.column_count - size);
  }
}

DampedBorder::DampedBorder(MatrixView<const double> border_rows, double prior_weight)
    : unknown_count_(border_rows.column_count - 1),
      triangle_((border_rows.row_count + unknown_count_) * border_rows.column_count) {
  const MatrixView<double> matrix{triangle_.data(), border_rows.row_count + unknown_count_, border_rows.column_count};
  std::ranges::copy(border_rows.get_entries(), matrix.data);
  for (std::size_t column = 0; column < unknown_count_; ++column) {
    matrix[border_rows.row_count + column][column] = prior_weight;
  }
  get_workspace().reflector.triangularize(matrix, 0, unknown_count_);
}

std::vector<double> DampedBorder::compute_values() const {
  const MatrixView<const double> rows{triangle_.data(), unknown_count_, unknown_count_ + 1};
  std::vector<double> values(unknown_count_);
  for (std::size_t row = 0; row < unknown_count_; ++row) values[row] = rows[row][unknown_count_];
  solve_triangle(rows, values.data());
  return values;
}

std::vector<double> DampedBorder::compute_covariance_root() const {
  std::vector<double> root(unknown_count_ * unknown_count_);
  for (std::size_t row = 0; row < unknown_count_; ++row) {
    root[(row * unknown_count_) + unknown_count_ - 1 - row] = 1;
    solve_triangle({triangle_.data(), unknown_count_, unknown_count_ + 1}, &root[row * unknown_count_]);
  }
  return root;
}

}  // namespace gridse::estimation
