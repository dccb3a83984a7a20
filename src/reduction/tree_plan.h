#pragma once

// Builds the reduction tree of one attempt (docs/architecture.md#the-reduction-tree).

#include "cluster/schema/messages.pb.h"
#include "estimation/reduction_tree.h"

namespace gridse::protocol {

inline bool is_leaf(const ReductionNode& node) { return node.children().empty(); }

// Returns the root. `leaves` has one entry per factor of `shape`, and at least one. An inner node gets the workers of
// its first child, so it has twins, and needs new connections only when one group moves.
ReductionNode plan_reduction_tree(std::vector<ReductionNode> leaves, const estimation::TreeShape& shape);

// Returns `node` itself if it is a leaf.
std::vector<const ReductionNode*> list_leaves(const ReductionNode& node);

}  // namespace gridse::protocol
