#pragma once

#include <algorithm>
#include <boost/align/aligned_allocator.hpp>
#include <boost/core/noinit_adaptor.hpp>
#include <span>
#include <vector>

#include "estimation/linear/elimination_tree.h"

namespace gridse::estimation {

template <typename Value>
using UninitializedVector = std::vector<Value, boost::noinit_adaptor<std::allocator<Value>>>;
// The same, aligned to cache lines.
template <typename Scalar>
using Buffer = std::vector<Scalar, boost::noinit_adaptor<boost::alignment::aligned_allocator<Scalar, 64>>>;

template <typename Value>
[[gnu::noinline]] void grow_buffer(Buffer<Value>& buffer, std::size_t count) {
  buffer.resize(2 * count);
}

template <typename Value>
Value* reserve_entries(Buffer<Value>& buffer, std::size_t count) {
  if (buffer.size() < count) [[unlikely]]
    grow_buffer(buffer, count);
  return buffer.data();
}

// A dense row-major matrix that does not own its entries.
template <typename Scalar>
struct MatrixView {
  Scalar* data = nullptr;
  std::size_t row_count = 0;
  std::size_t column_count = 0;

  Scalar* operator[](std::size_t row) const { return data + (row * column_count); }
  [[nodiscard]] std::span<Scalar> get_entries() const { return {data, row_count * column_count}; }
};

// Many small matrices in one allocation. Appending invalidates views.
template <typename Scalar>
class MatrixList {
 public:
  void clear() {
    shapes_.clear();
    entry_count_ = 0;
    largest_row_count_ = 0;
  }

  [[nodiscard]] std::size_t get_largest_row_count() const { return largest_row_count_; }

  void prefetch_data(Prefetch mode) const { prefetch_arrays(mode, shapes_, std::span(entries_).first(entry_count_)); }

  void reserve(std::size_t matrix_count, std::size_t entry_count) {
    shapes_.reserve(matrix_count);
    if (entry_count > entries_.size()) entries_.resize(entry_count);
  }

  // The new matrix's entries are unspecified.
  MatrixView<Scalar> append_matrix(std::size_t row_count, std::size_t column_count) {
    shapes_.push_back(
        {static_cast<Index>(entry_count_), static_cast<Index>(row_count), static_cast<Index>(column_count)});
    largest_row_count_ = std::max(largest_row_count_, row_count);
    return append_entries(row_count, column_count);
  }

  // Extends the last matrix, and returns the new rows. Their entries are unspecified.
  MatrixView<Scalar> append_rows(std::size_t row_count) {
    shapes_.back().row_count += row_count;
    largest_row_count_ = std::max<std::size_t>(largest_row_count_, shapes_.back().row_count);
    return append_entries(row_count, shapes_.back().column_count);
  }

  MatrixView<Scalar> operator[](std::size_t index) {
    return {entries_.data() + shapes_[index].offset, shapes_[index].row_count, shapes_[index].column_count};
  }
  MatrixView<const Scalar> operator[](std::size_t index) const {
    return {entries_.data() + shapes_[index].offset, shapes_[index].row_count, shapes_[index].column_count};
  }

 private:
  MatrixView<Scalar> append_entries(std::size_t row_count, std::size_t column_count) {
    entry_count_ += row_count * column_count;
    if (entry_count_ > entries_.size()) entries_.resize(entry_count_ + (entry_count_ / 2) + kMinimumGrowth);
    return {entries_.data() + entry_count_ - (row_count * column_count), row_count, column_count};
  }

  static constexpr std::size_t kMinimumGrowth = 256;
  struct Shape {
    Index offset;
    Index row_count;
    Index column_count;
  };
  std::vector<Shape> shapes_;
  UninitializedVector<Scalar> entries_;
  std::size_t entry_count_ = 0;
  std::size_t largest_row_count_ = 0;
};

}  // namespace gridse::estimation
