#pragma once

// Builds the reduction tree of one attempt (docs/architecture.md#the-reduction-tree).

#include "estimation/reduction_tree.h"
#include "protocol/messages.pb.h"

namespace gridse::protocol {

inline bool is_leaf(const ReductionNode& node) { return node.children().empty(); }

// Returns the root, which has no workers. `leaves` has one entry per factor of `shape`. Every
// other inner node gets the workers of one of its leaves, so it has twins, and follows the placement.
ReductionNode plan_reduction_tree(std::vector<ReductionNode> leaves, const estimation::TreeShape& shape);

// Returns `node` itself if it is a leaf.
std::vector<const ReductionNode*> list_leaves(const ReductionNode& node);

}  // namespace gridse::protocol
