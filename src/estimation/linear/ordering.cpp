#include "estimation/linear/ordering.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <queue>
#include <utility>

namespace gridse::estimation {
namespace {

constexpr Index kNoElement = std::numeric_limits<Index>::max();
// The search for neighbors skips a variable with more elements, which would make it quadratic in a star.
constexpr Index kScannedElementLimit = 32;

class MergeOrdering {
 public:
  MergeOrdering(MergeTree& tree, Index variable_count, std::span<const Index> border)
      : tree_(tree), variables_(variable_count) {
    elements_.reserve(2 * std::size_t{tree.block_count});
    for (Index block = 0; block < tree.block_count; ++block) {
      elements_.push_back({block});
      for (const Index variable : get_linking_variables(block)) ++variables_[variable].element_count;
    }
    Index entry_count = 0;
    for (VariableState& state : variables_)
      state.first_entry = std::exchange(entry_count, entry_count + state.element_count);
    entries_.resize(entry_count);
    for (Index block = 0; block < tree.block_count; ++block) {
      for (const Index variable : get_linking_variables(block))
        entries_[variables_[variable].first_entry + variables_[variable].entry_count++] = block;
    }
    for (const Index variable : border) variables_[variable].is_border = true;
    tree.parents.reserve(2 * std::size_t{tree.block_count});
    tree.pivots.reserve(tree.block_count, variable_count);
    tree.parents.assign(tree.block_count, kNoElement);
  }

  void merge_all() {
    for (Index variable = 0; variable < variables_.size(); ++variable) {
      if (variables_[variable].element_count > 0 || variables_[variable].is_border) continue;
      tree_.pivots.append_index(variable);
      merge_elements({});
    }
    const auto is_private = [&](Index variable) {
      return variables_[variable].element_count == 1 && !variables_[variable].is_border;
    };
    for (Index block = 0; block < tree_.block_count; ++block) {
      if (std::ranges::any_of(get_linking_variables(block), is_private)) merge_elements({&block, 1});
    }
    for (Index element = 0, count = elements_.size(); element < count; ++element) {
      if (element >= tree_.block_count || !get_linking_variables(element).empty()) grow_element(element, 0);
    }
    while (!queue_.empty()) {
      const auto [cost, element] = queue_.top();
      queue_.pop();
      grow_element(element, cost);
    }
    std::ranges::replace(tree_.parents, kNoElement, tree_.pivots.size());
  }

 private:
  struct VariableState {
    // Its elements in `entries_`, of which some may have been merged since.
    Index first_entry = 0;
    Index entry_count = 0;
    Index element_count = 0;
    Index last_merge = kNoElement;
    bool is_border = false;
  };

  struct ElementState {
    Index successor = 0;  // itself, or an element that contains it
    // As a neighbor: the common variables, and those of them that a merge would eliminate.
    Index shared_count = 0;
    Index pivot_count = 0;
    Index last_visit = 0;
  };

  [[nodiscard]] std::span<const Index> get_linking_variables(Index block) const {
    return tree_.variables[block].size() > 1 ? tree_.variables[block] : std::span<const Index>();
  }

  std::span<const Index> list_elements(VariableState& state) {
    const std::span entries = std::span(entries_).subspan(state.first_entry, state.entry_count);
    state.entry_count = 0;
    ++visit_count_;
    for (Index element : entries) {
      while (elements_[element].successor != element)
        element = elements_[element].successor = elements_[elements_[element].successor].successor;
      if (std::exchange(elements_[element].last_visit, visit_count_) != visit_count_)
        entries[state.entry_count++] = element;
    }
    return entries.first(state.entry_count);
  }

  void find_neighbors(Index element, Index element_limit) {
    for (const Index neighbor : neighbors_) elements_[neighbor].shared_count = elements_[neighbor].pivot_count = 0;
    neighbors_.clear();
    for (const Index variable : tree_.variables[element]) {
      VariableState& state = variables_[variable];
      if (state.element_count > (state.is_border ? kScannedElementLimit : element_limit)) continue;
      for (const Index neighbor : list_elements(state)) {
        if (neighbor == element) continue;
        if (elements_[neighbor].shared_count++ == 0) neighbors_.push_back(neighbor);
        elements_[neighbor].pivot_count += state.element_count == 2 && !state.is_border ? 1 : 0;
      }
    }
  }

  // It is negative if the result is no larger than one of the two.
  [[nodiscard]] float compute_cost(Index element, Index neighbor) const {
    const auto size = static_cast<float>(tree_.variables[element].size());
    const auto other_size = static_cast<float>(tree_.variables[neighbor].size());
    const ElementState& state = elements_[neighbor];
    const auto saved_size = static_cast<float>(state.shared_count + state.pivot_count);
    const float merged_size = size + other_size - saved_size;
    return merged_size <= std::max(size, other_size) ? -1 / (1 + merged_size) : merged_size * merged_size / saved_size;
  }

  Index merge_elements(std::span<const Index> sources) {
    const Index merged = elements_.size();
    elements_.push_back({merged});
    tree_.parents.push_back(kNoElement);
    members_.clear();
    for (const Index source : sources) {
      elements_[source].successor = merged;
      tree_.parents[source] = tree_.pivots.size();
      for (const Index variable : tree_.variables[source]) {
        if (std::exchange(variables_[variable].last_merge, merged) == merged) {
          --variables_[variable].element_count;
        } else {
          members_.push_back(variable);
        }
      }
    }
    for (const Index variable : members_) {
      const VariableState& state = variables_[variable];
      (state.element_count == 1 && !state.is_border ? tree_.pivots : tree_.variables).append_index(variable);
    }
    tree_.pivots.finish_list();
    tree_.variables.finish_list();
    return merged;
  }

  // Merges `element` with its best neighbor until that costs more than `cost_limit`.
  void grow_element(Index element, float cost_limit) {
    if (elements_[element].successor != element) return;
    while (true) {
      find_neighbors(element, kScannedElementLimit);
      if (neighbors_.empty()) find_neighbors(element, kNoElement);
      if (neighbors_.empty()) return;
      // Many small blocks can join a large element at once.
      sources_.assign(1, element);
      std::pair<float, Index> best{std::numeric_limits<float>::max(), kNoElement};
      for (const Index neighbor : neighbors_) {
        const float cost = compute_cost(element, neighbor);
        best = std::min(best, {cost, neighbor});
        if (cost < 0 && neighbor < tree_.block_count && elements_[neighbor].pivot_count <= 1 &&
            2 * tree_.variables[neighbor].size() < tree_.variables[element].size())
          sources_.push_back(neighbor);
      }
      if (best.first > cost_limit) return queue_.emplace(best.first, element);
      if (sources_.size() == 1) sources_.push_back(best.second);
      element = merge_elements(sources_);
    }
  }

  MergeTree& tree_;
  std::vector<VariableState> variables_;
  std::vector<ElementState> elements_;
  std::vector<Index> entries_;
  Index visit_count_ = 0;
  // Each element with the cost of its best merge. A cheaper one can arise only with a new element, which has it too.
  std::priority_queue<std::pair<float, Index>, std::vector<std::pair<float, Index>>, std::greater<>> queue_;
  std::vector<Index> neighbors_;
  std::vector<Index> sources_;
  std::vector<Index> members_;
};

}  // namespace

MergeTree order_merges(IndexLists blocks, Index variable_count, std::span<const Index> border) {
  MergeTree tree{blocks.size(), std::move(blocks)};
  MergeOrdering(tree, variable_count, border).merge_all();
  return tree;
}

}  // namespace gridse::estimation
