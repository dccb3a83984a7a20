#include "estimation/linear/elimination_tree.h"

#include <suitesparse/camd.h>

#include <algorithm>
#include <new>
#include <numeric>
#include <utility>

namespace gridse::estimation {
namespace {

template <typename Value>
void sort_unique(std::vector<Value>& values, std::ptrdiff_t first = 0) {
  std::sort(values.begin() + first, values.end());
  values.erase(std::unique(values.begin() + first, values.end()), values.end());
}

// Returns the buses in a fill-reducing order that ends with pattern.border.
std::vector<Index> order_buses(const SparsityPattern& pattern) {
  if (pattern.border.size() == pattern.bus_count) return pattern.border;
  std::vector<std::vector<Index>> bus_blocks(pattern.bus_count);
  for (Index block = 0; block < pattern.block_buses.size(); ++block) {
    for (const Index bus : pattern.block_buses[block]) bus_blocks[bus].push_back(block);
  }
  std::vector<int> offsets{0};
  std::vector<int> neighbors;
  for (Index bus = 0; bus < pattern.bus_count; ++bus) {
    neighbors.push_back(static_cast<int>(bus));
    for (const Index block : bus_blocks[bus]) {
      neighbors.insert(neighbors.end(), pattern.block_buses[block].begin(), pattern.block_buses[block].end());
    }
    sort_unique(neighbors, offsets.back());
    offsets.push_back(static_cast<int>(neighbors.size()));
  }
  std::vector<int> constraints(pattern.bus_count, 0);
  for (const Index bus : pattern.border) constraints[bus] = 1;
  std::vector<int> permutation(pattern.bus_count);
  if (camd_order(static_cast<int>(pattern.bus_count), offsets.data(), neighbors.data(), permutation.data(), nullptr,
                 nullptr, constraints.data()) == CAMD_OUT_OF_MEMORY) {
    throw std::bad_alloc();
  }
  std::erase_if(permutation, [&](int bus) { return constraints[bus] == 1; });
  std::vector<Index> order(permutation.begin(), permutation.end());
  order.insert(order.end(), pattern.border.begin(), pattern.border.end());
  return order;
}

// A front under construction. Buses are named by their rank in the elimination order.
struct Supernode {
  std::vector<Index> pivots;
  std::vector<Index> separator;
  std::vector<Index> blocks;
  std::vector<Index> children;
};

// Returns one entry per eliminated rank and one for the border. An entry that was merged into its parent has no pivots.
std::vector<Supernode> find_supernodes(const SparsityPattern& pattern, std::span<const Index> ranks) {
  const auto interior_count = static_cast<Index>(pattern.bus_count - pattern.border.size());
  std::vector<Supernode> nodes(interior_count + 1);
  for (Index block = 0; block < pattern.block_buses.size(); ++block) {
    Index first = interior_count;
    for (const Index bus : pattern.block_buses[block]) first = std::min(first, ranks[bus]);
    nodes[first].blocks.push_back(block);
    for (const Index bus : pattern.block_buses[block]) nodes[first].separator.push_back(ranks[bus]);
  }
  for (Index rank = 0; rank < interior_count; ++rank) {
    Supernode& node = nodes[rank];
    sort_unique(node.separator);
    std::erase(node.separator, rank);
    const auto same_buses = std::ranges::find_if(
        node.children, [&](Index child) { return nodes[child].separator.size() == node.separator.size() + 1; });
    if (same_buses != node.children.end()) {
      Supernode child = std::exchange(nodes[*same_buses], {});
      node.children.erase(same_buses);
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

}  // namespace

EliminationTree::EliminationTree(SparsityPattern sparsity)
    : pattern(std::move(sparsity)), block_fronts(pattern.block_buses.size()) {
  const std::vector<Index> order = order_buses(pattern);
  std::vector<Index> ranks(order.size());
  for (Index rank = 0; rank < order.size(); ++rank) ranks[order[rank]] = rank;

  const std::vector<Supernode> nodes = find_supernodes(pattern, ranks);
  std::vector<Index> node_fronts(nodes.size());
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const Supernode& node = nodes[index];
    if (node.pivots.empty() && index + 1 < nodes.size()) continue;
    const Index front = node_fronts[index] = front_buses.size();
    for (const Index rank : node.pivots) front_buses.append_index(order[rank]);
    for (const Index rank : node.separator) front_buses.append_index(order[rank]);
    front_buses.finish_list();
    pivot_counts.push_back(static_cast<Index>(node.pivots.size()));
    parents.push_back(front);
    for (const Index child : node.children) {
      children.append_index(node_fronts[child]);
      parents[node_fronts[child]] = front;
    }
    children.finish_list();
    front_blocks.append_list(node.blocks);
    for (const Index block : node.blocks) block_fronts[block] = front;
  }

  const auto append_positions = [&](IndexLists& positions, std::span<const Index> buses, Index front) {
    const auto members = front_buses[front];
    for (const Index bus : buses) {
      const auto member = std::ranges::lower_bound(members, ranks[bus], {}, [&](Index other) { return ranks[other]; });
      positions.append_index(static_cast<Index>(member - members.begin()));
    }
    positions.finish_list();
  };
  for (Index front = 0; front < get_border_front(); ++front) {
    append_positions(positions_in_parent, front_buses[front].subspan(pivot_counts[front]), parents[front]);
  }
  for (Index block = 0; block < block_fronts.size(); ++block) {
    append_positions(positions_in_front, pattern.block_buses[block], block_fronts[block]);
  }
}

std::shared_ptr<const EliminationTree> EliminationTreeCache::get_tree(SparsityPattern pattern) {
  const std::scoped_lock lock(mutex_);
  if (!tree_ || tree_->pattern != pattern) tree_ = std::make_shared<EliminationTree>(std::move(pattern));
  return tree_;
}

}  // namespace gridse::estimation
