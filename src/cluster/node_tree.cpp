#include "cluster/node_tree.h"

#include <numeric>

#include "cluster/areas.h"
#include "cluster/placement/separation.h"

namespace gridse::protocol {
namespace {

// The area nodes that have the same parents.
constexpr std::size_t kSiblingCount = 8;

NodeList select_twins(std::span<const NodeDescription> nodes, Index key, std::size_t twin_count) {
  NodeList twins;
  for (const std::size_t index : select_area_gateways(nodes, key, twin_count)) {
    twins.push_back(&nodes[index]);
  }
  // A node then has the same position in all of its sets, so its failure leaves the other position's tree whole.
  std::ranges::sort(twins);
  return twins;
}

}  // namespace

AreaRange find_parent_range(AreaRange range, Index area_count) {
  AreaRange parent{0, area_count};
  for (AreaRange current = parent; current.count > range.count;) {
    parent = current;
    for (const AreaRange child : parent.list_children()) {
      current = child.contains(range.first) ? child : current;
    }
    if (current == parent) {
      break;
    }
  }
  return parent;
}

std::vector<AreaRange> list_ranges(Index area_count) {
  std::vector<AreaRange> ranges{{0, area_count}};
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    std::ranges::copy(ranges[index].list_children(), std::back_inserter(ranges));
  }
  return ranges;
}

NodeTree::NodeTree(const ClusterDescription& cluster)
    : area_nodes_(cluster.get_nodes(NodeRole::kArea)),
      coordinators_(cluster.get_node_names(NodeRole::kCoordinator)),
      twin_count_(cluster.get_quorums().twin_count) {}

// The regions cycle through the twins from the end. So the top ones get those with the fewest areas and heartbeats.
const std::vector<std::string>& NodeTree::get_hosts(AreaRange range, Index area_count) const {
  if (range.count == area_count || !has_area_nodes()) {
    return coordinators_;
  }
  if (range.count == 1) {
    return get_twins(range.first);
  }
  std::map<AreaRange, Index>& keys = region_keys_[area_count];
  if (keys.empty()) {
    const std::size_t set_count = area_nodes_.size() / std::gcd(area_nodes_.size(), twin_count_);
    for (const AreaRange region : list_ranges(area_count)) {
      if (1 < region.count && region.count < area_count) {
        keys.emplace(region, set_count - 1 - (keys.size() % set_count));
      }
    }
  }
  const auto key = keys.find(range);
  return get_twins(key == keys.end() ? range.first : key->second);
}

const std::vector<std::string>& NodeTree::get_twins(Index key) const {
  std::vector<std::string>& twins = twins_[key];
  if (twins.empty()) {
    twins = list_node_names(select_twins(area_nodes_, key, twin_count_));
  }
  return twins;
}

std::vector<std::string> NodeTree::list_parents(const ClusterDescription& cluster, const std::string& name) const {
  const auto node = std::ranges::find(cluster.nodes, name, &NodeDescription::name);
  if (!has_area_nodes() || node == cluster.nodes.end() || node->role == NodeRole::kCoordinator ||
      node->role == NodeRole::kConsensus) {
    return coordinators_;
  }
  const std::size_t index = std::ranges::count(cluster.nodes.begin(), node, node->role, &NodeDescription::role);
  return node->role == NodeRole::kArea ? list_area_parents(index) : get_leaf_parents(index);
}

// The parents precede the node, so there is no cycle.
std::vector<std::string> NodeTree::list_area_parents(std::size_t index) const {
  const std::size_t set = index / kSiblingCount;
  if (set == 0) {
    return coordinators_;
  }
  const NodeList parents = select_twins(std::span(area_nodes_).first(set * kSiblingCount), set - 1, twin_count_);
  const NodeList best = select_twins(area_nodes_, 0, twin_count_);
  return are_twins_separate(parents, best, twin_count_) ? list_node_names(parents) : coordinators_;
}

int NodeTree::count_levels_to(const std::string& name) const {
  const auto node = std::ranges::find(area_nodes_, name, &NodeDescription::name);
  return node == area_nodes_.end() ? 0 : 1 + count_levels_to(list_area_parents(node - area_nodes_.begin()).front());
}

std::vector<std::string> NodeTree::list_area_children(const std::string& parent) const {
  std::vector<std::string> children;
  for (std::size_t first = 0; first < area_nodes_.size(); first += kSiblingCount) {
    if (std::ranges::count(list_area_parents(first), parent) > 0) {
      for (std::size_t index = first; index < std::min(first + kSiblingCount, area_nodes_.size()); ++index) {
        children.push_back(area_nodes_[index].name);
      }
    }
  }
  return children;
}

}  // namespace gridse::protocol
