#include "estimation/linear/elimination.h"

#include <ranges>

#include "estimation/linear/householder.h"
#include "estimation/linear/staircase.h"

namespace gridse::estimation {
namespace {

// A small front leaves up to this many more rows than unknowns. Carrying them costs less than reducing them each time.
constexpr std::size_t kSurplusRowLimit = 6;
// The definition of an auxiliary variable is this much heavier than the block that it is a part of.
constexpr double kPartWeight = 1e10;

using Pair = Panel<kUnknownsPerVariable, kUnknownsPerVariable>;

void copy_variable_entries(const double* source, double* target) { Pair::load(source).store(target); }

// The rows that a front leaves on the stack. For a narrow parent they are panels in its columns. For a wide parent each
// row is the position of its first member, the entries from that member on, and the right side.
struct StackEntry {
  Index front = 0;
  std::size_t end_offset = 0;
};

struct Workspace {
  Buffer<double> stack;
  Buffer<StackEntry> stack_entries;
  Buffer<double> triangle = Buffer<double>(kRowPanelSize * kRowPanelSize);
  Staircase staircase;
  std::vector<Index> staircase_rows;
  std::vector<std::size_t> column_offsets;
};

Workspace& get_workspace() {
  thread_local Workspace workspace;
  return workspace;
}

MatrixView<const double> get_block_rows(const EliminationTree& tree, const MatrixList<double>& blocks, Index block) {
  return get_part_rows(tree, block, blocks[tree.get_part(block).block]);
}

// A front whose rows are one panel long. It works in place on the stack.
template <std::size_t kLaneCount>
class NarrowFront {
 public:
  // The rows of the children begin at `offset`.
  NarrowFront(const EliminationTree& tree, const Front& front, Workspace& workspace, std::size_t offset)
      : tree_(&tree), front_(&front), members_(tree.get_members(front)), workspace_(&workspace), offset_(offset) {}

  void assemble_rows(std::span<const StackEntry> children, std::span<const Index> block_indices,
                     const MatrixList<double>& blocks) {
    matrix_.row_count = children.empty() ? 0 : (children.back().end_offset - offset_) / kRowPanelSize;
    std::size_t row_limit = matrix_.row_count + 1;  // with one row for priors
    for (const Index block : block_indices) row_limit += get_block_rows(*tree_, blocks, block).row_count;
    matrix_.data = reserve_entries(workspace_->stack, offset_ + (row_limit * kRowPanelSize)) + offset_;
    for (const Index block : block_indices)
      append_block(get_block_rows(*tree_, blocks, block), tree_->positions_in_front[block]);
  }

  void append_block(MatrixView<const double> block, std::span<const Index> positions) {
    std::size_t row = 0;
    for (; row + 1 < block.row_count; row += 2) append_rows<2>(block[row], positions);
    if (row < block.row_count) append_rows<1>(block[row], positions);
  }

  // Moves two rows for each pivot to its conditional.
  void eliminate_pivots(std::span<double> conditionals) {
    const std::size_t variable_count = front_->pivot_count;
    const std::size_t row_count = kUnknownsPerVariable * variable_count;
    const MatrixView<double> rows{workspace_->triangle.data(), row_count, matrix_.column_count};
    NarrowReflection<kLaneCount> reflection;
    reflection.select_column(matrix_, get_column(0));
    for (std::size_t pivot = 0; pivot < variable_count; ++pivot) {
      const Conditional<double> conditional{&conditionals[members_[pivot].conditional_offset]};
      for (std::size_t part = 0; part < kUnknownsPerVariable; ++part) {
        if (reflection.get_squared_norm() < kNegligibleWeight * kNegligibleWeight) {
          reflection.add_row(matrix_, kNegligibleWeight);
        }
        const double variance = 1 / reflection.get_squared_norm();
        conditional.get_error_sigmas()[part] = std::sqrt(reflection.get_squared_norm()) * variance;
        const std::size_t unknown = (kUnknownsPerVariable * pivot) + part;
        reflection.extract_row(matrix_, variance, rows[unknown], get_column(unknown + 1));
      }
    }
    for (std::size_t pivot = 0; pivot < variable_count; ++pivot) {
      write_conditional({rows[kUnknownsPerVariable * pivot], kUnknownsPerVariable, rows.column_count}, pivot,
                        {&conditionals[members_[pivot].conditional_offset]});
    }
  }

  // Returns at most one row per unknown after the pivots, and destroys the matrix.
  MatrixView<double> triangularize() {
    const std::size_t unknown_count = kUnknownsPerVariable * front_->member_count;
    MatrixView<double> triangle{workspace_->triangle.data(), 0, matrix_.column_count};
    NarrowReflection<kLaneCount> reflection;
    reflection.select_column(matrix_, get_column(kUnknownsPerVariable * front_->pivot_count));
    for (std::size_t unknown = kUnknownsPerVariable * front_->pivot_count; unknown < unknown_count; ++unknown) {
      if (reflection.get_squared_norm() < kNegligibleSquaredNorm) {
        reflection.select_column(matrix_, get_column(unknown + 1));
      } else {
        reflection.extract_row(matrix_, 1 / std::sqrt(reflection.get_squared_norm()), triangle[triangle.row_count++],
                               get_column(unknown + 1));
      }
    }
    return triangle;
  }

  // Leaves the remaining rows on the stack, and returns the offset of their end.
  std::size_t pass_to_parent() {
    const auto members = members_.subspan(front_->pivot_count);
    if (front_->shares_parent_columns &&
        matrix_.row_count <= (kUnknownsPerVariable * members.size()) + kSurplusRowLimit)
      return offset_ + matrix_.get_entries().size();
    const MatrixView<double> triangle = triangularize();
    double* target = matrix_.data;
    for (std::size_t row = 0; row < triangle.row_count; ++row) {
      if (front_->shares_parent_columns) {
        Row::load(triangle[row]).store(target);
        target += kRowPanelSize;
        continue;
      }
      const std::size_t first_member = front_->pivot_count + (row / kUnknownsPerVariable);
      *target++ = static_cast<double>(first_member);
      for (const FrontMember& member : members_.subspan(first_member)) {
        copy_variable_entries(triangle[row] + member.column, target);
        target += kUnknownsPerVariable;
      }
      *target++ = triangle[row][kRowPanelSize - 1];
    }
    return target - workspace_->stack.data();
  }

  // For the border's front, whose columns are consecutive.
  void copy_border_rows(std::vector<double>& rows) {
    const MatrixView<double> triangle = triangularize();
    const std::size_t unknown_count = kUnknownsPerVariable * front_->member_count;
    rows.resize(triangle.row_count * (unknown_count + 1));
    for (std::size_t row = 0; row < triangle.row_count; ++row) {
      // Adding 0 turns -0 into 0, which the wire format leaves out.
      *std::transform(triangle[row], triangle[row] + unknown_count, &rows[row * (unknown_count + 1)],
                      [](double entry) { return entry + 0.0; }) = triangle[row][kRowPanelSize - 1];
    }
  }

 private:
  using Row = Panel<kLaneCount, kRowPanelSize>;

  [[nodiscard]] std::size_t get_column(std::size_t unknown) const {
    if (unknown == kUnknownsPerVariable * members_.size()) return matrix_.column_count - 1;
    return members_[unknown / kUnknownsPerVariable].column + (unknown % kUnknownsPerVariable);
  }

  void write_conditional(MatrixView<double> rows, std::size_t pivot, Conditional<double> conditional) const {
    conditional.get_right_sides()[0] = rows[0][rows.column_count - 1];
    conditional.get_right_sides()[1] = rows[1][rows.column_count - 1];
    conditional.get_imaginary_coefficient() = rows[0][members_[pivot].column + 1];
    for (std::size_t index = 0; const FrontMember& member : members_.subspan(pivot + 1)) {
      const auto first = Pair::load(rows[0] + member.column).lanes;
      const auto second = Pair::load(rows[1] + member.column).lanes;
      double* const coefficients = conditional.get_coefficients(index++);
      Pair{{first[0], second[0]}}.store(coefficients);
      Pair{{first[1], second[1]}}.store(coefficients + kUnknownsPerVariable);
    }
  }

  template <std::size_t kRowCount>
  void append_rows(const double* source, std::span<const Index> positions) {
    const std::size_t length = (kUnknownsPerVariable * positions.size()) + 1;
    std::array<double*, kRowCount> rows{};
    for (std::size_t row = 0; row < kRowCount; ++row) {
      rows[row] = append_zero_row();
      rows[row][matrix_.column_count - 1] = source[(row * length) + length - 1];
    }
    for (const Index position : positions) {
      const Index column = members_[position].column;
      for (std::size_t row = 0; row < kRowCount; ++row)
        copy_variable_entries(source + (row * length), rows[row] + column);
      source += kUnknownsPerVariable;
    }
  }

  double* append_zero_row() {
    Row().store(matrix_[matrix_.row_count]);
    return matrix_[matrix_.row_count++];
  }

  const EliminationTree* tree_;
  const Front* front_;
  std::span<const FrontMember> members_;
  Workspace* workspace_;
  std::size_t offset_;
  MatrixView<double> matrix_{nullptr, 0, kRowPanelSize};
};

// A front with longer rows, with the interface of NarrowFront. Its members have consecutive columns.
template <std::size_t kLaneCount>
class WideFront {
 public:
  WideFront(const EliminationTree& tree, const Front& front, Workspace& workspace, std::size_t offset)
      : tree_(&tree),
        front_(&front),
        workspace_(&workspace),
        matrix_(&workspace.staircase),
        offset_(offset),
        unknown_count_(kUnknownsPerVariable * front.member_count) {}

  void assemble_rows(std::span<const StackEntry> children, std::span<const Index> block_indices,
                     const MatrixList<double>& blocks) {
    std::vector<Index>& rows = workspace_->staircase_rows;
    rows.clear();
    for (const double* source = workspace_->stack.data() + offset_; const StackEntry& child : children)
      source = append_first_columns(child, source, rows);
    for (const Index block : block_indices)
      append_first_columns(get_block_rows(*tree_, blocks, block), tree_->positions_in_front[block], rows);
    matrix_->arrange_rows(rows, unknown_count_);
    next_row_ = rows.data();
    for (const double* source = workspace_->stack.data() + offset_; const StackEntry& child : children)
      source = scatter_child(child, source);
    for (const Index block : block_indices)
      scatter_block(get_block_rows(*tree_, blocks, block), tree_->positions_in_front[block]);
    matrix_->triangularize(kUnknownsPerVariable * front_->pivot_count);
  }

  void eliminate_pivots(std::span<double> conditionals) {
    for (const FrontMember& pivot : tree_->get_members(*front_).first(front_->pivot_count)) {
      const Conditional<double> conditional{&conditionals[pivot.conditional_offset]};
      const auto real = take_pivot_row(pivot.column, conditional.get_error_sigmas()[0]);
      const auto imaginary = take_pivot_row(pivot.column + 1, conditional.get_error_sigmas()[1]);
      // Returns the scaled entries of the two rows in an even column and in the next.
      const auto load_columns = [&](std::size_t column) {
        const std::size_t offset = matrix_->get_offset(column);
        const auto first = real.first == nullptr ? Pair() : Pair::load(real.first + offset) * real.second;
        const auto second =
            imaginary.first == nullptr ? Pair() : Pair::load(imaginary.first + offset) * imaginary.second;
        return std::array{Pair{__builtin_shufflevector(first.lanes, second.lanes, 0, 2)},
                          Pair{__builtin_shufflevector(first.lanes, second.lanes, 1, 3)}};
      };
      load_columns(unknown_count_)[0].store(conditional.get_right_sides());
      conditional.get_imaginary_coefficient() = load_columns(pivot.column)[1].lanes[0];
      double* target = conditional.get_coefficients(0);
      for (std::size_t column = pivot.column + kUnknownsPerVariable; column < unknown_count_;
           column += kUnknownsPerVariable) {
        for (const Pair& entries : load_columns(column)) {
          entries.store(target);
          target += kUnknownsPerVariable;
        }
      }
    }
  }

  std::size_t pass_to_parent() {
    const Front& parent = tree_->fronts[front_->parent];
    const std::size_t size_limit = (matrix_->get_rank() - pivot_row_count_) * (unknown_count_ + kRowPanelSize);
    double* target = reserve_entries(workspace_->stack, offset_ + size_limit) + offset_;
    for (std::size_t row = pivot_row_count_; row < matrix_->get_rank(); ++row) {
      const double* const source = matrix_->get_row(row);
      const std::size_t first_member = matrix_->get_diagonal_column(row) / kUnknownsPerVariable;
      if (parent.is_narrow()) {
        Row().store(target);
        for (const FrontMember& member : tree_->get_members(*front_).subspan(first_member)) {
          copy_variable_entries(source + matrix_->get_offset(member.column),
                                target + tree_->get_members(parent)[member.position_in_parent].column);
        }
        target[kRowPanelSize - 1] = source[matrix_->get_offset(unknown_count_)];
        target += kRowPanelSize;
        continue;
      }
      *target++ = static_cast<double>(first_member);
      // Each copy overwrites what the one before has written past the end of its panel.
      const std::size_t first_column = kUnknownsPerVariable * first_member;
      for (std::size_t column = first_column; column <= unknown_count_; column = round_up(column + 1, kRowPanelSize))
        Row::load(source + matrix_->get_offset(column)).store(target + (column - first_column));
      target += unknown_count_ + 1 - first_column;
    }
    return target - workspace_->stack.data();
  }

  void copy_border_rows(std::vector<double>& rows) {
    rows.assign(matrix_->get_rank() * (unknown_count_ + 1), 0);
    for (std::size_t row = 0; row < matrix_->get_rank(); ++row) {
      for (std::size_t column = matrix_->get_diagonal_column(row); column <= unknown_count_; ++column)
        rows[(row * (unknown_count_ + 1)) + column] += matrix_->get_row(row)[matrix_->get_offset(column)];
    }
  }

 private:
  using Row = Panel<kLaneCount, kRowPanelSize>;

  // Returns the end of the child's rows, which begin at `source`.
  const double* append_first_columns(const StackEntry& child, const double* source, std::vector<Index>& columns) const {
    const auto members = tree_->get_members(tree_->fronts[child.front]);
    while (source != workspace_->stack.data() + child.end_offset) {
      const auto first_member = static_cast<Index>(*source);
      columns.push_back(kUnknownsPerVariable * members[first_member].position_in_parent);
      source += (kUnknownsPerVariable * (members.size() - first_member)) + 2;
    }
    return source;
  }

  void append_first_columns(MatrixView<const double> block, std::span<const Index> positions,
                            std::vector<Index>& columns) const {
    for (std::size_t row = 0; row < block.row_count; ++row) {
      Index first = front_->member_count;
      for (const double* entries = block[row]; const Index position : positions) {
        // The shift removes the signs.
        const bool is_zero =
            (std::bit_cast<std::uint64_t>(entries[0]) | std::bit_cast<std::uint64_t>(entries[1])) << 1U == 0;
        first = std::min(first, is_zero ? first : position);
        entries += kUnknownsPerVariable;
      }
      columns.push_back(kUnknownsPerVariable * first);
    }
  }

  // Returns the end of the row at `source`.
  const double* scatter_row(const double* source, std::span<const std::size_t> offsets) {
    double* const target = matrix_->get_row(*next_row_++);
    for (const std::size_t offset : offsets) {
      copy_variable_entries(source, target + offset);
      source += kUnknownsPerVariable;
    }
    target[matrix_->get_offset(unknown_count_)] = *source;
    return source + 1;
  }

  const double* scatter_child(const StackEntry& child, const double* source) {
    std::vector<std::size_t>& offsets = workspace_->column_offsets;
    offsets.clear();
    for (const FrontMember& member : tree_->get_members(tree_->fronts[child.front]))
      offsets.push_back(matrix_->get_offset(kUnknownsPerVariable * member.position_in_parent));
    while (source != workspace_->stack.data() + child.end_offset)
      source = scatter_row(source + 1, std::span(offsets).subspan(static_cast<Index>(*source)));
    return source;
  }

  void scatter_block(MatrixView<const double> block, std::span<const Index> positions) {
    std::vector<std::size_t>& offsets = workspace_->column_offsets;
    offsets.clear();
    for (const Index position : positions) offsets.push_back(matrix_->get_offset(kUnknownsPerVariable * position));
    for (std::size_t row = 0; row < block.row_count; ++row) scatter_row(block[row], offsets);
  }

  // Returns the row of R for `column` and the inverse of its diagonal, or null if the column is negligible.
  std::pair<const double*, double> take_pivot_row(std::size_t column, double& error_sigma) {
    error_sigma = 1 / kNegligibleWeight;
    if (pivot_row_count_ == matrix_->get_rank() || matrix_->get_diagonal_column(pivot_row_count_) != column) return {};
    const double* const row = matrix_->get_row(pivot_row_count_++);
    error_sigma = 1 / row[matrix_->get_offset(column)];
    return {row, error_sigma};
  }

  const EliminationTree* tree_;
  const Front* front_;
  Workspace* workspace_;
  Staircase* matrix_;
  std::size_t offset_;
  std::size_t unknown_count_;
  const Index* next_row_ = nullptr;
  std::size_t pivot_row_count_ = 0;
};

}  // namespace

[[gnu::noinline]] MatrixView<const double> gather_part(const EliminationTree& tree, Index part,
                                                       MatrixView<const double> block) {
  thread_local std::vector<double> entries;
  entries.clear();
  const bool is_top = tree.parts[part].is_top;
  const auto sources = tree.part_sources[part];
  for (std::size_t row = 0; row < block.row_count; ++row) {
    for (std::size_t column = 0; column < kUnknownsPerVariable * sources.size(); ++column) {
      const double weight = column < kUnknownsPerVariable ? -kPartWeight : kPartWeight;
      entries.push_back(block[row][get_unknown(sources, column)] * (is_top ? 1 : weight));
    }
    entries.push_back(is_top ? block[row][block.column_count - 1] : 0);
  }
  return {entries.data(), block.row_count, (kUnknownsPerVariable * sources.size()) + 1};
}

void Elimination::eliminate_interior(const EliminationTree& tree, const MatrixList<double>& blocks) {
  Workspace& workspace = get_workspace();
  tree_ = &tree;
  conditionals_.resize(tree.conditional_size);
  // Returns the end of the stack.
  const auto eliminate_front = [&](Index index, std::span<const StackEntry> children, auto matrix) -> std::size_t {
    matrix.assemble_rows(children, tree.front_blocks[index], blocks);
    if (index == tree.get_border_front()) {
      matrix.copy_border_rows(border_rows_);
      return 0;
    }
    matrix.eliminate_pivots(conditionals_);
    return matrix.pass_to_parent();
  };
  run_vectorized([&]<std::size_t kLaneCount>() {
    StackEntry* top = reserve_entries(workspace.stack_entries, tree.fronts.size() + 1);
    *top = {};
    for (Index index = 0; index < tree.fronts.size(); ++index) {
      const Front& front = tree.fronts[index];
      prefetch_queue.request_lines();
      top -= front.child_count;
      const std::size_t offset = top->end_offset;
      const std::span children(++top, front.child_count);
      *top = {index, front.is_narrow()
                         ? eliminate_front(index, children, NarrowFront<kLaneCount>(tree, front, workspace, offset))
                         : eliminate_front(index, children, WideFront<kLaneCount>(tree, front, workspace, offset))};
    }
  });
}

std::vector<double> Elimination::substitute_back(std::span<const double> border_values) const {
  std::vector<double> values(kUnknownsPerVariable * tree_->variable_count);
  for (std::size_t column = 0; column < border_values.size(); ++column) {
    values[get_unknown(tree_->pattern.border, column)] = border_values[column];
  }
  for (const Front& front : std::views::reverse(tree_->fronts)) {
    const auto members = tree_->get_members(front);
    for (std::size_t pivot = front.pivot_count; pivot-- > 0;) {
      const auto conditional = get_conditional(members[pivot]);
      Pair sums = Pair::load(conditional.get_right_sides());
      for (std::size_t index = members.size() - pivot - 1; index-- > 0;) {
        const double* const known = &values[kUnknownsPerVariable * members[pivot + 1 + index].variable];
        const double* const coefficients = conditional.get_coefficients(index);
        sums =
            sums - (Pair::load(coefficients) * known[0] + Pair::load(coefficients + kUnknownsPerVariable) * known[1]);
      }
      double* const unknowns = &values[kUnknownsPerVariable * members[pivot].variable];
      unknowns[0] = sums.lanes[0] - (conditional.get_imaginary_coefficient() * sums.lanes[1]);
      unknowns[1] = sums.lanes[1];
    }
  }
  values.resize(kUnknownsPerVariable * tree_->pattern.variable_count);
  return values;
}

}  // namespace gridse::estimation
