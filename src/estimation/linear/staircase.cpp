#include "estimation/linear/staircase.h"

#include <array>
#include <numeric>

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

// Writes the step's row of R, and returns what the reflection subtracts per unit of a row's entry in the column.
template <typename Row>
Row Staircase::finish_step(const Step& step, const Row& products, MatrixView<double> panel) {
  if (step.norm == 0) return {};
  const Row direction = (products + Row::load(panel[step.pivot_row]) * step.norm) * step.direction_scale;
  Row::load(panel[step.first_row]).store(panel[step.pivot_row]);
  (products * step.inverse_norm).store(panel[step.first_row]);
  return direction;
}

template <typename Row>
void Staircase::triangularize_panel(std::size_t first_column, std::size_t pivot_count) {
  const MatrixView<double> panel{&entries_[get_offset(first_column)], 0, kRowPanelSize};
  Row direction;
  double* values = step_columns_.data();
  for (const Step& step : steps_) {
    Row products;
    for (double *row = panel[step.first_row], *const end = panel[step.end_row]; row != end; row += kRowPanelSize) {
      const Row reflected = Row::load(row) - direction * values[0];
      products = products + reflected * values[1];
      reflected.store(row);
      values += 2;
    }
    direction = finish_step(step, products, panel);
  }

  const std::size_t value_count = values - step_columns_.data();
  values = reserve_entries(step_columns_, value_count + (2 * panel_size_)) + value_count;
  for (std::size_t column = first_column; column < std::min(first_column + kRowPanelSize, column_count_); ++column) {
    Step step{static_cast<Index>(get_rank()), row_ends_[column]};
    if (step.first_row == step.end_row) continue;
    const std::size_t lane = column - first_column;
    const double* const previous_column = &entries_[get_offset(column == 0 ? 0 : column - 1)];
    alignas(Row) std::array<double, kRowPanelSize> direction_entries{};
    direction.store(direction_entries.data());
    const double direction_entry = direction_entries[lane];
    Row products;
    ColumnSummary summary;
    for (std::size_t row = step.first_row; row < step.end_row; ++row) {
      const double previous = previous_column[row * kRowPanelSize];
      const double value = panel[row][lane] - (direction_entry * previous);
      const Row reflected = Row::load(panel[row]) - direction * previous;
      reflected.store(panel[row]);
      products = products + reflected * value;
      summary.add_entry(row, value);
      *values++ = previous;
      *values++ = value;
    }
    if (!(summary.squared_norm <
          (column < pivot_count ? kNegligibleWeight * kNegligibleWeight : kNegligibleSquaredNorm))) {
      step.pivot_row = summary.get_pivot_row();
      const double pivot = panel[step.pivot_row][lane];
      step.norm = std::copysign(std::sqrt(summary.squared_norm), pivot);
      step.direction_scale = 1 / (summary.squared_norm + (pivot * step.norm));
      step.inverse_norm = 1 / std::abs(step.norm);
    }
    direction = finish_step(step, products, panel);
    steps_.push_back(step);
    if (step.norm == 0) continue;
    if (lane % kUnknownsPerVariable != 0) panel[step.first_row][lane - 1] = 0;
    diagonal_columns_.push_back(column);
  }
}

[[gnu::noinline]] void Staircase::triangularize(std::size_t pivot_count) {
  steps_.clear();
  diagonal_columns_.clear();
  run_vectorized([&]<std::size_t kLaneCount>() {
    for (std::size_t first = 0; first <= column_count_; first += kRowPanelSize)
      triangularize_panel<Panel<kLaneCount, kRowPanelSize>>(first, pivot_count);
  });
}

}  // namespace gridse::estimation
