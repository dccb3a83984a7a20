#pragma once

// Symbolic analysis of a sparse least-squares problem whose rows come in dense blocks over a few buses.
// A front eliminates its pivot buses from its blocks and from the rows that its children leave, and leaves rows on its
// remaining buses to its parent. The last front has no pivots: it collects the rows on the border.

#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "grid/types.h"

namespace gridse::estimation {

inline constexpr std::size_t kUnknownsPerBus = 2;

// Returns the index among all unknowns of one column of a matrix over `buses`.
inline std::size_t get_unknown(std::span<const Index> buses, std::size_t column) {
  return (kUnknownsPerBus * buses[column / kUnknownsPerBus]) + (column % kUnknownsPerBus);
}

// A list of index lists in one allocation.
class IndexLists {
 public:
  void append_index(Index index) { indices_.push_back(index); }
  void finish_list() { offsets_.push_back(static_cast<Index>(indices_.size())); }
  void append_list(std::span<const Index> list) {
    indices_.insert(indices_.end(), list.begin(), list.end());
    finish_list();
  }
  [[nodiscard]] Index size() const { return static_cast<Index>(offsets_.size() - 1); }
  std::span<const Index> operator[](std::size_t list) const {
    return {indices_.data() + offsets_[list], indices_.data() + offsets_[list + 1]};
  }
  bool operator==(const IndexLists&) const = default;

 private:
  std::vector<Index> offsets_{0};
  std::vector<Index> indices_;
};

struct SparsityPattern {
  Index bus_count = 0;
  IndexLists block_buses;     // distinct within a block
  std::vector<Index> border;  // the buses that are not eliminated

  bool operator==(const SparsityPattern&) const = default;
};

struct EliminationTree {
  explicit EliminationTree(SparsityPattern sparsity);

  [[nodiscard]] Index get_border_front() const { return front_buses.size() - 1; }

  SparsityPattern pattern;
  // By front, children before parents.
  IndexLists front_buses;  // pivots first
  std::vector<Index> pivot_counts;
  std::vector<Index> parents;
  IndexLists children;
  IndexLists front_blocks;
  IndexLists positions_in_parent;  // of the buses after the pivots
  // By block.
  std::vector<Index> block_fronts;
  IndexLists positions_in_front;
};

// Keeps the most recent tree, since consecutive snapshots usually have the same pattern. Thread-safe.
class EliminationTreeCache {
 public:
  std::shared_ptr<const EliminationTree> get_tree(SparsityPattern pattern);

 private:
  std::mutex mutex_;
  std::shared_ptr<const EliminationTree> tree_;
};

}  // namespace gridse::estimation
