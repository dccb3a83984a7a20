#pragma once

// Which nodes run each range of areas, and through which nodes heartbeats and notices pass. Both follow from the
// configuration alone, because area nodes and coordinators never change while a cluster runs.

#include <map>

#include "cluster/cluster.h"
#include "estimation/area_range.h"

namespace gridse::protocol {

using estimation::AreaRange;

// Returns `range` itself if it has all `area_count` areas.
AreaRange find_parent_range(AreaRange range, Index area_count);
// Returns every range of the tree, the root first.
std::vector<AreaRange> list_ranges(Index area_count);

class NodeTree {
 public:
  explicit NodeTree(const ClusterDescription& cluster);

  // Without them, each coordinator runs every range and is the parent of every node.
  [[nodiscard]] bool has_area_nodes() const { return !area_nodes_.empty(); }
  // The coordinators run the root. No set of twins among the area nodes runs a second region before each has one.
  [[nodiscard]] const std::vector<std::string>& get_hosts(AreaRange range, Index area_count) const;
  // Returns the recipients of a node's heartbeats and reports.
  [[nodiscard]] std::vector<std::string> list_parents(const ClusterDescription& cluster, const std::string& name) const;
  // Returns those of the gateway, worker or store with this index in its role. Requires area nodes.
  [[nodiscard]] const std::vector<std::string>& get_leaf_parents(std::size_t index) const {
    return get_twins(index / twin_count_);
  }
  [[nodiscard]] const std::vector<std::string>& get_coordinators() const { return coordinators_; }
  // Returns the number of levels of area nodes from the coordinators down to `name`, which is 0 for a coordinator.
  [[nodiscard]] int count_levels_to(const std::string& name) const;
  // Returns the area nodes that have `parent` among their parents.
  [[nodiscard]] std::vector<std::string> list_area_children(const std::string& parent) const;

 private:
  [[nodiscard]] const std::vector<std::string>& get_twins(Index key) const;
  [[nodiscard]] std::vector<std::string> list_area_parents(std::size_t index) const;

  std::vector<NodeDescription> area_nodes_;
  std::vector<std::string> coordinators_;
  std::size_t twin_count_;
  // A cache of get_twins, and one of its keys, by the number of areas.
  mutable std::map<Index, std::vector<std::string>> twins_;
  mutable std::map<Index, std::map<AreaRange, Index>> region_keys_;
};

}  // namespace gridse::protocol
