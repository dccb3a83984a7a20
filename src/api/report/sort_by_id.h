#pragma once

#include <algorithm>
#include <array>
#include <numeric>
#include <vector>

#include "grid/types.h"

namespace gridse::api {

// A stable sort by `Row::id`. It radix-sorts keys of (ID, index), least significant digit first, so each row moves
// once.
template <typename Row>
void sort_by_id(std::vector<Row>& rows) {
  if (std::ranges::is_sorted(rows, {}, &Row::id)) {
    return;
  }
  constexpr int kDigitBits = 10;
  std::vector<std::pair<Id, Index>> keys(rows.size());
  for (Index index = 0; index < rows.size(); ++index) {
    keys[index] = {rows[index].id, index};
  }
  const std::int64_t min_id = std::ranges::min(keys).first;
  const std::int64_t id_range = std::ranges::max(keys).first - min_id;
  std::vector<std::pair<Id, Index>> sorted_keys(keys.size());
  for (int shift = 0; (id_range >> shift) > 0; shift += kDigitBits) {
    std::array<Index, 1 << kDigitBits> offsets{};
    const auto get_offset = [&](Id id) -> Index& { return offsets[((id - min_id) >> shift) % offsets.size()]; };
    for (const auto& key : keys) {
      ++get_offset(key.first);
    }
    std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
    std::for_each(keys.rbegin(), keys.rend(), [&](const auto& key) { sorted_keys[--get_offset(key.first)] = key; });
    keys.swap(sorted_keys);
  }
  std::vector<Row> sorted;
  sorted.reserve(rows.size());
  for (const auto& [id, index] : keys) {
    sorted.push_back(rows[index]);
  }
  rows = std::move(sorted);
}

}  // namespace gridse::api
