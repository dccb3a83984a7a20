#pragma once

// Symbolic analysis of a sparse least-squares problem whose rows come in dense blocks over a few variables.
// A front eliminates its pivot variables from its blocks and from the rows that its children leave, and leaves rows on
// its remaining variables to its parent. The last front has no pivots: it collects the rows on the border.

#include <span>
#include <vector>

#include "estimation/linear/prefetch.h"
#include "grid/types.h"

namespace gridse::estimation {

inline constexpr std::size_t kUnknownsPerVariable = 2;

// Returns the index among all unknowns of one column of a matrix over `variables`.
inline std::size_t get_unknown(std::span<const Index> variables, std::size_t column) {
  return (kUnknownsPerVariable * variables[column / kUnknownsPerVariable]) + (column % kUnknownsPerVariable);
}

// A list of index lists in one allocation.
class IndexLists {
 public:
  void append_index(Index index) { indices_.push_back(index); }
  void finish_list() { offsets_.push_back(static_cast<Index>(indices_.size())); }
  void append_list(std::span<const Index> list) {
    indices_.insert(indices_.end(), list.begin(), list.end());
    finish_list();
  }
  [[nodiscard]] Index size() const { return static_cast<Index>(offsets_.size() - 1); }
  std::span<const Index> operator[](std::size_t list) const {
    return {indices_.data() + offsets_[list], indices_.data() + offsets_[list + 1]};
  }
  void prefetch_data() const { prefetch_arrays(offsets_, indices_); }
  bool operator==(const IndexLists&) const = default;

 private:
  std::vector<Index> offsets_{0};
  std::vector<Index> indices_;
};

struct SparsityPattern {
  Index variable_count = 0;
  IndexLists block_variables;  // distinct within a block
  std::vector<Index> border;   // the variables that are not eliminated

  bool operator==(const SparsityPattern&) const = default;
};

// A front's rows are a multiple of this many doubles long, and the rows of its covariance root a multiple of that many.
inline constexpr std::size_t kRowPanelSize = 16;
inline constexpr std::size_t kRootPanelSize = 32;

// Returns the number of doubles in the conditional of a variable that depends on `variable_count` others.
constexpr std::size_t get_conditional_size(std::size_t variable_count) { return 5 + (4 * variable_count); }

// One variable of one front.
struct FrontMember {
  Index variable = 0;
  Index position_in_parent = 0;  // unless it is a pivot
  Index column = 0;              // of its first unknown in the front's rows
  Index root_offset = 0;         // of its first unknown's row among all rows of covariance roots
  Index conditional_offset = 0;  // if it is a pivot
};

struct Front {
  Index first_member = 0;
  Index member_count = 0;
  Index pivot_count = 0;
  Index parent = 0;
  Index child_count = 0;
  Index row_length = 0;
  Index root_length = 0;
  Index root_end = 0;           // of its own and its ancestors' rows
  Index first_pivot_error = 0;  // the column of the root at which the pivots' own errors begin
  // Its variables keep their columns in the parent, so the rows that it leaves need no copy.
  bool shares_parent_columns = false;
  // Its variables keep their rows of the parent's root, so those need no reduction to fewer columns.
  bool shares_parent_root = false;
};

struct EliminationTree {
  explicit EliminationTree(SparsityPattern sparsity);

  [[nodiscard]] Index get_border_front() const { return static_cast<Index>(fronts.size() - 1); }
  // Pivots first, in elimination order.
  [[nodiscard]] std::span<const FrontMember> get_members(const Front& front) const {
    return {members.data() + front.first_member, front.member_count};
  }
  void prefetch_data() const {
    prefetch_arrays(pattern.border, fronts, members);
    front_blocks.prefetch_data();
    positions_in_front.prefetch_data();
  }

  SparsityPattern pattern;
  std::vector<Front> fronts;  // in postorder
  std::vector<FrontMember> members;
  IndexLists front_blocks;
  // By block.
  std::vector<Index> block_fronts;
  IndexLists positions_in_front;
  // The numbers of doubles in all conditionals and in all covariance roots.
  std::size_t conditional_size = 0;
  std::size_t root_size = 0;
};

}  // namespace gridse::estimation
