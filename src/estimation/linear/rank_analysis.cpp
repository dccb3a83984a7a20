#include "estimation/linear/rank_analysis.h"

#include <algorithm>

namespace gridse::estimation {

void RankAnalysis::eliminate_first_entry(std::span<const Entry> row, std::span<const Entry> pivot,
                                         std::vector<Entry>& result) const {
  auto left = row.begin() + 1;
  auto right = pivot.begin() + 1;
  while (left != row.end() || right != pivot.end()) {
    Entry entry{right == pivot.end() || (left != row.end() && left->column < right->column) ? left->column
                                                                                            : right->column};
    if (left != row.end() && left->column == entry.column) entry.value = left++->value * pivot[0].value;
    if (right != pivot.end() && right->column == entry.column)
      entry.value = entry.value - right++->value * row[0].value;
    if (!is_redundant(entry)) result.push_back(entry);
  }
}

void RankAnalysis::add_row(std::vector<Entry>& row) {
  thread_local std::vector<Entry> remainder;
  std::erase_if(row, [&](const Entry& entry) { return is_redundant(entry); });
  std::ranges::sort(row, {}, &Entry::column);
  while (!row.empty()) {
    const auto pivot = get_pivot_row(row[0].column);
    remainder.clear();
    if (!pivot.empty()) eliminate_first_entry(row, pivot, remainder);
    if (pivot.empty() || row.size() < pivot.size()) {
      pivots_[row[0].column] = {static_cast<Index>(entries_.size()), static_cast<Index>(row.size())};
      entries_.insert(entries_.end(), row.begin(), row.end());
    }
    row.swap(remainder);
  }
}

std::vector<Residue> RankAnalysis::get_border_rows(std::size_t column_count) const {
  const std::size_t first_column = pivots_.size() - column_count;
  std::vector<Residue> rows;
  for (std::size_t column = first_column; column < pivots_.size(); ++column) {
    const std::size_t offset = rows.size();
    if (pivots_[column].entry_count > 0) rows.resize(offset + column_count);
    for (const Entry& entry : get_pivot_row(column)) rows[offset + entry.column - first_column] = entry.value;
  }
  return rows;
}

void RankAnalysis::extend_null_vector(std::span<Residue> values, std::size_t border_count) const {
  for (std::size_t column = values.size() - border_count; column-- > 0;) {
    const auto row = get_pivot_row(column);
    if (row.empty()) continue;
    Residue sum;
    for (const Entry& entry : row.subspan(1)) sum = sum - entry.value * values[entry.column];
    values[column] = sum.is_zero() ? sum : sum * row[0].value.compute_inverse();
  }
}

}  // namespace gridse::estimation
