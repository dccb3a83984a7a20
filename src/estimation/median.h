#pragma once

#include <algorithm>
#include <span>
#include <utility>

namespace gridse::estimation {

// Returns the value that sorting would put at the index `rank`, and reorders them.
inline double select_rank(std::span<double> values, std::size_t rank) {
  // Partitions without branches are several times faster on noisy values. The limit bounds the worst case.
  constexpr int kPartitionLimit = 12;
  auto first = values.begin();
  auto last = values.end();
  const auto middle = first + static_cast<std::ptrdiff_t>(rank);
  for (int count = 0; count < kPartitionLimit; ++count) {
    const double pivot = std::exchange(*middle, *(last - 1));
    auto split = first;
    for (double& entry : std::span(first, last - 1)) {
      const double value = std::exchange(entry, *split);
      *split = value;
      split += static_cast<std::ptrdiff_t>(value < pivot);
    }
    *(last - 1) = *split;
    *split = pivot;
    if (split == middle) return pivot;
    first = split < middle ? split + 1 : first;
    last = split < middle ? last : split;
  }
  std::nth_element(first, middle, last);
  return *middle;
}

// Returns the upper median of at least one value, and reorders them.
inline double compute_median(std::span<double> values) { return select_rank(values, values.size() / 2); }

}  // namespace gridse::estimation
