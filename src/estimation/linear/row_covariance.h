#pragma once

// The covariances of a few rows, by forward substitution from each row's front to the root. That takes the square of a
// front's size per row, where Covariance takes its cube.

#include "estimation/linear/elimination.h"
#include "estimation/linear/matrix2.h"

namespace gridse::estimation {

// The first rows of a batch's blocks are the low half of a panel, and their second rows the high half.
inline constexpr std::size_t kBatchSize = kRowPanelSize / 2;

class RowCovariances {
 public:
  // `tree` has no border. `is_selected` is by block, and selects only blocks of two rows.
  RowCovariances(const EliminationTree& tree, const std::vector<bool>& is_selected);

  // Returns the number of operations, relative to those of Covariance.
  [[nodiscard]] double compute_relative_cost() const;

  // `blocks` and the result start with the block `first_block`. The entries of other blocks are zero.
  [[nodiscard]] UninitializedVector<Matrix2> compute_covariances(const Elimination& elimination,
                                                                 const MatrixList<double>& blocks,
                                                                 std::size_t first_block) const;

 private:
  const EliminationTree* tree_;
  // As in EliminationTree::front_blocks, each with its front. Consecutive ones share a panel, as a batch.
  std::vector<std::pair<Index, Index>> entries_;
  IndexLists batch_fronts_;  // in postorder
};

// Multiplies `columns` from the left by the covariance of the solution. It has one panel for each unknown of the tree,
// which has no border.
void multiply_by_covariance(const Elimination& elimination, MatrixView<double> columns);

}  // namespace gridse::estimation
