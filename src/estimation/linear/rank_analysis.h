#pragma once

// Exact sparse Gaussian elimination, in the order of the columns. The way up leaves rows on the last columns, the
// border. The way down draws one random null vector; an unknown is determined if and only if its entry is zero, with an
// error probability near 2^-61.

#include <span>
#include <vector>

#include "estimation/linear/prefetch.h"
#include "estimation/linear/residue.h"
#include "grid/types.h"

namespace gridse::estimation {

class RankAnalysis {
 public:
  struct Entry {
    Index column = 0;
    Residue value;
  };

  explicit RankAnalysis(std::size_t column_count = 0) : pivots_(column_count) { entries_.reserve(3 * column_count); }

  // After the last row: frees the entries that no pivot has.
  void compact_entries();

  // Whether the column has a row of its own.
  [[nodiscard]] bool is_determined(std::size_t column) const { return pivots_[column].entry_count == 1; }

  // `row` has its entries in any order, and is destroyed. Entries of one column are summed. Adding rows with one entry
  // first saves work.
  void add_row(std::span<Entry> row);

  // Adds the row whose only entry is at `column`.
  void determine_column(Index column) {
    if (pivots_[column].entry_count == 0) {
      pivots_[column].entry_count = 1;
    } else if (Entry entry{column, {1}}; !is_determined(column)) {
      add_row({&entry, 1});
    }
  }

  // Returns the rows on the last `column_count` columns, dense and row-major.
  [[nodiscard]] std::vector<Residue> get_border_rows(std::size_t column_count) const;

  // `values` has a random number for each column before the last `border_count`, and a null vector's entries for those.
  // Completes that null vector.
  void extend_null_vector(std::span<Residue> values, std::size_t border_count) const;

  void prefetch_data(Prefetch mode) const { prefetch_arrays(mode, pivots_); }

 private:
  struct Pivot {
    Index first_entry = 0;  // unless it has only one
    Index entry_count = 0;
  };

  // It is empty for a determined column.
  [[nodiscard]] std::span<const Entry> get_pivot_row(std::size_t column) const {
    return {entries_.data() + pivots_[column].first_entry, is_determined(column) ? 0 : pivots_[column].entry_count};
  }
  // Leaving out the entries of an unknown that has a row of its own keeps the null space.
  [[nodiscard]] bool is_redundant(const Entry& entry) const {
    return entry.value.is_zero() || is_determined(entry.column);
  }
  // Sorts `row`, sums the entries of each column, and returns those that are not redundant.
  [[nodiscard]] std::span<Entry> normalize_row(std::span<Entry> row) const;
  // Returns the end of `result`, which has room for both rows.
  Entry* eliminate_first_entry(std::span<const Entry> row, std::span<const Entry> pivot, Entry* result) const;

  std::vector<Pivot> pivots_;  // by the first column of the row
  std::vector<Entry> entries_;
};

}  // namespace gridse::estimation
