#include "estimation/linear/elimination.h"

#include <ranges>

#include "estimation/linear/householder.h"

namespace gridse::estimation {
namespace {

// A smaller pivot gets a prior of this weight, so that no division fails.
constexpr double kNegligibleWeight = 1e-9;
// A smaller column counts as zero, since its products underflow.
constexpr double kNegligibleSquaredNorm = 1e-200;
// A small front leaves up to this many more rows than unknowns. Carrying them costs less than reducing them each time.
constexpr std::size_t kSurplusRowLimit = 6;

using Pair = Panel<kUnknownsPerVariable, kUnknownsPerVariable>;

struct Workspace {
  Buffer<double> stack;  // the rows of the fronts whose parent is still to come, in that parent's columns
  Buffer<double> triangle;
  ReflectionLog reflections;
  Buffer<std::size_t> stack_offsets;  // where the rows of each of those fronts begin
};

Workspace& get_workspace() {
  thread_local Workspace workspace;
  return workspace;
}

struct FrontStorage {
  Workspace* workspace;
  // The children's rows on the stack.
  std::size_t first_offset;
  std::size_t end_offset;
  std::size_t new_row_count;  // an upper bound, with one row for priors
};

// The rows of one front. If kIsNarrow, each is one panel long, which removes the loops over panels.
template <std::size_t kLaneCount, bool kIsNarrow>
class FrontMatrix {
 public:
  FrontMatrix(const EliminationTree& tree, const Front& front, const FrontStorage& storage)
      : tree_(&tree),
        front_(&front),
        members_(tree.get_members(front)),
        workspace_(storage.workspace),
        offset_(storage.first_offset),
        matrix_{nullptr, 0, kIsNarrow ? kRowPanelSize : front.row_length} {
    matrix_.row_count = (storage.end_offset - offset_) / matrix_.column_count;
    const std::size_t row_limit = matrix_.row_count + storage.new_row_count;
    matrix_.data = reserve_entries(workspace_->stack, offset_ + (row_limit * matrix_.column_count)) + offset_;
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
    const MatrixView<double> rows{reserve_entries(workspace_->triangle, row_count * matrix_.column_count), row_count,
                                  matrix_.column_count};
    Reflection reflection(workspace_->reflections);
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
    reflection.apply_pending_reflections(matrix_);
    for (std::size_t pivot = 0; pivot < variable_count; ++pivot) {
      write_conditional({rows[kUnknownsPerVariable * pivot], kUnknownsPerVariable, rows.column_count}, pivot,
                        {&conditionals[members_[pivot].conditional_offset]});
    }
  }

  // Reduces the rows to at most one per unknown after the pivots.
  void triangularize() {
    const std::size_t unknown_count = kUnknownsPerVariable * front_->member_count;
    MatrixView<double> triangle{reserve_entries(workspace_->triangle, unknown_count * matrix_.column_count), 0,
                                matrix_.column_count};
    Reflection reflection(workspace_->reflections);
    reflection.select_column(matrix_, get_column(kUnknownsPerVariable * front_->pivot_count));
    for (std::size_t unknown = kUnknownsPerVariable * front_->pivot_count; unknown < unknown_count; ++unknown) {
      if (reflection.get_squared_norm() < kNegligibleSquaredNorm) {
        reflection.select_column(matrix_, get_column(unknown + 1));
      } else {
        reflection.extract_row(matrix_, 1 / std::sqrt(reflection.get_squared_norm()), triangle[triangle.row_count++],
                               get_column(unknown + 1));
      }
    }
    reflection.apply_pending_reflections(matrix_);
    matrix_.row_count = triangle.row_count;
    std::ranges::copy(triangle.get_entries(), matrix_.data);
  }

  // Leaves the remaining rows on the stack, in the parent's columns. Returns the offset of their end.
  std::size_t pass_to_parent() {
    const auto members = members_.subspan(front_->pivot_count);
    if (front_->shares_parent_columns) {
      if (matrix_.row_count > (kUnknownsPerVariable * members.size()) + kSurplusRowLimit) triangularize();
      return offset_ + matrix_.get_entries().size();
    }
    triangularize();
    const Front& parent = tree_->fronts[front_->parent];
    const MatrixView<const double> triangle{workspace_->triangle.data(), matrix_.row_count, matrix_.column_count};
    const std::size_t end_offset = offset_ + (triangle.row_count * parent.row_length);
    double* target = reserve_entries(workspace_->stack, end_offset) + offset_;
    for (std::size_t row = 0; row < triangle.row_count; ++row, target += parent.row_length) {
      clear_panels(target, parent.row_length);
      for (const FrontMember& member : members) {
        copy_variable_entries(triangle[row] + member.column,
                              target + tree_->get_members(parent)[member.position_in_parent].column);
      }
      target[parent.row_length - 1] = triangle[row][triangle.column_count - 1];
    }
    return end_offset;
  }

  // For the border's front, whose columns are consecutive.
  void copy_rows(std::vector<double>& rows) const {
    const std::size_t unknown_count = kUnknownsPerVariable * front_->member_count;
    rows.resize(matrix_.row_count * (unknown_count + 1));
    for (std::size_t row = 0; row < matrix_.row_count; ++row) {
      // Adding 0 turns -0 into 0, which the wire format leaves out.
      *std::transform(matrix_[row], matrix_[row] + unknown_count, &rows[row * (unknown_count + 1)],
                      [](double entry) { return entry + 0.0; }) = matrix_[row][matrix_.column_count - 1];
    }
  }

 private:
  using Reflection = std::conditional_t<kIsNarrow, NarrowReflection<kLaneCount>, WideReflection<kLaneCount>>;

  static void copy_variable_entries(const double* source, double* target) { Pair::load(source).store(target); }
  static void clear_panels(double* row, std::size_t length) {
    for (std::size_t first = 0; first < length; first += kRowPanelSize)
      Panel<kLaneCount, kRowPanelSize>().store(row + first);
  }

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
    clear_panels(matrix_[matrix_.row_count], matrix_.column_count);
    return matrix_[matrix_.row_count++];
  }

  const EliminationTree* tree_;
  const Front* front_;
  std::span<const FrontMember> members_;
  Workspace* workspace_;
  std::size_t offset_;
  MatrixView<double> matrix_;
};

template <std::size_t kLaneCount, typename Visitor>
void visit_front_matrix(const EliminationTree& tree, const Front& front, const FrontStorage& storage,
                        const Visitor& visit) {
  if (front.row_length == kRowPanelSize) {
    visit(FrontMatrix<kLaneCount, true>(tree, front, storage));
  } else {
    visit(FrontMatrix<kLaneCount, false>(tree, front, storage));
  }
}

}  // namespace

void Elimination::eliminate_interior(const EliminationTree& tree, const MatrixList<double>& blocks) {
  Workspace& workspace = get_workspace();
  tree_ = &tree;
  if (conditionals_.size() != tree.conditional_size) {
    conditionals_.resize(tree.conditional_size);
    prefetch_data();
  }
  // Returns the end of the stack.
  const auto eliminate_front = [&](Index index, auto& matrix) -> std::size_t {
    for (const Index block : tree.front_blocks[index]) {
      matrix.append_block(blocks[block], tree.positions_in_front[block]);
    }
    if (index != tree.get_border_front()) {
      matrix.eliminate_pivots(conditionals_);
      return matrix.pass_to_parent();
    }
    matrix.triangularize();
    matrix.copy_rows(border_rows_);
    return 0;
  };
  run_vectorized([&]<std::size_t kLaneCount>() {
    std::size_t* offsets = reserve_entries(workspace.stack_offsets, tree.fronts.size() + 1);
    *offsets = 0;
    for (Index index = 0; index < tree.fronts.size(); ++index) {
      const Front& front = tree.fronts[index];
      FrontStorage storage{&workspace, *(offsets - front.child_count), *offsets, 1};
      for (const Index block : tree.front_blocks[index]) storage.new_row_count += blocks[block].row_count;
      offsets = offsets - front.child_count + 1;
      visit_front_matrix<kLaneCount>(tree, front, storage,
                                     [&](auto matrix) { *offsets = eliminate_front(index, matrix); });
    }
  });
}

std::vector<double> Elimination::substitute_back(std::span<const double> border_values) const {
  std::vector<double> values(kUnknownsPerVariable * tree_->pattern.variable_count);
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
  return values;
}

}  // namespace gridse::estimation
