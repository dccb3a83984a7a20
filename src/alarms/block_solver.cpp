#include "alarms/block_solver.h"

#include <Eigen/OrderingMethods>

namespace gridse::alarms {
namespace {

// Returns the block indices in their order of elimination.
std::vector<int> compute_elimination_order(std::span<const MatrixBlock> blocks, int size) {
  std::vector<Eigen::Triplet<char>> entries;
  entries.reserve(blocks.size());
  for (const MatrixBlock& block : blocks) {
    entries.emplace_back(std::max(block.row, block.column), std::min(block.row, block.column));
  }
  Eigen::SparseMatrix<char> pattern(size, size);
  pattern.setFromTriplets(entries.begin(), entries.end());
  Eigen::PermutationMatrix<Eigen::Dynamic> permutation;
  Eigen::AMDOrdering<int>()(pattern.selfadjointView<Eigen::Lower>(), permutation);
  return {permutation.indices().begin(), permutation.indices().end()};
}

// One block column of the permuted matrix, and after its elimination one of L in L D L^T.
struct Column {
  struct Entry {
    int row = 0;
    Eigen::Matrix<double, 2, 2, Eigen::DontAlign> value;
  };

  Eigen::Matrix2d diagonal = Eigen::Matrix2d::Zero();
  // Below the diagonal, ascending by row.
  boost::container::small_vector<Entry, 5> entries;

  // Inserts a zero block if `row` has none. The search starts at `index`, which becomes that of the result.
  auto& get_block(int row, std::size_t& index) {
    while (index < entries.size() && entries[index].row < row) {
      ++index;
    }
    if (index == entries.size() || entries[index].row != row) {
      entries.insert(entries.nth(index), {row, Eigen::Matrix2d::Zero()});
    }
    return entries[index].value;
  }

  // The entry of L inside the diagonal block.
  [[nodiscard]] double get_multiplier() const { return diagonal(1, 0) / diagonal(0, 0); }
};

std::vector<Column> collect_columns(std::span<const MatrixBlock> blocks, std::span<const int> order) {
  std::vector<int> ranks(order.size());
  for (int rank = 0; const int index : order) {
    ranks[index] = rank++;
  }
  std::vector<Column> columns(order.size());
  for (const MatrixBlock& block : blocks) {
    const int row = ranks[block.row];
    const int column = ranks[block.column];
    if (std::size_t index = 0; row == column) {
      columns[row].diagonal += block.value;
    } else if (row > column) {
      columns[column].get_block(row, index) += block.value;
    } else {
      columns[row].get_block(column, index) += block.value.transpose();
    }
  }
  return columns;
}

// Also applies the column to the right sides.
void eliminate_column(int rank, std::span<const int> order, std::span<Column> columns, std::span<ErrorPair> values) {
  auto& [diagonal, entries] = columns[rank];
  const double multiplier = columns[rank].get_multiplier();
  const Eigen::DiagonalMatrix<double, 2> inverse_pivots(1 / diagonal(0, 0),
                                                        1 / (diagonal(1, 1) - (multiplier * diagonal(1, 0))));
  ErrorPair& own = values[order[rank]];
  own.row(1) -= multiplier * own.row(0);
  for (Column::Entry& entry : entries) {
    entry.value.col(1) -= multiplier * entry.value.col(0);
  }
  for (auto entry = entries.begin(); entry != entries.end(); ++entry) {
    const Eigen::Matrix2d scaled = entry->value * inverse_pivots;
    Column& target = columns[entry->row];
    target.diagonal.noalias() -= entry->value * scaled.transpose();
    for (std::size_t index = 0; const Column::Entry& lower : std::ranges::subrange(std::next(entry), entries.end())) {
      target.get_block(lower.row, index).noalias() -= lower.value * scaled.transpose();
    }
    entry->value = scaled;
    add_product(-scaled, own, values[order[entry->row]]);
  }
  own = inverse_pivots * own;
}

}  // namespace

void solve_block_system(std::vector<MatrixBlock> blocks, std::span<ErrorPair> values) {
  const auto size = static_cast<int>(values.size());
  if (size == 0) {
    return;
  }
  const std::vector<int> order = compute_elimination_order(blocks, size);
  std::vector<Column> columns = collect_columns(std::exchange(blocks, {}), order);
  for (int rank = 0; rank < size; ++rank) {
    eliminate_column(rank, order, columns, values);
  }
  for (int rank = size; rank-- > 0;) {
    ErrorPair& own = values[order[rank]];
    for (const Column::Entry& entry : columns[rank].entries) {
      add_product(-entry.value.transpose(), values[order[entry.row]], own);
    }
    own.row(0) -= columns[rank].get_multiplier() * own.row(1);
  }
}

}  // namespace gridse::alarms
