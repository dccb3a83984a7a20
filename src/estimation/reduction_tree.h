#pragma once

// The substation coordinator of a network with several areas is a tree of levels. Each inner node reduces the factors
// of its children to one, and the root runs solve_substation (journal/reduction-tree.md).

#include "estimation/border_factor.h"

namespace gridse::estimation {

class DetachedFactor;
class Level;
class PartitionCache;
struct Partition;
struct Problem;

// A level that has only the factors of its children.
class Reduction {
 public:
  // For an inner node of the tree (see TreeShape). `factors` must outlive the object and its copies.
  Reduction(std::span<const BorderFactor* const> factors, std::span<const Id> stale_bus_ids);
  // For a group, which leaves more unchecked rows to the next level.
  Reduction(std::span<const BorderFactor* const> factors, PartitionCache& partitions);

  [[nodiscard]] const BorderFactor& get_factor() const;
  // Returns one correction per child. Throws InputError unless `correction` matches get_factor().
  [[nodiscard]] std::vector<Correction> expand_correction(const Correction& correction) const;

 private:
  // Sets local_partition_.
  Problem sweep_factors(std::span<const BorderFactor* const> factors, PartitionCache& partitions);
  // `correction` answers the factor of level_.
  [[nodiscard]] std::vector<Correction> solve_level(const Correction& correction) const;

  std::shared_ptr<const Partition> local_partition_;
  std::shared_ptr<const Level> level_;
  std::shared_ptr<const DetachedFactor> detached_factor_;  // only in an inner node with islands
};

// A node has either factors or children. Only the root can have neither.
struct TreeShape {
  std::vector<std::size_t> factor_indices;  // ascending
  std::vector<TreeShape> children;
  // The buses of stale zones that only this subtree's factors have, ascending. No higher node needs their boundaries.
  std::vector<Id> stale_bus_ids;
};

// The buses at the ends of a branch that leaves a factor.
struct Boundary {
  Id inner_bus_id = 0;
  Id outer_bus_id = 0;

  auto operator<=>(const Boundary&) const = default;
};
// Ascending.
using Boundaries = std::vector<Boundary>;

// Returns those that leave the union of `children`.
Boundaries join_boundaries(std::span<const Boundaries> children);
// Returns the TreeShape::stale_bus_ids of the root, which `boundaries` leave.
std::vector<Id> list_stale_buses(const Boundaries& boundaries);
// Returns the TreeShape::stale_bus_ids of each child, from those of their parent.
std::vector<std::vector<Id>> divide_stale_buses(std::span<const Id> stale_bus_ids,
                                                std::span<const Boundaries> children);

// All that the shape depends on, of one factor.
struct TreeLeaf {
  Index area = 0;
  Boundaries boundaries;
};

TreeLeaf describe_leaf(const BorderFactor& factor, Index area);

// Has a node for each AreaRange with a factor. With one area the root has all factors.
TreeShape build_tree_shape(std::span<const TreeLeaf> leaves, Index area_count);

// Whether the feeders of a substation, which have `node_count` nodes in all, form one group.
constexpr bool should_group_feeders(std::size_t area_count, std::size_t node_count) {
  constexpr std::size_t kGroupNodeLimit = 20'000;
  return area_count > 1 && node_count <= kGroupNodeLimit;
}

// The levels between the feeders and the root. With no group, the root has all factors.
struct AreaLayout {
  struct Group {
    Index area = 0;
    std::vector<std::size_t> factor_indices;  // ascending

    auto operator<=>(const Group&) const = default;
  };

  Index area_count = 1;
  std::vector<Group> groups;  // ascending
};

// Reduces the groups and runs the whole tree in one thread. Returns one correction per factor.
std::vector<Correction> solve_areas(std::span<const BorderFactor* const> factors, const AreaLayout& layout);

// Runs the whole tree in one thread, and returns one correction per factor.
std::vector<Correction> solve_reduction_tree(std::span<const BorderFactor* const> factors, const TreeShape& shape);

}  // namespace gridse::estimation
