#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "estimation/linear/elimination_tree.h"

namespace gridse::estimation {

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
  }

  // The new matrix's entries are unspecified.
  MatrixView<Scalar> append_matrix(std::size_t row_count, std::size_t column_count) {
    shapes_.push_back({entry_count_, static_cast<Index>(row_count), static_cast<Index>(column_count)});
    entry_count_ += row_count * column_count;
    if (entry_count_ > entries_.size()) entries_.resize(entry_count_ + (entry_count_ / 2) + kMinimumGrowth);
    return (*this)[shapes_.size() - 1];
  }

  // Appends rows [first_row, end_row) of `source` from `first_column` on.
  void append_submatrix(MatrixView<Scalar> source, std::size_t first_row, std::size_t end_row,
                        std::size_t first_column) {
    const MatrixView<Scalar> copy = append_matrix(end_row - first_row, source.column_count - first_column);
    for (std::size_t row = 0; row < copy.row_count; ++row) {
      std::copy_n(source[first_row + row] + first_column, copy.column_count, copy[row]);
    }
  }

  MatrixView<Scalar> operator[](std::size_t index) {
    return {entries_.data() + shapes_[index].offset, shapes_[index].row_count, shapes_[index].column_count};
  }
  MatrixView<const Scalar> operator[](std::size_t index) const {
    return {entries_.data() + shapes_[index].offset, shapes_[index].row_count, shapes_[index].column_count};
  }

 private:
  static constexpr std::size_t kMinimumGrowth = 256;
  struct Shape {
    std::size_t offset;
    Index row_count;
    Index column_count;
  };
  std::vector<Shape> shapes_;
  std::vector<Scalar> entries_;
  std::size_t entry_count_ = 0;
};

// Stacks, in `storage`, the rows that the children of `front` left and the rows of its active blocks. Each row has
// kRightSideCount entries after its unknowns. The storage has zeroed room for two more rows per pivot unknown.
template <std::size_t kRightSideCount, typename Scalar>
MatrixView<Scalar> assemble_front(const EliminationTree& tree, Index front, const MatrixList<Scalar>& remainders,
                                  const MatrixList<Scalar>& blocks, const std::vector<bool>& is_block_active,
                                  std::vector<Scalar>& storage) {
  std::size_t row_limit = 2 * kUnknownsPerBus * tree.pivot_counts[front];
  for (const Index child : tree.children[front]) row_limit += remainders[child].row_count;
  for (const Index block : tree.front_blocks[front]) row_limit += blocks[block].row_count;
  const std::size_t unknown_count = kUnknownsPerBus * tree.front_buses[front].size();
  storage.clear();
  storage.resize(row_limit * (unknown_count + kRightSideCount));
  MatrixView<Scalar> matrix{storage.data(), 0, unknown_count + kRightSideCount};

  const auto scatter_rows = [&](MatrixView<const Scalar> source, std::span<const Index> positions) {
    const Scalar* entry = source.data;
    for (std::size_t row = 0; row < source.row_count; ++row) {
      Scalar* target = matrix[matrix.row_count++];
      for (const Index position : positions) {
        for (std::size_t part = 0; part < kUnknownsPerBus; ++part)
          target[(kUnknownsPerBus * position) + part] = *entry++;
      }
      if constexpr (kRightSideCount == 1) target[unknown_count] = *entry++;
    }
  };
  for (const Index child : tree.children[front]) scatter_rows(remainders[child], tree.positions_in_parent[child]);
  for (const Index block : tree.front_blocks[front]) {
    if (is_block_active[block]) scatter_rows(blocks[block], tree.positions_in_front[block]);
  }
  return matrix;
}

}  // namespace gridse::estimation
