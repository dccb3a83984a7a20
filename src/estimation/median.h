#pragma once

#include <algorithm>
#include <span>

namespace gridse::estimation {

// Returns the upper median of at least one value, and reorders them.
inline double compute_median(std::span<double> values) {
  const auto middle = values.begin() + (std::ssize(values) / 2);
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace gridse::estimation
