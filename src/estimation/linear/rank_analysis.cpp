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

std::size_t find_nonzero_column(MatrixView<const Residue> matrix, std::size_t row, std::size_t first_column = 0) {
  return std::ranges::find_if_not(matrix[row] + first_column, matrix[row + 1], &Residue::is_zero) - matrix[row];
}

// Zeroes `column` in `target` without division. Both rows are zero before `first_column`.
void eliminate_entry(std::span<const Residue> pivot, std::size_t column, std::size_t first_column, Residue* target) {
  const Residue factor = target[column];
  if (factor.is_zero()) return;
  for (std::size_t next = first_column; next < pivot.size(); ++next) {
    if (target[next].is_zero() && pivot[next].is_zero()) continue;
    target[next] = target[next] * pivot[column] - pivot[next] * factor;
  }
}

// Zeroes `column` below `pivot_row`. Returns false if it is zero from `pivot_row` down.
bool eliminate_column(MatrixView<Residue> matrix, std::size_t pivot_row, std::size_t column) {
  std::size_t row = pivot_row;
  while (row < matrix.row_count && matrix[row][column].is_zero()) ++row;
  if (row >= matrix.row_count) return false;
  swap_rows(matrix, pivot_row, row);
  for (++row; row < matrix.row_count; ++row) {
    eliminate_entry({matrix[pivot_row], matrix.column_count}, column, column, matrix[row]);
  }
  return true;
}

// Zeroes the entries above the pivots of an echelon form. Each unknown that it determines then has a row of its own.
void reduce_echelon_form(MatrixView<Residue> matrix) {
  for (std::size_t pivot_row = matrix.row_count; pivot_row-- > 0;) {
    const std::size_t column = find_nonzero_column({matrix.data, matrix.row_count, matrix.column_count}, pivot_row);
    for (std::size_t row = 0; row < pivot_row; ++row) {
      eliminate_entry({matrix[pivot_row], matrix.column_count}, column, row, matrix[row]);
    }
  }
}

// Returns which eliminated unknowns have a row of their own. Leaving out their columns keeps the null space.
std::vector<bool> find_determined_unknowns(const SparsityPattern& pattern, const MatrixList<Residue>& blocks) {
  std::vector<bool> is_determined(kUnknownsPerBus * pattern.bus_count);
  for (Index block = 0; block < pattern.block_buses.size(); ++block) {
    const MatrixView<const Residue> rows = blocks[block];
    for (std::size_t row = 0; row < rows.row_count; ++row) {
      const std::size_t column = find_nonzero_column(rows, row);
      if (column < rows.column_count && find_nonzero_column(rows, row, column + 1) == rows.column_count) {
        is_determined[get_unknown(pattern.block_buses[block], column)] = true;
      }
    }
  }
  for (std::size_t column = 0; column < kUnknownsPerBus * pattern.border.size(); ++column) {
    is_determined[get_unknown(pattern.border, column)] = false;
  }
  return is_determined;
}

// The nonzero rows of one front, without the entries of determined unknowns.
struct FrontRows {
  // Bus i of `source` is the front's member get_position(i).
  template <typename Function>
  void append_rows(MatrixView<const Residue> source, const Function& get_position) {
    for (std::size_t row = 0; row < source.row_count; ++row) {
      const std::size_t offset = entries.size();
      for (std::size_t column = 0; column < source.column_count; ++column) {
        const std::size_t target =
            (kUnknownsPerBus * get_position(column / kUnknownsPerBus)) + (column % kUnknownsPerBus);
        if (source[row][column].is_zero() || is_determined[get_member_unknown(members, target)]) continue;
        entries.resize(offset + (kUnknownsPerBus * members.size()));
        entries[offset + target] = source[row][column];
      }
    }
  }

  // Stacks the rows that `children` left and the front's blocks.
  MatrixView<Residue> assemble_front(const EliminationTree& tree, Index front, std::span<const Index> children,
                                     const MatrixList<Residue>& remainders, const MatrixList<Residue>& blocks) {
    members = tree.get_members(tree.fronts[front]);
    entries.clear();
    for (const Index child : children) {
      const auto buses = tree.get_members(tree.fronts[child]).subspan(tree.fronts[child].pivot_count);
      append_rows(remainders[child], [&](std::size_t bus) { return buses[bus].position_in_parent; });
    }
    for (const Index block : tree.front_blocks[front]) {
      append_rows(blocks[block], [&](std::size_t bus) { return tree.positions_in_front[block][bus]; });
    }
    const std::size_t column_count = kUnknownsPerBus * members.size();
    return {entries.data(), members.empty() ? 0 : entries.size() / column_count, column_count};
  }

  std::vector<bool> is_determined;
  std::span<const FrontMember> members;
  std::vector<Residue> entries;
};

}  // namespace

void RankAnalysis::eliminate_interior(const EliminationTree& tree, const MatrixList<Residue>& blocks) {
  tree_ = &tree;
  conditionals_.clear();
  free_unknowns_.clear();
  MatrixList<Residue> remainders;
  FrontRows rows{find_determined_unknowns(tree.pattern, blocks)};
  std::vector<Index> unassembled_fronts;
  for (Index front = 0; front <= tree.get_border_front(); ++front) {
    const auto children = std::span(unassembled_fronts).last(tree.fronts[front].child_count);
    const MatrixView<Residue> matrix = rows.assemble_front(tree, front, children, remainders, blocks);
    unassembled_fronts.resize(unassembled_fronts.size() - children.size());
    unassembled_fronts.push_back(front);
    const std::size_t pivot_count = kUnknownsPerBus * tree.fronts[front].pivot_count;
    std::size_t conditional_count = 0;
    for (std::size_t column = 0; column < pivot_count; ++column) {
      if (eliminate_column(matrix, conditional_count, column)) {
        ++conditional_count;
      } else if (const std::size_t unknown = get_member_unknown(rows.members, column); !rows.is_determined[unknown]) {
        free_unknowns_.push_back(unknown);
      }
    }
    std::size_t end_row = conditional_count;
    for (std::size_t column = pivot_count; column < matrix.column_count; ++column) {
      if (eliminate_column(matrix, end_row, column)) ++end_row;
    }
    conditionals_.append_submatrix(matrix, 0, front == tree.get_border_front() ? end_row : conditional_count, 0);
    remainders.append_submatrix(matrix, conditional_count, end_row, pivot_count);
  }
  if (const auto border_rows = conditionals_[tree.get_border_front()];
      border_rows.row_count < border_rows.column_count) {
    reduce_echelon_form(border_rows);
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
      const std::size_t pivot = find_nonzero_column(rows, row);
      Residue sum;
      for (std::size_t column = pivot + 1; column < rows.column_count; ++column) {
        sum = sum - rows[row][column] * values[get_member_unknown(members, column)];
      }
      if (!sum.is_zero()) values[get_member_unknown(members, pivot)] = sum * rows[row][pivot].compute_inverse();
    }
  }
  return values;
}

}  // namespace gridse::estimation
