#pragma once

#include <numeric>
#include <span>
#include <vector>

#include "grid/types.h"

namespace gridse::grid {

// An immutable multimap from dense keys to indices, in compressed sparse row form.
class IndexGroups {
 public:
  struct Entry {
    Index key = 0;
    Index value = 0;
  };

  IndexGroups() = default;

  // Each group keeps the order of `entries`.
  IndexGroups(std::size_t key_count, std::span<const Entry> entries)
      : offsets_(key_count + 1), values_(entries.size()) {
    for (const Entry& entry : entries) {
      ++offsets_[entry.key];
    }
    std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
    for (std::size_t index = entries.size(); index-- > 0;) {
      values_[--offsets_[entries[index].key]] = entries[index].value;
    }
  }

  std::span<const Index> operator[](Index key) const {
    return std::span(values_).subspan(offsets_[key], offsets_[key + 1] - offsets_[key]);
  }

 private:
  std::vector<Index> offsets_;
  std::vector<Index> values_;
};

}  // namespace gridse::grid
