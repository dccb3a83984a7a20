#include "estimation/linear/elimination_tree.h"

#include <suitesparse/camd.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <new>
#include <numeric>
#include <ranges>
#include <utility>

#include "estimation/linear/panel.h"

namespace gridse::estimation {
namespace {

using Indices = boost::container::small_vector<Index, 6>;

template <typename Values>
void sort_unique(Values& values, std::ptrdiff_t first = 0) {
  std::sort(values.begin() + first, values.end());
  values.erase(std::unique(values.begin() + first, values.end()), values.end());
}

// Returns the variables in a fill-reducing order that ends with pattern.border.
std::vector<Index> order_variables(const SparsityPattern& pattern) {
  if (pattern.border.size() == pattern.variable_count) return pattern.border;
  std::vector<Indices> variable_blocks(pattern.variable_count);
  for (Index block = 0; block < pattern.block_variables.size(); ++block) {
    if (pattern.block_variables[block].size() < 2) continue;
    for (const Index variable : pattern.block_variables[block]) variable_blocks[variable].push_back(block);
  }
  std::vector<int> offsets{0};
  std::vector<int> neighbors;
  for (Index variable = 0; variable < pattern.variable_count; ++variable) {
    neighbors.push_back(static_cast<int>(variable));
    for (const Index block : variable_blocks[variable]) {
      neighbors.insert(neighbors.end(), pattern.block_variables[block].begin(), pattern.block_variables[block].end());
    }
    sort_unique(neighbors, offsets.back());
    offsets.push_back(static_cast<int>(neighbors.size()));
  }
  std::vector<int> constraints(pattern.variable_count, 0);
  for (const Index variable : pattern.border) constraints[variable] = 1;
  std::vector<int> permutation(pattern.variable_count);
  if (camd_order(static_cast<int>(pattern.variable_count), offsets.data(), neighbors.data(), permutation.data(),
                 nullptr, nullptr, constraints.data()) == CAMD_OUT_OF_MEMORY) {
    throw std::bad_alloc();
  }
  std::erase_if(permutation, [&](int variable) { return constraints[variable] == 1; });
  std::vector<Index> order(permutation.begin(), permutation.end());
  order.insert(order.end(), pattern.border.begin(), pattern.border.end());
  return order;
}

// A front under construction. Variables are named by their rank in the elimination order.
struct Supernode {
  Indices pivots;
  boost::container::small_vector<Index, 18> separator;
  Indices blocks;
  Indices children;
};

// Returns one entry per eliminated rank and one for the border. An entry that was merged into its parent has no pivots.
std::vector<Supernode> find_supernodes(const SparsityPattern& pattern, std::span<const Index> ranks) {
  const auto interior_count = static_cast<Index>(pattern.variable_count - pattern.border.size());
  std::vector<Supernode> nodes(interior_count + 1);
  for (Index block = 0; block < pattern.block_variables.size(); ++block) {
    Index first = interior_count;
    for (const Index variable : pattern.block_variables[block]) first = std::min(first, ranks[variable]);
    nodes[first].blocks.push_back(block);
    for (const Index variable : pattern.block_variables[block]) nodes[first].separator.push_back(ranks[variable]);
  }
  for (Index rank = 0; rank < interior_count; ++rank) {
    Supernode& node = nodes[rank];
    sort_unique(node.separator);
    if (!node.separator.empty() && node.separator[0] == rank) node.separator.erase(node.separator.begin());
    const auto same_variables = std::ranges::find_if(
        node.children, [&](Index child) { return nodes[child].separator.size() == node.separator.size() + 1; });
    if (same_variables != node.children.end()) {
      Supernode child = std::exchange(nodes[*same_variables], {});
      node.children.erase(same_variables);
      node.pivots = std::move(child.pivots);
      node.blocks.insert(node.blocks.end(), child.blocks.begin(), child.blocks.end());
      node.children.insert(node.children.end(), child.children.begin(), child.children.end());
    }
    node.pivots.push_back(rank);
    Supernode& parent = nodes[node.separator.empty() ? interior_count : std::min(node.separator[0], interior_count)];
    parent.children.push_back(rank);
    parent.separator.insert(parent.separator.end(), node.separator.begin(), node.separator.end());
  }
  nodes.back().separator.resize(pattern.border.size());
  std::iota(nodes.back().separator.begin(), nodes.back().separator.end(), interior_count);
  return nodes;
}

std::vector<Index> list_in_postorder(std::span<const Supernode> nodes) {
  std::vector<Index> order;
  std::vector<Index> pending{static_cast<Index>(nodes.size() - 1)};
  while (!pending.empty()) {
    order.push_back(pending.back());
    pending.pop_back();
    pending.insert(pending.end(), nodes[order.back()].children.begin(), nodes[order.back()].children.end());
  }
  std::ranges::reverse(order);
  return order;
}

std::span<FrontMember> get_mutable_members(EliminationTree& tree, const Front& front) {
  return std::span(tree.members).subspan(front.first_member, front.member_count);
}

void assign_columns(EliminationTree& tree, Front& front) {
  const Front& parent = tree.fronts[front.parent];
  const auto members = get_mutable_members(tree, front);
  front.row_length = round_up((kUnknownsPerVariable * members.size()) + 1, kRowPanelSize);
  front.shares_parent_columns = &parent != &front && std::max(front.row_length, parent.row_length) == kRowPanelSize;
  const std::size_t new_count = front.shares_parent_columns ? front.pivot_count : members.size();
  const auto inherited = members.subspan(new_count);
  for (FrontMember& member : inherited) member.column = tree.get_members(parent)[member.position_in_parent].column;
  Index column = 0;
  for (FrontMember& member : members.first(new_count)) {
    while (std::ranges::count(inherited, column, &FrontMember::column) > 0) column += kUnknownsPerVariable;
    member.column = std::exchange(column, column + kUnknownsPerVariable);
  }
}

void assign_root_rows(EliminationTree& tree, Front& front) {
  const Front& parent = tree.fronts[front.parent];
  const auto members = get_mutable_members(tree, front);
  const Index inherited_count = parent.first_pivot_error + (kUnknownsPerVariable * parent.pivot_count);
  // Spare columns let the descendants go without a reduction.
  front.root_length = round_up((kUnknownsPerVariable + 1) * members.size(), kRootPanelSize);
  front.first_pivot_error = kUnknownsPerVariable * (members.size() - front.pivot_count);
  front.shares_parent_root = &parent != &front && parent.root_length <= 2 * front.root_length &&
                             inherited_count + (kUnknownsPerVariable * front.pivot_count) <= parent.root_length;
  if (front.shares_parent_root) {
    front.root_length = parent.root_length;
    front.first_pivot_error = inherited_count;
  }
  const std::size_t new_count = front.shares_parent_root ? front.pivot_count : members.size();
  for (FrontMember& member : members.subspan(new_count)) {
    member.root_offset = tree.get_members(parent)[member.position_in_parent].root_offset;
  }
  // The way down finishes one subtree before the next, so siblings use the same storage.
  front.root_end = parent.root_end;
  for (FrontMember& member : members.first(new_count)) {
    member.root_offset = std::exchange(front.root_end, front.root_end + (kUnknownsPerVariable * front.root_length));
  }
  tree.root_size = std::max<std::size_t>(tree.root_size, front.root_end);
}

void assign_storage(EliminationTree& tree) {
  for (Front& front : std::views::reverse(tree.fronts)) {
    assign_columns(tree, front);
    assign_root_rows(tree, front);
    // The way down reads these in ascending order.
    for (std::size_t pivot = front.pivot_count; pivot-- > 0;) {
      tree.members[front.first_member + pivot].conditional_offset = tree.conditional_size;
      tree.conditional_size += get_conditional_size(front.member_count - pivot - 1);
    }
  }
}

}  // namespace

EliminationTree::EliminationTree(SparsityPattern sparsity)
    : pattern(std::move(sparsity)), block_fronts(pattern.block_variables.size()) {
  const std::vector<Index> order = order_variables(pattern);
  std::vector<Index> ranks(order.size());
  for (Index rank = 0; rank < order.size(); ++rank) ranks[order[rank]] = rank;
  const auto find_position = [&](Index variable, Index front) {
    const auto candidates = get_members(fronts[front]);
    const auto get_rank = [&](const FrontMember& member) { return ranks[member.variable]; };
    return static_cast<Index>(std::ranges::lower_bound(candidates, ranks[variable], {}, get_rank) - candidates.begin());
  };

  const std::vector<Supernode> nodes = find_supernodes(pattern, ranks);
  std::vector<Index> node_fronts(nodes.size());
  for (const Index index : list_in_postorder(nodes)) {
    const Supernode& node = nodes[index];
    const Index front = node_fronts[index] = fronts.size();
    fronts.push_back({.first_member = static_cast<Index>(members.size()),
                      .member_count = static_cast<Index>(node.pivots.size() + node.separator.size()),
                      .pivot_count = static_cast<Index>(node.pivots.size()),
                      .parent = front,
                      .child_count = static_cast<Index>(node.children.size())});
    for (const Index rank : node.pivots) members.push_back({order[rank]});
    for (const Index rank : node.separator) members.push_back({order[rank]});
    for (const Index child_node : node.children) {
      Front& child = fronts[node_fronts[child_node]];
      child.parent = front;
      for (FrontMember& member : get_mutable_members(*this, child).subspan(child.pivot_count)) {
        member.position_in_parent = find_position(member.variable, front);
      }
    }
    front_blocks.append_list(node.blocks);
    for (const Index block : node.blocks) block_fronts[block] = front;
  }
  for (Index block = 0; block < block_fronts.size(); ++block) {
    for (const Index variable : pattern.block_variables[block]) {
      positions_in_front.append_index(find_position(variable, block_fronts[block]));
    }
    positions_in_front.finish_list();
  }
  assign_storage(*this);
}

}  // namespace gridse::estimation
