#pragma once

// Splits a problem between two solvers. A lateral is a radial subtree without a border variable, which a Kalman
// smoother eliminates. The remaining variables, the trunk, go to the multifrontal QR.

#include <mutex>

#include "estimation/level/laterals.h"
#include "estimation/linear/elimination_tree.h"

namespace gridse::estimation {

// kLocal has all rows and no border. kFactor leaves out the deferred rows, and has their variables as its border.
enum class Scope : std::uint8_t { kLocal, kFactor };

// The blocks of `tree` are one prior per trunk variable, the information on each junction's voltages, trunk_rows, the
// balances of each junction, and the children.
struct Partition {
  Partition(const Problem& problem, Scope scope);

  [[nodiscard]] std::size_t get_first_row_block() const {
    return trunk_variables.size() + laterals.get_junctions().size();
  }
  [[nodiscard]] bool is_in_trunk(const Term& term) const { return trunk_indices[term.variable] != kNoIndex; }
  // Returns the standard deviation of the prior on the step of a conductor's voltage, or 0. A neutral may float.
  [[nodiscard]] double get_step_sigma(const Problem& problem, Index variable) const;
  [[nodiscard]] std::span<const Index> get_columns() const {
    return std::span(border).first(tree->pattern.border.size());
  }

  void prefetch_data(Prefetch mode) const {
    laterals.prefetch_data(mode);
    prefetch_arrays(mode, trunk_variables, trunk_indices, trunk_rows, border);
    tree->prefetch_data(mode);
  }

  Laterals laterals;
  // The voltages of the laterals whose step has a prior (get_step_sigma).
  std::vector<VoltageEntry> lateral_priors;
  std::vector<Index> trunk_variables;
  std::vector<Index> trunk_indices;  // by variable; kNoIndex outside the trunk
  std::vector<Index> trunk_rows;
  // First the columns: the border variables that an eliminated row depends on.
  std::vector<Index> border;
  // Under kLocal: one trunk voltage for each fragment.
  std::vector<Index> roots;
  // Under kLocal, ascending: the voltages in the drops of a per-phase boundary. Only the rows beyond it relate their
  // phases, so each step has a prior.
  std::vector<Index> boundary_conductors;
  // Likewise: the conductors of the node of a root whose fragment has such a boundary.
  std::vector<Index> root_conductors;
  std::unique_ptr<const EliminationTree> tree;
};

// The recent partitions of problems that have the same plan. Thread-safe.
class PartitionCache {
 public:
  std::shared_ptr<const Partition> get_partition(const Problem& problem, Scope scope);
  // Queues the partitions that the last pass has used.
  void queue_partitions();

 private:
  struct Entry {
    std::vector<std::uint64_t> key;
    std::shared_ptr<const Partition> partition;
    std::size_t last_lookup = 0;
  };

  std::mutex mutex_;
  std::vector<Entry> entries_;  // newest first
  std::size_t lookup_count_ = 0;
};

}  // namespace gridse::estimation
