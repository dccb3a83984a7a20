#pragma once

#include <algorithm>
#include <array>
#include <numeric>
#include <vector>

#include "grid/types.h"

namespace gridse::api {

// A stable radix sort by `Row::id`, least significant digit first.
template <typename Row>
void sort_by_id(std::vector<Row>& rows) {
  if (std::ranges::is_sorted(rows, {}, &Row::id)) {
    return;
  }
  constexpr int kDigitBits = 11;
  const auto [min_row, max_row] = std::ranges::minmax_element(rows, {}, &Row::id);
  const std::int64_t min_id = min_row->id;
  const std::int64_t id_range = max_row->id - min_id;
  std::vector<Row> sorted = rows;
  for (int shift = 0; (id_range >> shift) > 0; shift += kDigitBits) {
    std::array<Index, 1 << kDigitBits> offsets{};
    const auto get_offset = [&](Id id) -> Index& { return offsets[((id - min_id) >> shift) % offsets.size()]; };
    for (const Row& row : rows) {
      ++get_offset(row.id);
    }
    std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
    std::for_each(rows.rbegin(), rows.rend(), [&](const Row& row) { sorted[--get_offset(row.id)] = row; });
    rows.swap(sorted);
  }
}

}  // namespace gridse::api
