#pragma once

// Scores the subsets of a few hypotheses beside one fit, whose equations it eliminates only once.

#include "estimation/hypotheses/fit.h"

namespace gridse::estimation {

class SubsetScorer {
 public:
  // Each of `members` must have its columns, and must outlive the scorer.
  SubsetScorer(const Fit& fit, std::span<const Member> members);

  // Selects the members with `indices`, and returns the log evidence of the fit with them. Erases the index of a member
  // whose pivots are dominated by rounding errors.
  double select_members(std::vector<Index>& indices);
  // Returns the log posterior odds of removing a selected member, or of adding another.
  [[nodiscard]] double compute_gain(Index member, bool is_selected) const;

 private:
  template <std::size_t kLaneCount>
  void exchange_pivot(std::size_t pivot);

  std::span<const Member> members_;
  double log_evidence_;                                                 // of the fit
  boost::container::small_vector<Index, kUsualPivotCount> first_rows_;  // by member, and then the number of rows
  // The bordered system of all equations, with their residuals in the last column.
  AugmentedMatrix system_;
  // `system_` after a Gauss-Jordan exchange of each selected equation. That block is then the negative inverse.
  AugmentedMatrix exchanged_;
  boost::container::small_vector<Index, kUsualPivotCount> selected_;  // in the order of their exchanges
  double selected_log_evidence_;
};

}  // namespace gridse::estimation
