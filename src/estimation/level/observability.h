#pragma once

// Which variables the readings determine without any prior. That decides statuses, and no value.
//
// The observability model is the network without load or shunts, with a random impedance for each branch, in exact
// arithmetic. The two unknowns of a voltage are then its magnitude and its angle. Mutual impedances are left out, or
// one phase's sensor would determine the others. Neutrals carry no current and have no voltage.

#include "estimation/level/partition.h"
#include "estimation/linear/rank_analysis.h"

namespace gridse::estimation {

class Observability {
 public:
  Observability() = default;
  Observability(const Problem& problem, const Partition& partition);

  [[nodiscard]] std::vector<Residue> get_border_rows(const Partition& partition) const {
    return analysis_.get_border_rows(kUnknownsPerVariable * partition.get_columns().size());
  }
  void prefetch_data(Prefetch mode) const {
    prefetch_arrays(mode, positions_, ordered_variables_);
    analysis_.prefetch_data(mode);
  }

  // Completes the null entries of `variables`, given those of the columns.
  void extend_null_vector(const Problem& problem, const Partition& partition,
                          std::span<VariableSolution> variables) const;

 private:
  void number_variables(const Problem& problem, const Partition& partition);
  void add_direct_row(const Problem& problem, const Row& row);
  void add_row(const Problem& problem, const Row& row);
  void add_child(const Child& child);

  // By variable: its position in the elimination order. A lateral whose injections are all measured carries no current
  // in a null vector, so its voltages have their parent's position and its currents none.
  std::vector<Index> positions_;
  std::vector<Index> ordered_variables_;
  RankAnalysis analysis_;
};

}  // namespace gridse::estimation
