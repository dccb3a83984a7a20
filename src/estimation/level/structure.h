#pragma once

// What follows from which rows a problem has, whatever their values. Consecutive snapshots usually share it.

#include <mutex>

#include "estimation/level/problem.h"
#include "estimation/linear/rank_analysis.h"

namespace gridse::estimation {

struct Structure {
  std::shared_ptr<const EliminationTree> tree;
  std::shared_ptr<const RankAnalysis> rank_analysis;
};

// Block i of `tree` is measurement i; the children's factors follow the measurements.
std::shared_ptr<const RankAnalysis> analyze_rank(const Problem& problem, const EliminationTree& tree);

// Keeps the most recent structure. Thread-safe.
class StructureCache {
 public:
  // Also has the effect of defer_measurements on `problem`.
  Structure analyze_problem(Problem& problem);

 private:
  void update_entry(Problem& problem);

  std::mutex mutex_;
  // The key.
  std::vector<std::uint64_t> signature_;
  std::shared_ptr<const std::vector<Term>> terms_;

  std::vector<std::pair<Index, MeasurementState>> inactive_measurements_;
  Problem layout_;  // with only its border and parts
  Structure structure_;
};

}  // namespace gridse::estimation
