#include "estimation/linear/elimination_tree.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <utility>

#include "estimation/linear/incidence.h"
#include "estimation/linear/ordering.h"
#include "estimation/linear/panel.h"

namespace gridse::estimation {
namespace {

constexpr std::size_t kPartTermCount = 4;
// The latency of a member's reflections, in the unit in which a front costs the cube of its member count.
constexpr std::size_t kMemberOverhead = 300;

// Appends the parts of `block` to `tree` and to `blocks`.
void split_block(Index block, EliminationTree& tree, IndexLists& blocks) {
  // A queue of variables, each with the position of its coefficients. The first stays in the top part.
  std::vector<std::pair<Index, Index>> terms;
  for (const Index variable : tree.pattern.block_variables[block]) terms.emplace_back(variable, terms.size());
  const auto append_term = [&](std::size_t index) {
    blocks.append_index(terms[index].first);
    tree.part_sources.append_index(terms[index].second);
  };
  for (std::size_t next = 1; next < terms.size();) {
    const bool is_top = terms.size() - next <= kPartTermCount;
    if (!is_top) terms.emplace_back(tree.variable_count++, Index{terms[next].second});
    append_term(is_top ? 0 : terms.size() - 1);
    for (const std::size_t end = std::min(next + kPartTermCount, terms.size()); next < end; ++next) append_term(next);
    blocks.finish_list();
    tree.part_sources.finish_list();
    tree.parts.push_back({block, is_top});
  }
}

// Returns the variables of the blocks and of the parts.
IndexLists split_long_blocks(EliminationTree& tree) {
  IndexLists blocks;
  // The ordering appends its merges.
  blocks.reserve(2 * std::size_t{tree.pattern.block_variables.size()},
                 2 * tree.pattern.block_variables.get_index_count());
  std::vector<Index> long_blocks;
  for (Index block = 0; block < tree.pattern.block_variables.size(); ++block) {
    const auto variables = tree.pattern.block_variables[block];
    const bool is_long = block < tree.pattern.first_factor && variables.size() > kSplitBlockSize;
    if (is_long) long_blocks.push_back(block);
    blocks.append_list(variables.first(is_long ? 0 : variables.size()));
  }
  for (const Index block : long_blocks) split_block(block, tree, blocks);
  return blocks;
}

// Whether one front with the pivots of both takes less time than two.
bool is_worth_joining(std::size_t pivot_count, std::size_t member_count, std::size_t parent_member_count) {
  // Narrow fronts pass on their rows without a copy.
  if (kUnknownsPerVariable * std::max(member_count, parent_member_count) < kRowPanelSize) return false;
  const auto cube = [](std::size_t count) { return count * count * count; };
  return cube(parent_member_count + pivot_count) <
         cube(parent_member_count) + (cube(member_count) / 2) + (kMemberOverhead * member_count);
}

// Returns, for each merge and then for the border, the last merge of its front.
std::vector<Index> amalgamate_merges(const MergeTree& merges) {
  const Index border = merges.pivots.size();
  std::vector<Index> owners(border + 1);
  std::iota(owners.begin(), owners.end(), 0);
  std::vector<Index> pivot_counts(border);
  for (Index merge = 0; merge < border; ++merge) pivot_counts[merge] = merges.pivots[merge].size();
  const auto count_members = [&](Index merge) { return pivot_counts[merge] + merges.get_separator(merge).size(); };
  for (Index merge = 0; merge < border; ++merge) {
    Index parent = merges.get_parent(merge);
    if (pivot_counts[merge] > 0) {
      while (parent != border && pivot_counts[parent] == 0) parent = merges.get_parent(parent);
      if (parent == border || !is_worth_joining(pivot_counts[merge], count_members(merge), count_members(parent)))
        continue;
      pivot_counts[parent] += pivot_counts[merge];
    }
    owners[merge] = parent;
  }
  for (Index merge = border; merge-- > 0;) owners[merge] = owners[owners[merge]];
  return owners;
}

// Fills tree.fronts and tree.members, with the separators in any order. Returns the front of each merge.
std::vector<Index> list_fronts(const MergeTree& merges, EliminationTree& tree) {
  const std::vector<Index> owners = amalgamate_merges(merges);
  const Index border = merges.pivots.size();
  std::vector<std::pair<Index, Index>> child_pairs;
  std::vector<std::pair<Index, Index>> pivot_pairs;
  child_pairs.reserve(border);
  pivot_pairs.reserve(tree.variable_count);
  for (Index merge = 0; merge < border; ++merge) {
    if (owners[merge] == merge) child_pairs.emplace_back(owners[merges.get_parent(merge)], merge);
    for (const Index variable : merges.pivots[merge]) pivot_pairs.emplace_back(owners[merge], variable);
  }
  const Incidence<Index> children(owners.size(), child_pairs);
  const Incidence<Index> pivots(owners.size(), pivot_pairs);
  std::vector<Index> preorder;
  preorder.reserve(child_pairs.size() + 1);
  tree.fronts.reserve(child_pairs.size() + 1);
  tree.members.reserve(4 * std::size_t{tree.variable_count});
  for (std::vector<Index> pending{border}; !pending.empty();) {
    preorder.push_back(pending.back());
    pending.pop_back();
    pending.insert(pending.end(), children[preorder.back()].begin(), children[preorder.back()].end());
  }
  std::vector<Index> fronts(owners.size());
  for (const Index merge : std::views::reverse(preorder)) {
    const auto separator = merge == border ? tree.pattern.border : merges.get_separator(merge);
    fronts[merge] = tree.fronts.size();
    tree.fronts.push_back({.first_member = static_cast<Index>(tree.members.size()),
                           .member_count = static_cast<Index>(pivots[merge].size() + separator.size()),
                           .pivot_count = static_cast<Index>(pivots[merge].size()),
                           .parent = fronts[merge],
                           .child_count = static_cast<Index>(children[merge].size())});
    for (const Index variable : pivots[merge]) tree.members.push_back({variable});
    for (const Index variable : separator) tree.members.push_back({variable});
    for (const Index child : children[merge]) tree.fronts[fronts[child]].parent = fronts[merge];
  }
  for (Index merge = 0; merge < border; ++merge) fronts[merge] = fronts[owners[merge]];
  return fronts;
}

std::span<FrontMember> get_mutable_members(EliminationTree& tree, const Front& front) {
  return std::span(tree.members).subspan(front.first_member, front.member_count);
}

void assign_columns(EliminationTree& tree, Front& front) {
  const Front& parent = tree.fronts[front.parent];
  const auto members = get_mutable_members(tree, front);
  front.shares_parent_columns = &parent != &front && front.is_narrow() && parent.is_narrow();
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
  front.root_length =
      round_up((kUnknownsPerVariable * members.size()) + std::min(members.size(), kRowPanelSize), kRootPanelSize);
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
    member.root_width = tree.get_members(parent)[member.position_in_parent].root_width;
  }
  Index width = front.shares_parent_root ? inherited_count : 0;
  for (FrontMember& member : std::views::reverse(members.first(new_count))) {
    width += kUnknownsPerVariable;
    // A border's root of one panel is used as it is. A larger one is made triangular.
    member.root_width = &parent == &front && front.first_pivot_error <= kRowPanelSize ? front.first_pivot_error : width;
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

void assign_blocks(const MergeTree& merges, std::span<const Index> merge_fronts, EliminationTree& tree) {
  // A variable's last member is its pivot, or in the border.
  std::vector<Index> ranks(tree.variable_count);
  std::vector<Index> last_fronts(tree.variable_count);
  for (Index rank = 0, front = 0; front < tree.fronts.size(); ++front) {
    for (const FrontMember& member : tree.get_members(tree.fronts[front])) {
      ranks[member.variable] = rank++;
      last_fronts[member.variable] = front;
    }
  }
  const auto get_rank = [&](const FrontMember& member) { return ranks[member.variable]; };
  const auto find_position = [&](Index variable, Index front) {
    const auto candidates = tree.get_members(tree.fronts[front]);
    return static_cast<Index>(std::ranges::lower_bound(candidates, ranks[variable], {}, get_rank) - candidates.begin());
  };
  // In elimination order, the triangle that a front leaves is a staircase in its parent.
  for (const Front& front : std::views::reverse(tree.fronts)) {
    const auto separator = get_mutable_members(tree, front).subspan(front.pivot_count);
    std::ranges::sort(separator, {}, get_rank);
    for (FrontMember& member : separator) member.position_in_parent = find_position(member.variable, front.parent);
  }
  std::vector<std::pair<Index, Index>> pairs;
  pairs.reserve(merges.block_count);
  tree.positions_in_front.reserve(merges.block_count, tree.pattern.block_variables.get_index_count());
  tree.front_blocks.reserve(tree.fronts.size(), merges.block_count);
  for (Index block = 0; block < merges.block_count; ++block) {
    const auto variables = merges.variables[block];
    const Index front = variables.size() == 1 ? last_fronts[variables[0]] : merge_fronts[merges.parents[block]];
    pairs.emplace_back(front, block);
    for (const Index variable : variables) tree.positions_in_front.append_index(find_position(variable, front));
    tree.positions_in_front.finish_list();
    if (variables.empty() && !tree.pattern.block_variables[block].empty()) pairs.pop_back();
  }
  const Incidence<Index> blocks(tree.fronts.size(), pairs);
  for (Index front = 0; front < tree.fronts.size(); ++front) tree.front_blocks.append_list(blocks[front]);
}

}  // namespace

EliminationTree::EliminationTree(SparsityPattern sparsity)
    : pattern(std::move(sparsity)), variable_count(pattern.variable_count) {
  IndexLists blocks = split_long_blocks(*this);
  const MergeTree merges = order_merges(std::move(blocks), variable_count, pattern.border);
  assign_blocks(merges, list_fronts(merges, *this), *this);
  assign_storage(*this);
  shrink_arrays(fronts, members, pattern.block_variables, pattern.border);
}

}  // namespace gridse::estimation
