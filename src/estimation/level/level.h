#pragma once

// One level of the pass. Zones, feeder coordinators, groups and the substation coordinator all take the same steps:
//
//   up     run_sweeps -> defer_rows -> Level (the last elimination) -> factor
//   down   correction -> Level::solve

#include <stop_token>

#include "estimation/level/border_rounding.h"
#include "estimation/level/linear_system.h"
#include "estimation/level/observability.h"
#include "estimation/linear/scratch.h"

namespace gridse::estimation {

// Gives `problem` the weights and priors of its first sweep.
void prepare_sweeps(Problem& problem);

// Solves `problem` by itself, with priors on what lies beyond its boundaries, at most kSweepLimit times. Each sweep
// moves the linearization point and reweights the rows. A group or an inner node of the tree then selects its anchors.
void run_sweeps(Problem& problem, const std::shared_ptr<const Partition>& partition, const std::stop_token& stop = {});

// Marks the fragments that have a voltage reading or a phasor among the rows that this level eliminates.
void mark_frames(Problem& problem);

// Marks the rows that go up beside the factor. Apart from those of the boundaries, at most `flow_limit` are flows.
void defer_rows(Problem& problem, PartitionCache& cache, std::size_t flow_limit = kNoIndex);

struct LevelSolution {
  ScratchVector<VariableSolution> variables;
  ScratchVector<Verdict> verdicts;
  std::vector<LinearSolution> child_columns;
  std::vector<Id> loaded_open_branch_ids;

  // Can be called once for each child.
  Correction take_correction(const Problem& problem, std::size_t child);
};

class Level {
 public:
  Level(Problem problem, std::shared_ptr<const Partition> partition);

  [[nodiscard]] const Problem& get_problem() const { return problem_; }
  [[nodiscard]] const BorderFactor& get_factor() const { return factor_; }
  void round_factor() { round_factor_matrix(factor_); }
  void set_tie_sides(std::vector<TieSide> sides) { factor_.tie_sides = std::move(sides); }
  void prefetch_data(Prefetch mode) const;
  [[nodiscard]] LevelSolution solve(const Correction& correction) const;

 private:
  Problem problem_;
  LinearSystem system_;
  Observability observability_;
  BorderFactor factor_;
};

// Defers the rows of `problem`, whose sweeps have run, and eliminates the others.
Level reduce_problem(Problem problem, PartitionCache& cache, std::size_t flow_limit = kNoIndex);

}  // namespace gridse::estimation
