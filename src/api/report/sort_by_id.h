#pragma once

#include <boost/sort/spreadsort/integer_sort.hpp>
#include <limits>
#include <vector>

#include "grid/types.h"

namespace gridse::api {

// A stable sort by `Row::id`. It radix-sorts keys of (ID, index), so that each row moves once.
template <typename Row>
void sort_by_id(std::vector<Row>& rows) {
  std::vector<std::int64_t> keys(rows.size());
  for (Index index = 0; index < rows.size(); ++index) {
    keys[index] = (std::int64_t{rows[index].id} << std::numeric_limits<Id>::digits) + index;
  }
  boost::sort::spreadsort::integer_sort(keys);
  std::vector<Row> sorted;
  sorted.reserve(rows.size());
  for (const std::int64_t key : keys) {
    sorted.push_back(rows[key & std::numeric_limits<Id>::max()]);
  }
  rows = std::move(sorted);
}

}  // namespace gridse::api
