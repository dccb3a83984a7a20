#pragma once

// Symbolic analysis of a sparse least-squares problem whose rows come in dense blocks over a few variables.
// A front eliminates its pivot variables from its blocks and from the rows that its children leave, and leaves rows on
// its remaining variables to its parent. The last front has no pivots: it collects the rows on the border.

#include "estimation/linear/sparsity_pattern.h"

namespace gridse::estimation {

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
  Index root_width = 0;          // its rows of the root are zero from this column on
  Index conditional_offset = 0;  // if it is a pivot
};

struct Front {
  Index first_member = 0;
  Index member_count = 0;
  Index pivot_count = 0;
  Index parent = 0;
  Index child_count = 0;
  Index root_length = 0;
  Index root_end = 0;           // of its own and its ancestors' rows
  Index first_pivot_error = 0;  // the column of the root at which the pivots' own errors begin
  // Its variables keep their columns in the parent, so the rows that it leaves need no copy.
  bool shares_parent_columns = false;
  // Its variables keep their rows of the parent's root, so those need no reduction to fewer columns.
  bool shares_parent_root = false;

  // Whether a row with its right side fits one panel.
  [[nodiscard]] bool is_narrow() const { return kUnknownsPerVariable * member_count < kRowPanelSize; }
};

// A long block of two rows, such as the balance of a bus with many branches, would make one front of all its variables.
// So it is split into a tree of parts. Each part but the top defines an auxiliary variable s for some of the terms:
//   B_1 x_1 + ... + B_n x_n - B_1 s = 0
// and B_1 s replaces those terms in the next part.
struct BlockPart {
  Index block = 0;
  bool is_top = false;
};

struct EliminationTree {
  explicit EliminationTree(SparsityPattern sparsity);

  [[nodiscard]] Index get_border_front() const { return static_cast<Index>(fronts.size() - 1); }
  // Pivots first, in elimination order.
  [[nodiscard]] std::span<const FrontMember> get_members(const Front& front) const {
    return {members.data() + front.first_member, front.member_count};
  }
  // A block that was not split is its own top part.
  [[nodiscard]] BlockPart get_part(Index entry) const {
    const Index block_count = pattern.block_variables.size();
    return entry < block_count ? BlockPart{entry, true} : parts[entry - block_count];
  }
  void prefetch_data(Prefetch mode) const {
    prefetch_arrays(mode, pattern.border, fronts, members);
    pattern.block_variables.prefetch_data(mode);
    front_blocks.prefetch_data(mode);
    positions_in_front.prefetch_data(mode);
  }

  SparsityPattern pattern;
  std::vector<Front> fronts;  // in postorder
  std::vector<FrontMember> members;
  // In these two, the parts are numbered after the blocks. A block that was split is in no front.
  IndexLists front_blocks;
  IndexLists positions_in_front;
  std::vector<BlockPart> parts;
  IndexLists part_sources;   // by part and variable: the position in the block of its coefficients
  Index variable_count = 0;  // with the auxiliary variables, which come last
  // The numbers of doubles in all conditionals and in all covariance roots.
  std::size_t conditional_size = 0;
  std::size_t root_size = 0;
};

}  // namespace gridse::estimation
