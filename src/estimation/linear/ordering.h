#pragma once

// A fill-reducing order, found by merging the blocks themselves (journal/ordering.md).
//
// An element is a block or the result of a merge. A merge joins elements, and eliminates the variables that no other
// element has. The cheapest merge of two neighbors is always next.

#include "estimation/linear/sparsity_pattern.h"

namespace gridse::estimation {

struct MergeTree {
  [[nodiscard]] std::span<const Index> get_separator(Index merge) const { return variables[block_count + merge]; }
  [[nodiscard]] Index get_parent(Index merge) const { return parents[block_count + merge]; }

  Index block_count = 0;
  // By element: the blocks, and then the merges.
  IndexLists variables;
  // The merge that consumes it, or the number of merges if none does. None consumes a block with one variable.
  std::vector<Index> parents;
  IndexLists pivots;  // by merge
};

// Each variable outside `border` is a pivot of one merge.
MergeTree order_merges(IndexLists blocks, Index variable_count, std::span<const Index> border);

}  // namespace gridse::estimation
