#include "estimation/linear/staircase.h"

#include <numeric>
#include <utility>

#include "estimation/linear/householder.h"

namespace gridse::estimation {

void Staircase::arrange_rows(std::span<Index> rows, std::size_t column_count) {
  column_count_ = column_count;
  row_ends_.assign(column_count + 2, 0);
  for (const Index first_column : rows) ++row_ends_[first_column + 1];
  std::partial_sum(row_ends_.begin(), row_ends_.end(), row_ends_.begin());
  for (Index& row : rows) row = row_ends_[row]++;
  // An odd number of rows spreads a row's panels over the cache sets. A reader may load a spare row.
  panel_size_ = ((rows.size() + 1) | 1U) * kRowPanelSize;
  reserve_entries(entries_, get_offset(column_count) + panel_size_);
  for (std::size_t first = 0; first <= column_count; first += kRowPanelSize) {
    std::fill_n(&entries_[get_offset(first)], row_ends_[std::min(first + kRowPanelSize, column_count)] * kRowPanelSize,
                0.0);
  }
}

// Works on the first Row::kEntryCount columns of `panel`.
template <typename Row>
void Staircase::apply_group(const ReflectionGroup& group, double* panel) const {
  double* const first = panel + (group.first_row * kRowPanelSize);
  const double* const end = panel + (group.end_row * kRowPanelSize);
  for (double* row = first; const Index pivot_row : group.pivot_rows) {
    const Row pivot = Row::load(panel + (pivot_row * kRowPanelSize));
    Row::load(row).store(panel + (pivot_row * kRowPanelSize));
    pivot.store(std::exchange(row, row + kRowPanelSize));
  }
  // The compiler would keep an array in memory.
  Row sum0;
  Row sum1;
  Row sum2;
  Row sum3;
  const double* const vectors = &vectors_[group.vector_offset];
  for (const double *row = first, *values = vectors; row != end; row += kRowPanelSize, values += kGroupSize) {
    const Row entries = Row::load(row);
    sum0 = sum0 + entries * values[0];
    sum1 = sum1 + entries * values[1];
    sum2 = sum2 + entries * values[2];
    sum3 = sum3 + entries * values[3];
  }
  const auto& products = group.vector_products;
  sum0 = sum0 * group.scales[0];
  sum1 = (sum1 - sum0 * products[1][0]) * group.scales[1];
  sum2 = (sum2 - sum0 * products[2][0] - sum1 * products[2][1]) * group.scales[2];
  sum3 = (sum3 - sum0 * products[3][0] - sum1 * products[3][1] - sum2 * products[3][2]) * group.scales[3];
  const double* values = vectors;
  for (double* row = first; row != end; row += kRowPanelSize, values += kGroupSize)
    (Row::load(row) - sum0 * values[0] - sum1 * values[1] - sum2 * values[2] - sum3 * values[3]).store(row);
}

// One pass over the rows of the column's own panel subtracts `direction` times their entries in the previous column,
// and finds the next direction.
template <typename Row>
void Staircase::reflect_column(std::size_t column, double smallest_squared_norm, ReflectionGroup& group,
                               Row& direction) {
  const std::size_t first_row = get_rank();
  const std::size_t end_row = row_ends_[column];
  const std::size_t lane = column % kRowPanelSize;
  const MatrixView<double> panel{&entries_[get_offset(column - lane)], end_row, kRowPanelSize};
  double* const vectors = &vectors_[group.vector_offset] + ((first_row - group.first_row) * kGroupSize);
  alignas(Row) std::array<double, kRowPanelSize> direction_entries{};
  direction.store(direction_entries.data());
  const double direction_entry = direction_entries[lane];
  const std::size_t previous_lane = lane == 0 ? 0 : lane - 1;
  Row products;
  ColumnSummary summary{lane};
  double* value = vectors + (lane % kGroupSize);
  for (std::size_t row = first_row; row < end_row; ++row, value += kGroupSize) {
    const double previous = panel[row][previous_lane];
    const double own = panel[row][lane] - (direction_entry * previous);
    const Row reflected = Row::load(panel[row]) - direction * previous;
    reflected.store(panel[row]);
    products = products + reflected * own;
    summary.add_entry(row, own);
    *value = own;
  }
  direction = {};
  if (summary.squared_norm < smallest_squared_norm) return;

  const std::size_t pivot_row = summary.get_pivot_row();
  const double pivot = panel[pivot_row][lane];
  const double norm = std::copysign(std::sqrt(summary.squared_norm), pivot);
  const double scale = group.scales[lane % kGroupSize] = 1 / (summary.squared_norm + (pivot * norm));
  direction = (products + Row::load(panel[pivot_row]) * norm) * scale;
  Row::load(panel[first_row]).store(panel[pivot_row]);
  (products * (-1 / norm)).store(panel[first_row]);
  if (lane % kUnknownsPerVariable != 0) panel[first_row][lane - 1] = 0;
  for (std::size_t index = 0; index < kGroupSize; ++index)
    std::swap(vectors[index], vectors[((pivot_row - first_row) * kGroupSize) + index]);
  vectors[lane % kGroupSize] = pivot + norm;
  group.pivot_rows.push_back(pivot_row);
  diagonal_columns_.push_back(column);
}

template <typename Vector>
void Staircase::compute_vector_products(ReflectionGroup& group) const {
  Vector sum1;
  Vector sum2;
  Vector sum3;
  const double* values = &vectors_[group.vector_offset];
  for (Index row = group.first_row; row < group.end_row; ++row, values += kGroupSize) {
    sum1 = sum1 + Vector::load(values) * values[1];
    sum2 = sum2 + Vector::load(values) * values[2];
    sum3 = sum3 + Vector::load(values) * values[3];
  }
  sum1.store(group.vector_products[1].data());
  sum2.store(group.vector_products[2].data());
  sum3.store(group.vector_products[3].data());
}

template <std::size_t kLaneCount>
void Staircase::triangularize_panel(std::size_t first_column, std::size_t pivot_count) {
  std::size_t vector_end = 0;
  for (const ReflectionGroup& group : groups_) {
    // Two registers per sum fit every CPU.
    for (std::size_t lane = 0; lane < kRowPanelSize && first_column + lane <= column_count_; lane += 2 * kLaneCount)
      apply_group<Panel<kLaneCount, 2 * kLaneCount>>(group, &entries_[get_offset(first_column + lane)]);
    vector_end = group.vector_offset + ((group.end_row - group.first_row) * kGroupSize);
  }
  Panel<kLaneCount, kRowPanelSize> direction;
  const std::size_t end_column = std::min(first_column + kRowPanelSize, column_count_);
  for (std::size_t first = first_column; first < end_column; first += kGroupSize) {
    const std::size_t end = std::min(first + kGroupSize, end_column);
    const std::size_t entry_count = (row_ends_[end - 1] - get_rank()) * kGroupSize;
    if (entry_count == 0) continue;
    ReflectionGroup& group = groups_.emplace_back(get_rank(), row_ends_[end - 1], vector_end);
    vector_end += entry_count;
    std::fill_n(reserve_entries(vectors_, vector_end) + group.vector_offset, entry_count, 0.0);
    for (std::size_t column = first; column < end; ++column) {
      reflect_column(column, column < pivot_count ? kNegligibleWeight * kNegligibleWeight : kNegligibleSquaredNorm,
                     group, direction);
    }
    if (first_column + kRowPanelSize <= column_count_)
      compute_vector_products<Panel<std::min(kLaneCount, kGroupSize), kGroupSize>>(group);
  }
}

[[gnu::noinline]] void Staircase::triangularize(std::size_t pivot_count) {
  groups_.clear();
  diagonal_columns_.clear();
  run_vectorized([&]<std::size_t kLaneCount>() {
    for (std::size_t first = 0; first <= column_count_; first += kRowPanelSize)
      triangularize_panel<kLaneCount>(first, pivot_count);
  });
}

}  // namespace gridse::estimation
