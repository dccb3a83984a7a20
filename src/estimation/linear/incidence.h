#pragma once

#include <numeric>
#include <span>
#include <vector>

#include "grid/types.h"

namespace gridse::estimation {

// Values grouped by an index, in one allocation. Each group keeps the order of `pairs`.
template <typename Value>
class Incidence {
 public:
  Incidence() = default;
  Incidence(std::size_t group_count, std::span<const std::pair<Index, Value>> pairs)
      : offsets_(group_count + 2), values_(pairs.size()) {
    for (const auto& pair : pairs) ++offsets_[pair.first + 2];
    std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
    for (const auto& [group, value] : pairs) values_[offsets_[group + 1]++] = value;
  }

  std::span<const Value> operator[](std::size_t group) const {
    return {values_.data() + offsets_[group], values_.data() + offsets_[group + 1]};
  }

  // In the order of their groups.
  [[nodiscard]] std::span<const Value> get_values() const { return values_; }

 private:
  std::vector<Index> offsets_;
  std::vector<Value> values_;
};

}  // namespace gridse::estimation
