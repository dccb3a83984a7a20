#include "estimation/linear/rank_analysis.h"

#include <algorithm>
#include <utility>

#include "estimation/linear/matrix_list.h"

namespace gridse::estimation {

RankAnalysis::Entry* RankAnalysis::eliminate_first_entry(std::span<const Entry> row, std::span<const Entry> pivot,
                                                         Entry* result) const {
  Entry* target = result;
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
  return target;
}

std::span<RankAnalysis::Entry> RankAnalysis::normalize_row(std::span<Entry> row) const {
  constexpr std::size_t kShortRowSize = 16;
  if (row.size() > kShortRowSize) std::ranges::sort(row, {}, &Entry::column);
  // An insertion sort. The elimination terminates only if no column occurs twice.
  auto end = row.begin();
  bool has_sums = false;
  for (const Entry entry : row) {
    if (is_redundant(entry)) continue;
    auto position = end;
    while (position != row.begin() && position[-1].column > entry.column) --position;
    if (position != row.begin() && position[-1].column == entry.column) {
      position[-1].value = position[-1].value + entry.value;
      has_sums = true;
      continue;
    }
    for (Entry next = entry; position <= end; ++position) std::swap(*position, next);
    ++end;
  }
  if (has_sums) end = std::remove_if(row.begin(), end, [](const Entry& entry) { return entry.value.is_zero(); });
  return {row.begin(), end};
}

void RankAnalysis::add_row(std::span<Entry> row) {
  thread_local Buffer<Entry> storage;
  Entry* next = reserve_entries(storage, 2 * (pivots_.size() + 1));
  Entry* spare = next + pivots_.size() + 1;
  for (std::span<const Entry> current = normalize_row(row); !current.empty(); std::swap(next, spare)) {
    Pivot& pivot = pivots_[current.front().column];
    Entry* const next_end =
        pivot.entry_count == 0 ? next : eliminate_first_entry(current, get_pivot_row(current.front().column), next);
    if (pivot.entry_count == 0 || current.size() < pivot.entry_count) {
      pivot = {static_cast<Index>(entries_.size()), static_cast<Index>(current.size())};
      for (const Entry& entry : current.first(current.size() == 1 ? 0 : current.size())) entries_.push_back(entry);
    }
    current = {next, next_end};
  }
}

void RankAnalysis::compact_entries() {
  std::size_t entry_count = 0;
  for (const Pivot& pivot : pivots_) entry_count += pivot.entry_count > 1 ? pivot.entry_count : 0;
  std::vector<Entry> entries;
  entries.reserve(entry_count);
  for (Pivot& pivot : pivots_) {
    const Index first_entry = std::exchange(pivot.first_entry, entries.size());
    if (pivot.entry_count > 1) std::copy_n(&entries_[first_entry], pivot.entry_count, std::back_inserter(entries));
  }
  entries_ = std::move(entries);
}

std::vector<Residue> RankAnalysis::get_border_rows(std::size_t column_count) const {
  const std::size_t first_column = pivots_.size() - column_count;
  std::vector<Residue> rows;
  rows.reserve(column_count * std::ranges::count_if(std::span(pivots_).last(column_count),
                                                    [](const Pivot& pivot) { return pivot.entry_count > 0; }));
  for (std::size_t column = first_column; column < pivots_.size(); ++column) {
    const std::size_t offset = rows.size();
    if (pivots_[column].entry_count > 0) rows.resize(offset + column_count);
    if (is_determined(column)) rows[offset + column - first_column] = {1};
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
