#include "estimation/linear/rank_analysis.h"

namespace gridse::estimation {
namespace {

constexpr std::uint32_t kNullVectorSalt = 100;

std::size_t get_member_unknown(std::span<const FrontMember> members, std::size_t column) {
  return (kUnknownsPerBus * members[column / kUnknownsPerBus].bus) + (column % kUnknownsPerBus);
}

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

// Appends the rows of `source`, whose bus i is the front's member get_position(i).
template <typename Function>
void scatter_rows(MatrixView<const Residue> source, const Function& get_position, MatrixView<Residue>& matrix) {
  for (std::size_t row = 0; row < source.row_count; ++row, ++matrix.row_count) {
    for (std::size_t column = 0; column < source.column_count; column += kUnknownsPerBus) {
      std::copy_n(source[row] + column, kUnknownsPerBus,
                  matrix[matrix.row_count] + (kUnknownsPerBus * get_position(column / kUnknownsPerBus)));
    }
  }
}

// Stacks the rows that `children` left and the front's blocks, with a zeroed spare row per pivot unknown.
MatrixView<Residue> assemble_front(const EliminationTree& tree, Index front, std::span<const Index> children,
                                   const MatrixList<Residue>& remainders, const MatrixList<Residue>& blocks,
                                   std::vector<Residue>& storage) {
  std::size_t row_limit = kUnknownsPerBus * tree.fronts[front].pivot_count;
  for (const Index child : children) row_limit += remainders[child].row_count;
  for (const Index block : tree.front_blocks[front]) row_limit += blocks[block].row_count;
  const std::size_t column_count = kUnknownsPerBus * tree.fronts[front].member_count;
  storage.assign(row_limit * column_count, {});
  MatrixView<Residue> matrix{storage.data(), 0, column_count};
  for (const Index child : children) {
    const auto members = tree.get_members(tree.fronts[child]).subspan(tree.fronts[child].pivot_count);
    scatter_rows(remainders[child], [&](std::size_t bus) { return members[bus].position_in_parent; }, matrix);
  }
  for (const Index block : tree.front_blocks[front]) {
    scatter_rows(blocks[block], [&](std::size_t bus) { return tree.positions_in_front[block][bus]; }, matrix);
  }
  return matrix;
}

}  // namespace

void RankAnalysis::eliminate_interior(const EliminationTree& tree, const MatrixList<Residue>& blocks) {
  tree_ = &tree;
  conditionals_.clear();
  free_unknowns_.clear();
  MatrixList<Residue> remainders;
  std::vector<Residue> storage;
  std::vector<Index> unassembled_fronts;
  for (Index front = 0; front <= tree.get_border_front(); ++front) {
    const auto children = std::span(unassembled_fronts).last(tree.fronts[front].child_count);
    MatrixView<Residue> matrix = assemble_front(tree, front, children, remainders, blocks, storage);
    unassembled_fronts.resize(unassembled_fronts.size() - children.size());
    unassembled_fronts.push_back(front);
    const std::size_t pivot_count = kUnknownsPerBus * tree.fronts[front].pivot_count;
    for (std::size_t column = 0; column < pivot_count; ++column) {
      if (eliminate_column(matrix, column, column)) continue;
      free_unknowns_.push_back(get_member_unknown(tree.get_members(tree.fronts[front]), column));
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
    const auto members = tree_->get_members(tree_->fronts[front]);
    for (std::size_t row = rows.row_count; row-- > 0;) {
      Residue sum;
      for (std::size_t column = row + 1; column < rows.column_count; ++column) {
        sum = sum - rows[row][column] * values[get_member_unknown(members, column)];
      }
      if (!sum.is_zero()) values[get_member_unknown(members, row)] = sum * rows[row][row].compute_inverse();
    }
  }
  return values;
}

}  // namespace gridse::estimation
