#include "estimation/linear/rank_analysis.h"

#include <algorithm>
#include <utility>

namespace gridse::estimation {

void RankAnalysis::eliminate_first_entry(std::span<const Entry> row, std::span<const Entry> pivot,
                                         std::vector<Entry>& result) const {
  result.resize(row.size() + pivot.size());
  auto target = result.begin();
  const auto append_entry = [&](const Entry& entry) {
    *target = entry;
    target += is_redundant(entry) ? 0 : 1;
  };
  const Residue row_scale = pivot[0].value;
  const Residue pivot_scale = -row[0].value;
  auto left = row.begin() + 1;
  for (const auto [column, value] : pivot.subspan(1)) {
    for (; left != row.end() && left->column < column; ++left) append_entry({left->column, left->value * row_scale});
    const Residue own = left != row.end() && left->column == column ? left++->value : Residue{};
    append_entry({column, Residue::add_products(own, row_scale, value, pivot_scale)});
  }
  for (; left != row.end(); ++left) append_entry({left->column, left->value * row_scale});
  result.erase(target, result.end());
}

void RankAnalysis::add_row(std::vector<Entry>& row) {
  thread_local std::vector<Entry> remainder;
  std::ranges::sort(row, {}, &Entry::column);
  // The elimination terminates only if each step removes the first column.
  for (std::size_t index = 1; index < row.size(); ++index) {
    if (row[index].column == row[index - 1].column)
      row[index].value = row[index].value + std::exchange(row[index - 1].value, {});
  }
  std::erase_if(row, [&](const Entry& entry) { return is_redundant(entry); });
  for (auto *current = &row, *next = &remainder; !current->empty(); std::swap(current, next)) {
    const auto pivot = get_pivot_row(current->front().column);
    next->clear();
    if (!pivot.empty()) eliminate_first_entry(*current, pivot, *next);
    if (pivot.empty() || current->size() < pivot.size()) {
      pivots_[current->front().column] = {static_cast<Index>(entries_.size()), static_cast<Index>(current->size())};
      entries_.insert(entries_.end(), current->begin(), current->end());
    }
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
  const std::size_t interior_count = values.size() - border_count;
  const auto is_free = [](const Pivot& pivot) { return pivot.entry_count == 0; };
  if (std::ranges::all_of(values.last(border_count), &Residue::is_zero) &&
      std::ranges::none_of(std::span(pivots_).first(interior_count), is_free)) {
    std::ranges::fill(values, Residue{});
    return;
  }
  // One inversion serves all pivots. Until its turn, a column holds the product of the pivots before it.
  Residue product{1};
  for (std::size_t column = 0; column < interior_count; ++column) {
    if (pivots_[column].entry_count > 1)
      values[column] = std::exchange(product, product * get_pivot_row(column)[0].value);
    if (pivots_[column].entry_count == 1) values[column] = {};
  }
  Residue inverse = product.compute_inverse();
  for (std::size_t column = interior_count; column-- > 0;) {
    const auto row = get_pivot_row(column);
    if (row.size() < 2) continue;
    Residue sum;
    for (const Entry& entry : row.subspan(1)) sum = sum - entry.value * values[entry.column];
    values[column] = sum * values[column] * std::exchange(inverse, inverse * row[0].value);
  }
}

}  // namespace gridse::estimation
