#pragma once

// What follows from which rows a problem has, whatever their values. Consecutive snapshots usually share it.

#include <mutex>

#include "estimation/level/partition.h"
#include "estimation/level/radial_sweep.h"
#include "estimation/linear/rank_analysis.h"

namespace gridse::estimation {

struct SymbolicAnalysis {
  SymbolicAnalysis(const Problem& problem, UnmeasuredInjections unmeasured, const SymbolicAnalysis* previous);

  Partition partition;
  std::shared_ptr<const EliminationTree> tree;  // of the trunk; that of `previous` if the pattern is the same
};

// What depends on the active rows. Computed at its first use, since a level with bad data changes its rows before that.
// All calls must have the same active rows. Thread-safe.
class LazyAnalysis {
 public:
  // Returns `symbolic` with the unmeasured injections moved to the trunk.
  std::shared_ptr<const SymbolicAnalysis> get_exact_analysis(const Problem& problem, const SymbolicAnalysis& symbolic);
  // `symbolic` must have no unmeasured injection in a lateral.
  const RankAnalysis& get_rank_analysis(const Problem& problem, const SymbolicAnalysis& symbolic);

 private:
  std::once_flag exact_once_;
  std::shared_ptr<const SymbolicAnalysis> exact_;
  std::once_flag rank_once_;
  RankAnalysis rank_;
};

struct Structure {
  std::shared_ptr<const SymbolicAnalysis> symbolic;
  std::shared_ptr<LazyAnalysis> lazy;
  std::shared_ptr<const std::optional<RadialSweep>> sweep;
};

// Keeps the most recent structure. Thread-safe.
class StructureCache {
 public:
  // Also has the effect of defer_measurements on `problem`.
  Structure analyze_problem(Problem& problem);

 private:
  void update_entry(Problem& problem, bool has_same_measurements);

  std::mutex mutex_;
  // The key.
  std::vector<std::uint64_t> signature_;
  std::shared_ptr<const std::vector<Term>> terms_;

  std::vector<std::pair<Index, MeasurementState>> inactive_measurements_;
  Problem layout_;  // with only its border and parts
  Structure structure_;
};

}  // namespace gridse::estimation
