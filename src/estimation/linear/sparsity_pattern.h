#pragma once

#include <span>
#include <vector>

#include "estimation/linear/prefetch.h"
#include "grid/types.h"

namespace gridse::estimation {

inline constexpr std::size_t kUnknownsPerVariable = 2;

// Returns the index among all unknowns of one column of a matrix over `variables`.
inline std::size_t get_unknown(std::span<const Index> variables, std::size_t column) {
  return (kUnknownsPerVariable * variables[column / kUnknownsPerVariable]) + (column % kUnknownsPerVariable);
}

// For vectors that are complete and stay in memory.
template <typename... Vectors>
void shrink_arrays(Vectors&... vectors) {
  (vectors.shrink_to_fit(), ...);
}

// A list of index lists in one allocation.
class IndexLists {
 public:
  void reserve(std::size_t list_count, std::size_t index_count) {
    offsets_.reserve(list_count + 1);
    indices_.reserve(index_count);
  }
  void shrink_to_fit() { shrink_arrays(offsets_, indices_); }
  void append_index(Index index) { indices_.push_back(index); }
  void finish_list() { offsets_.push_back(static_cast<Index>(indices_.size())); }
  void append_list(std::span<const Index> list) {
    indices_.insert(indices_.end(), list.begin(), list.end());
    finish_list();
  }
  [[nodiscard]] Index size() const { return static_cast<Index>(offsets_.size() - 1); }
  [[nodiscard]] std::size_t get_index_count() const { return indices_.size(); }
  std::span<const Index> operator[](std::size_t list) const {
    return {indices_.data() + offsets_[list], indices_.data() + offsets_[list + 1]};
  }
  void prefetch_data(Prefetch mode) const { prefetch_arrays(mode, offsets_, indices_); }
  bool operator==(const IndexLists&) const = default;

 private:
  std::vector<Index> offsets_{0};
  std::vector<Index> indices_;
};

inline constexpr std::size_t kSplitBlockSize = 24;

struct SparsityPattern {
  Index variable_count = 0;
  IndexLists block_variables;  // distinct within a block
  std::vector<Index> border;   // the variables that are not eliminated
  // The blocks before this one have at most two rows. If one of them has more than kSplitBlockSize variables, its 2 by
  // 2 coefficients of each variable but the first must be invertible.
  Index first_factor = 0;

  bool operator==(const SparsityPattern&) const = default;
};

}  // namespace gridse::estimation
