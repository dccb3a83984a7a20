#pragma once

#include "estimation/linear/panel.h"
#include "estimation/linear/scratch.h"

namespace gridse::estimation {

// A matrix with one further column, in scratch memory. Its rows are padded to whole panels, and start as 0.
class AugmentedMatrix {
 public:
  static constexpr std::size_t kPanelSize = 8;

  AugmentedMatrix() = default;
  // `column_count` excludes the further one.
  AugmentedMatrix(std::size_t row_count, std::size_t column_count)
      : column_count_(column_count), stride_(round_up(column_count + 1, kPanelSize)), entries_(row_count * stride_) {}

  double* operator[](std::size_t row) { return entries_.data() + (row * stride_); }
  const double* operator[](std::size_t row) const { return entries_.data() + (row * stride_); }
  [[nodiscard]] double get_last_entry(std::size_t row) const { return (*this)[row][column_count_]; }
  [[nodiscard]] std::size_t get_stride() const { return stride_; }

  // Both are rows of a matrix with this stride.
  template <std::size_t kLaneCount>
  void subtract_row(const double* source, double factor, double* target) const {
    using Row = Panel<kLaneCount, kPanelSize>;
    for (std::size_t first = 0; first < stride_; first += kPanelSize)
      (Row::load(target + first) - Row::load(source + first) * factor).store(target + first);
  }

 private:
  std::size_t column_count_ = 0;
  std::size_t stride_ = 0;
  ScratchVector<double> entries_;
};

}  // namespace gridse::estimation
