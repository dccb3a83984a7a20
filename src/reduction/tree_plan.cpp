#include "reduction/tree_plan.h"

#include <fmt/ranges.h>

#include "common/digest.h"
#include "common/invariant.h"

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
  *node.mutable_workers() = node.children(0).workers();
}

}  // namespace

ReductionNode plan_reduction_tree(std::vector<ReductionNode> leaves, const estimation::TreeShape& shape) {
  ReductionNode root;
  build_node(shape, leaves, root);
  std::set<Id> feeder_ids;
  for (const ReductionNode* leaf : list_leaves(root)) {
    check_invariant(!leaf->digest().empty() && feeder_ids.insert(leaf->feeder_id()).second,
                    "the reduction tree has feeder {} twice", leaf->feeder_id());
  }
  check_invariant(feeder_ids.size() == leaves.size(), "the reduction tree has {} of {} feeders", feeder_ids.size(),
                  leaves.size());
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
