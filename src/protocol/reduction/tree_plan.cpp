#include "protocol/reduction/tree_plan.h"

#include <fmt/ranges.h>

#include <unordered_map>

#include "common/digest.h"

namespace gridse::protocol {
namespace {

void build_node(const estimation::TreeShape& shape, std::span<ReductionNode> leaves, ReductionNode& node) {
  for (const std::size_t index : shape.factor_indices) {
    *node.add_children() = std::move(leaves[index]);
  }
  for (const estimation::TreeShape& child : shape.children) {
    build_node(child, leaves, *node.add_children());
  }
  node.mutable_stale_bus_ids()->Add(shape.stale_bus_ids.begin(), shape.stale_bus_ids.end());
  std::string identity = fmt::format("{};", fmt::join(shape.stale_bus_ids, " "));
  for (const ReductionNode& child : node.children()) {
    identity += child.digest();
  }
  node.set_digest(compute_digest(identity));
}

std::vector<ReductionNode*> list_inner_children(std::span<ReductionNode* const> nodes) {
  std::vector<ReductionNode*> children;
  for (ReductionNode* node : nodes) {
    for (ReductionNode& child : *node->mutable_children()) {
      if (!is_leaf(child)) {
        children.push_back(&child);
      }
    }
  }
  return children;
}

// `nodes` run at the same time, so each takes the workers that have the fewest of them.
void assign_workers(std::span<ReductionNode* const> nodes) {
  std::unordered_map<std::string_view, int> node_counts;
  const auto count_nodes = [&node_counts](const ReductionNode* leaf) {
    int count = 0;
    for (const std::string& worker : leaf->workers()) {
      count += node_counts[worker];
    }
    return count;
  };
  for (ReductionNode* node : nodes) {
    *node->mutable_workers() = std::ranges::min(list_leaves(*node), {}, count_nodes)->workers();
    for (const std::string& worker : node->workers()) {
      ++node_counts[worker];
    }
  }
}

}  // namespace

ReductionNode plan_reduction_tree(std::vector<ReductionNode> leaves, const estimation::TreeShape& shape) {
  ReductionNode root;
  build_node(shape, leaves, root);
  for (std::vector nodes = list_inner_children(std::array{&root}); !nodes.empty(); nodes = list_inner_children(nodes)) {
    assign_workers(nodes);
  }
  return root;
}

std::vector<const ReductionNode*> list_leaves(const ReductionNode& node) {
  std::vector nodes{&node};
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    for (const ReductionNode& child : nodes[index]->children()) {
      nodes.push_back(&child);
    }
  }
  std::erase_if(nodes, [](const ReductionNode* candidate) { return !is_leaf(*candidate); });
  return nodes;
}

}  // namespace gridse::protocol
