#pragma once

// Only the root fixes an island's angle, so the reference bus of a complete island goes all the way up. As a column of
// the dense factors, it would make the tree's cost cubic in the number of islands. So an inner node detaches its rows,
// and the nodes above pass them on. The bus stays a variable without a column, for the ties that they score.

#include "estimation/level/problem.h"

namespace gridse::estimation {

// The factor of an inner node, with the islands of its children and its own detached.
class DetachedFactor {
 public:
  DetachedFactor(const BorderFactor& whole, std::span<const BorderFactor* const> children);

  // Whether the result would differ from `whole`.
  static bool has_islands(const BorderFactor& whole, std::span<const BorderFactor* const> children);

  [[nodiscard]] const BorderFactor& get_factor() const { return factor_; }
  // Turns the answer to get_factor() into that to the whole factor. Its `islands` are then only those of the children.
  [[nodiscard]] Correction attach_islands(Correction correction) const;

 private:
  BorderFactor factor_;
  // By variable of `factor_`: its index in the whole factor. The node's own islands follow the columns.
  std::vector<Index> whole_indices_;
  Index own_island_count_ = 0;
};

// Returns one factor for each island of `factors`, which the root adds to those.
std::vector<BorderFactor> create_island_factors(std::span<const BorderFactor* const> factors);

// `correction` answers a result of create_island_factors.
IslandSolution get_island_solution(const Correction& correction);

// Divides `solutions` among the corrections of `children`.
void distribute_island_solutions(std::span<const IslandSolution> solutions, std::span<const Child> children,
                                 std::span<Correction> corrections);

}  // namespace gridse::estimation
