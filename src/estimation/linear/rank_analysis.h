#pragma once

// Exact Gaussian elimination over the same tree as the numerical one. The way up finds the free unknowns: one per
// dimension of the null space. The way down draws one random null vector; an unknown is determined if and only if its
// entry is zero, with an error probability near 2^-61. Rows have no right side.

#include "estimation/linear/matrix_list.h"
#include "estimation/linear/residue.h"

namespace gridse::estimation {

class RankAnalysis {
 public:
  void eliminate_interior(const EliminationTree& tree, const MatrixList<Residue>& blocks);

  [[nodiscard]] MatrixView<const Residue> get_border_rows() const { return conditionals_[tree_->get_border_front()]; }
  [[nodiscard]] const std::vector<std::size_t>& get_free_unknowns() const { return free_unknowns_; }

  // Extends the border's part of the null vector to all unknowns. `bus_ids` seed the free unknowns.
  [[nodiscard]] std::vector<Residue> extend_null_vector(std::span<const Residue> border_values,
                                                        std::span<const Id> bus_ids) const;

 private:
  const EliminationTree* tree_ = nullptr;
  MatrixList<Residue> conditionals_;  // in echelon form
  std::vector<std::size_t> free_unknowns_;
};

}  // namespace gridse::estimation
