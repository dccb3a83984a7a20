#pragma once

// Small dense matrices, row-major, whose rows are panels. The order of all operations is independent of the number of
// lanes.

#include <bit>

#include "estimation/linear/lanes.h"

namespace gridse::estimation {

// Returns the distance between two rows of `column_count` doubles.
constexpr std::size_t get_row_stride(std::size_t column_count) { return column_count > 8 ? 16 : column_count; }

inline Vector2 load_vector(const double* entries) { return Panel<2, 2>::load(entries).lanes; }
inline void store_vector(Vector2 vector, double* entries) { Panel<2, 2>{vector}.store(entries); }
inline void add_vector(Vector2 vector, double* entries) { store_vector(load_vector(entries) + vector, entries); }

// Returns the 2 by 2 block whose first entry is `entries`.
inline Matrix2 load_block(const double* entries, std::size_t stride) {
  return Matrix2::create_from_columns(load_vector(entries), load_vector(entries + stride)).transpose();
}

inline void store_block(const Matrix2& block, double* entries, std::size_t stride) {
  store_vector(block.get_row(0), entries);
  store_vector(block.get_row(1), entries + stride);
}

inline void add_block(const Matrix2& block, double* entries, std::size_t stride) {
  add_vector(block.get_row(0), entries);
  add_vector(block.get_row(1), entries + stride);
}

// The left operand of a product, in any layout.
struct StridedMatrix {
  const double* entries;
  std::size_t row_stride;
  std::size_t column_stride = 1;

  double operator()(std::size_t row, std::size_t column) const {
    return entries[(row * row_stride) + (column * column_stride)];
  }
  [[nodiscard]] StridedMatrix transpose() const { return {entries, column_stride, row_stride}; }
};

// Operations on matrices with kSize columns, a multiple of 4.
template <std::size_t kLaneCount, std::size_t kSize>
struct BlockKernel {
  using Row = Panel<std::min(kLaneCount, kSize), kSize>;
  static constexpr std::size_t kStride = get_row_stride(kSize);

  // Returns `vector` times the first `inner_count` rows of `right`.
  static Row multiply_vector(const double* vector, const double* right, std::size_t inner_count = kSize,
                             std::size_t right_stride = kStride) {
    Row even = Row::load(right) * vector[0];
    Row odd = Row::load(right + right_stride) * vector[1];
    for (std::size_t inner = 2; inner < inner_count; inner += 2) {
      even = even + Row::load(right + (inner * right_stride)) * vector[inner];
      odd = odd + Row::load(right + ((inner + 1) * right_stride)) * vector[inner + 1];
    }
    return even + odd;
  }

  // Calls finish(index, row) for each row of the product. `row_count` is a multiple of 4.
  template <typename Finish>
  static void multiply_matrices(StridedMatrix left, const double* right, const Finish& finish,
                                std::size_t row_count = kSize, std::size_t inner_count = kSize,
                                std::size_t right_stride = kStride) {
#pragma GCC unroll 1
    for (std::size_t first = 0; first < row_count; first += 4) {
      Row row = Row::load(right);
      Row sum0 = row * left(first, 0);
      Row sum1 = row * left(first + 1, 0);
      Row sum2 = row * left(first + 2, 0);
      Row sum3 = row * left(first + 3, 0);
      for (std::size_t inner = 1; inner < inner_count; ++inner) {
        row = Row::load(right + (inner * right_stride));
        sum0 = sum0 + row * left(first, inner);
        sum1 = sum1 + row * left(first + 1, inner);
        sum2 = sum2 + row * left(first + 2, inner);
        sum3 = sum3 + row * left(first + 3, inner);
      }
      finish(first, sum0);
      finish(first + 1, sum1);
      finish(first + 2, sum2);
      finish(first + 3, sum3);
    }
  }

  // Writes the product of the square `matrix` and the column `vector`.
  static void multiply_column(const double* matrix, const double* vector, double* product) {
    using Quad = Panel<std::min<std::size_t>(kLaneCount, 4), 4>;
    // Returns the sums of the row's even and of its odd products.
    const auto sum_halves = [&](std::size_t row) {
      const double* const entries = matrix + (row * kStride);
      Quad sums = Quad::load(entries) * Quad::load(vector);
      for (std::size_t first = 4; first < kSize; first += 4)
        sums = sums + Quad::load(entries + first) * Quad::load(vector + first);
      const auto halves = std::bit_cast<std::array<Vector2, 2>>(sums);
      return halves[0] + halves[1];
    };
    // The caller loads four entries at once, which would wait for narrower stores.
    for (std::size_t row = 0; row < kSize; row += 4) {
      const auto even = Matrix2::create_from_columns(sum_halves(row), sum_halves(row + 2)).entries;
      const auto odd = Matrix2::create_from_columns(sum_halves(row + 1), sum_halves(row + 3)).entries;
      Panel<4, 4>{__builtin_shufflevector(even, odd, 0, 4, 2, 6) + __builtin_shufflevector(even, odd, 1, 5, 3, 7)}
          .store(product + row);
    }
  }

  static Row load_unit_row(std::size_t column) { return Row::load(&kUnitWindow[kSize - column]); }

  // Gauss-Jordan elimination in place, with the diagonal 2 by 2 blocks as pivots.
  static void invert_matrix(double* matrix) {
    for (std::size_t pivot = 0; pivot < kSize; pivot += 2) {
      double* const rows = matrix + (pivot * kStride);
      const Row mask = Row::load(&kMaskWindow[kSize - pivot]);
      const double first = rows[pivot];
      const double upper = rows[pivot + 1];
      const double lower = rows[kStride + pivot];
      const double second = rows[kStride + pivot + 1];
      const double scale = 1 / ((first * second) - (upper * lower));
      const Row top = (Row::load(rows) * mask) + load_unit_row(pivot);
      const Row bottom = (Row::load(rows + kStride) * mask) + load_unit_row(pivot + 1);
      const Row new_top = (top * second - bottom * upper) * scale;
      const Row new_bottom = (bottom * first - top * lower) * scale;
      new_top.store(rows);
      new_bottom.store(rows + kStride);
      for (std::size_t offset = 2; offset < kSize; ++offset) {
        double* const row = rows + (offset * kStride) - (pivot + offset < kSize ? 0 : kSize * kStride);
        ((Row::load(row) * mask) - (new_top * row[pivot] + new_bottom * row[pivot + 1])).store(row);
      }
    }
  }

 private:
  // A row of this window has a 1 in any one column.
  static constexpr auto kUnitWindow = [] {
    std::array<double, 2 * kSize> entries{};
    entries[kSize] = 1;
    return entries;
  }();
  // A row of this one has a 0 in any two adjacent columns, and 1 in the others.
  static constexpr auto kMaskWindow = [] {
    std::array<double, 2 * kSize> entries{};
    entries.fill(1);
    entries[kSize] = entries[kSize + 1] = 0;
    return entries;
  }();
};

}  // namespace gridse::estimation
