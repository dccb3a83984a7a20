#pragma once

#include <cstdint>
#include <numeric>
#include <utility>
#include <vector>

namespace gridse {

// Union-find over the integers below `element_count`, with union by size and path halving.
class DisjointSets {
 public:
  explicit DisjointSets(std::size_t element_count) : parents_(element_count), sizes_(element_count, 1) {
    std::iota(parents_.begin(), parents_.end(), 0U);
  }

  std::uint32_t find_root(std::uint32_t element) {
    while (parents_[element] != element) {
      parents_[element] = parents_[parents_[element]];
      element = parents_[element];
    }
    return element;
  }

  // Returns false if the two elements were already in one set.
  bool merge_sets(std::uint32_t first, std::uint32_t second) {
    std::uint32_t larger = find_root(first);
    std::uint32_t smaller = find_root(second);
    if (larger == smaller) {
      return false;
    }
    if (sizes_[larger] < sizes_[smaller]) {
      std::swap(larger, smaller);
    }
    parents_[smaller] = larger;
    sizes_[larger] += sizes_[smaller];
    return true;
  }

 private:
  std::vector<std::uint32_t> parents_;
  std::vector<std::uint32_t> sizes_;
};

}  // namespace gridse
