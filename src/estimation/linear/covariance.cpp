#include "estimation/linear/covariance.h"

#include <cmath>
#include <numeric>
#include <ranges>

#include "estimation/linear/panel.h"
#include "estimation/linear/staircase.h"

namespace gridse::estimation {
namespace {

// A window of kRowPanelSize entries holds a 1 at any position, or none.
constexpr auto kUnitWindow = [] {
  std::array<double, (2 * kRowPanelSize) + 1> entries{};
  entries[kRowPanelSize] = 1;
  return entries;
}();

// One row of a root, and where its reduction goes.
struct SelectedRow {
  const double* source = nullptr;
  std::size_t width = 0;  // of the source's entries that can be nonzero
  double* target = nullptr;
};

struct Workspace {
  Buffer<double> roots;
  std::vector<SelectedRow> selected_rows;
  Buffer<double> row_copies;
  Staircase staircase;
  std::vector<Index> indices;
};

[[gnu::noinline]] Workspace& get_workspace() {
  thread_local Workspace workspace;
  return workspace;
}

std::vector<SelectedRow>& clear_selected_rows() {
  std::vector<SelectedRow>& rows = get_workspace().selected_rows;
  rows.clear();
  return rows;
}

// Returns the indices of `positions` in descending order of their values.
[[gnu::noinline]] std::vector<Index> order_from_last(std::span<const Index> positions) {
  std::vector<Index> order(positions.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, std::greater(), [&](Index index) { return positions[index]; });
  return order;
}

// Both reductions write a lower triangular root with the covariance of `rows` to their zeroed targets. The widths of
// `rows` must not decrease.

// Householder QR of the transpose, which is a staircase.
[[gnu::noinline]] void reduce_many_rows(std::span<const SelectedRow> rows) {
  Staircase& matrix = get_workspace().staircase;
  std::vector<Index>& first_columns = get_workspace().indices;
  first_columns.clear();
  for (Index column = 0; column < rows.size(); ++column) first_columns.resize(rows[column].width, column);
  matrix.arrange_rows(first_columns, rows.size());
  for (std::size_t column = 0; column < rows.size(); column += kUnknownsPerVariable) {
    double* const target = matrix.get_row(0) + matrix.get_offset(column);
    const SelectedRow real = rows[column];
    const SelectedRow imaginary = rows[column + 1];
    for (std::size_t error = 0; error < real.width; ++error)
      Panel<2, 2>{{real.source[error], imaginary.source[error]}}.store(target + (error * kRowPanelSize));
  }
  matrix.triangularize(0);
  for (std::size_t width = 0, column = 0; column < rows.size(); column += kUnknownsPerVariable) {
    while (width < matrix.get_rank() && matrix.get_diagonal_column(width) <= column + 1) ++width;
    const double* source = matrix.get_row(0) + matrix.get_offset(column);
    for (std::size_t error = 0; error < width; ++error, source += kRowPanelSize) {
      rows[column].target[error] = source[0];
      rows[column + 1].target[error] = source[1];
    }
  }
}

// Modified Gram-Schmidt, which is faster for few rows. It reads the sources in whole panels.
template <std::size_t kLaneCount>
void reduce_few_rows(std::span<const SelectedRow> rows) {
  using Row = Panel<kLaneCount, kRootPanelSize>;
  const std::size_t length = round_up(rows.back().width, kRootPanelSize);
  const MatrixView<double> root{reserve_entries(get_workspace().row_copies, rows.size() * length), rows.size(), length};
  for (std::size_t row = 0; row < rows.size(); ++row) {
    for (std::size_t first = 0; first < length; first += kRootPanelSize)
      Row::load(rows[row].source + first).store(root[row] + first);
  }
  for (std::size_t pivot = 0; pivot < rows.size(); ++pivot) {
    const std::size_t width = rows[pivot].width;
    const double variance = multiply_vectors<Row>(root[pivot], root[pivot], width);
    if (variance < std::numeric_limits<double>::min()) continue;
    const double sigma = rows[pivot].target[pivot] = std::sqrt(variance);
    for (std::size_t row = pivot + 1; row < rows.size(); ++row) {
      const double share = multiply_vectors<Row>(root[pivot], root[row], width) / variance;
      rows[row].target[pivot] = share * sigma;
      for (std::size_t first = 0; first < width; first += kRootPanelSize) {
        (Row::load(root[row] + first) - Row::load(root[pivot] + first) * share).store(root[row] + first);
      }
    }
  }
}

// The root of one front. If kIsNarrow, its rows have the smallest length, which unrolls the loops over panels.
template <std::size_t kLaneCount, bool kIsNarrow>
class FrontRoot {
 public:
  FrontRoot(const EliminationTree& tree, const Front& front, std::span<double> roots, std::span<Matrix2> covariances)
      : front_(&front),
        members_(tree.get_members(front)),
        length_(kIsNarrow ? kRootPanelSize : front.root_length),
        roots_(roots.data()),
        covariances_(covariances.data()) {}

  // Requires the rows of the parent's root.
  void compute_rows(const Elimination& elimination, std::span<const double> border_root) const {
    const EliminationTree& tree = elimination.get_tree();
    if (front_ != &tree.fronts.back()) {
      if (!front_->shares_parent_root) reduce_parent_root(tree);
    } else {
      copy_border(border_root);
    }
    substitute_pivots(elimination);
  }

  void copy_border(std::span<const double> border_root) const {
    const std::size_t size = kUnknownsPerVariable * members_.size();
    std::vector<SelectedRow>& rows = clear_selected_rows();
    for (std::size_t unknown = size; unknown-- > 0;) {
      double* const row = roots_ + members_[0].root_offset + (unknown * length_);
      std::fill_n(row, length_, 0.0);
      if (size > kRowPanelSize) {
        rows.push_back({&border_root[unknown * size], size, row});
      } else {
        std::copy_n(&border_root[unknown * size], size, row);
      }
    }
    reduce_rows(rows);
    for (const FrontMember& member : members_) record_covariance(member);
  }

  // Fills the rows of the members after the pivots, which are consecutive.
  void reduce_parent_root(const EliminationTree& tree) const {
    const Front& parent = tree.fronts[front_->parent];
    const auto members = members_.subspan(front_->pivot_count);
    if (members.empty()) return;
    std::fill_n(roots_ + members[0].root_offset, kUnknownsPerVariable * members.size() * length_, 0.0);
    std::vector<SelectedRow>& rows = clear_selected_rows();
    for (const FrontMember& member : std::views::reverse(members)) {
      const FrontMember& source = tree.get_members(parent)[member.position_in_parent];
      for (std::size_t part = 0; part < kUnknownsPerVariable; ++part) {
        rows.push_back({roots_ + source.root_offset + (part * parent.root_length), source.root_width,
                        roots_ + member.root_offset + (part * length_)});
      }
    }
    reduce_rows(rows);
  }

  // Fills the pivots' rows one panel at a time, so that the panel of the other rows stays in the cache.
  void substitute_pivots(const Elimination& elimination) const {
    std::size_t nonzero_count = members_.size();
    for (std::size_t first = 0; first < length_; first += kRowPanelSize) {
      while (nonzero_count > 0 && members_[nonzero_count - 1].root_width <= first) --nonzero_count;
      for (std::size_t pivot = front_->pivot_count; pivot-- > 0;) {
        const FrontMember& member = members_[pivot];
        const auto conditional = elimination.get_conditional(member);
        // The later pivots have the earlier columns, so the row ends with its own errors.
        const std::size_t error = member.root_width - kUnknownsPerVariable;
        RowPair sums{load_unit_row(error, first) * -conditional.get_error_sigmas()[0],
                     load_unit_row(error + 1, first) * -conditional.get_error_sigmas()[1]};
        for (std::size_t later = nonzero_count; later-- > pivot + 1;) {
          const double* const entries = conditional.get_coefficients(later - pivot - 1);
          add_variable_terms(members_[later], first, std::array{entries[0], entries[2]}.data(),
                             std::array{entries[1], entries[3]}.data(), sums);
        }
        (sums.second * conditional.get_imaginary_coefficient() - sums.first).store(roots_ + member.root_offset + first);
        (Row() - sums.second).store(roots_ + member.root_offset + length_ + first);
      }
    }
    for (const FrontMember& member : members_.first(front_->pivot_count)) record_covariance(member);
  }

  [[nodiscard]] Matrix2 compute_row_covariance(MatrixView<const double> rows, std::span<const Index> positions) const {
    RowProducts products;
    const std::size_t error_count = members_.empty() ? 0 : members_[0].root_width;
    for (std::size_t first = 0; first < error_count; first += kRowPanelSize)
      products.add_panel(multiply_rows(rows, 0, positions, first));
    return products.sum_entries();
  }

  void compute_joint_covariance(MatrixView<const double> rows, std::span<const Index> positions,
                                MatrixView<double> covariance) const {
    const std::size_t length = round_up(members_[0].root_width, kRowPanelSize);
    const MatrixView<double> root{reserve_entries(get_workspace().row_copies, covariance.row_count * length), 0,
                                  length};
    for (std::size_t row = 0; row < rows.row_count; row += kUnknownsPerVariable) {
      const double* const own = roots_ + members_[positions[row / kUnknownsPerVariable]].root_offset;
      for (std::size_t first = 0; first < length; first += kRowPanelSize) {
        const RowPair sums = multiply_rows(rows, row, positions, first);
        Row::load(own + first).store(root[2 * row] + first);
        Row::load(own + length_ + first).store(root[(2 * row) + 1] + first);
        sums.first.store(root[(2 * row) + 2] + first);
        sums.second.store(root[(2 * row) + 3] + first);
      }
    }
    for (std::size_t row = 0; row < covariance.row_count; ++row) {
      for (std::size_t column = 0; column <= row; ++column)
        covariance[row][column] = covariance[column][row] = multiply_vectors<Row>(root[row], root[column], length);
    }
  }

  [[nodiscard]] std::vector<double> compute_block_root(std::span<const Index> positions) const {
    const std::size_t size = kUnknownsPerVariable * positions.size();
    std::vector<double> root(size * size);
    std::vector<SelectedRow>& rows = clear_selected_rows();
    for (const Index index : order_from_last(positions)) {
      const FrontMember& source = members_[positions[index]];
      for (std::size_t part = 0; part < kUnknownsPerVariable; ++part) {
        rows.push_back({roots_ + source.root_offset + (part * length_), source.root_width,
                        &root[((kUnknownsPerVariable * index) + part) * size]});
      }
    }
    reduce_rows(rows);
    return root;
  }

 private:
  using Row = Panel<kLaneCount, kRowPanelSize>;
  struct RowPair {
    Row first;
    Row second;
  };

  // The covariance of two rows.
  struct RowProducts {
    Row first_squares;
    Row products;
    Row second_squares;

    void add_panel(const RowPair& rows) {
      first_squares = first_squares + rows.first * rows.first;
      products = products + rows.first * rows.second;
      second_squares = second_squares + rows.second * rows.second;
    }
    [[nodiscard]] Matrix2 sum_entries() const {
      return Matrix2::create_symmetric(first_squares.sum_entries(), products.sum_entries(),
                                       second_squares.sum_entries());
    }
  };

  static void reduce_rows(std::span<const SelectedRow> rows) {
    if (rows.size() > kRowPanelSize) {
      reduce_many_rows(rows);
    } else if (!rows.empty()) {
      reduce_few_rows<kLaneCount>(rows);
    }
  }

  void record_covariance(const FrontMember& member) const {
    RowProducts products;
    const double* const real = roots_ + member.root_offset;
    for (std::size_t first = 0; first < member.root_width; first += kRowPanelSize)
      products.add_panel({Row::load(real + first), Row::load(real + length_ + first)});
    covariances_[member.variable] = products.sum_entries();
  }

  // Returns the panel from column `first` of the row that has a 1 at `column`.
  static Row load_unit_row(std::size_t column, std::size_t first) {
    return Row::load(&kUnitWindow[kRowPanelSize - std::min(column - first, kRowPanelSize)]);
  }

  void add_variable_terms(const FrontMember& member, std::size_t first, const double* first_coefficients,
                          const double* second_coefficients, RowPair& sums) const {
    for (std::size_t part = 0; part < kUnknownsPerVariable; ++part) {
      const Row row = Row::load(roots_ + member.root_offset + (part * length_) + first);
      sums.first = sums.first + row * first_coefficients[part];
      sums.second = sums.second + row * second_coefficients[part];
    }
  }

  // Returns the panel from column `first` of the root of the rows `row` and `row` + 1 of a block.
  [[nodiscard]] RowPair multiply_rows(MatrixView<const double> rows, std::size_t row, std::span<const Index> positions,
                                      std::size_t first) const {
    RowPair sums;
    for (std::size_t variable = 0; variable < positions.size(); ++variable) {
      add_variable_terms(members_[positions[variable]], first, rows[row] + (kUnknownsPerVariable * variable),
                         rows[row + 1] + (kUnknownsPerVariable * variable), sums);
    }
    return sums;
  }

  const Front* front_;
  std::span<const FrontMember> members_;
  std::size_t length_;
  double* roots_;
  Matrix2* covariances_;
};

}  // namespace

Covariance::Covariance(const Elimination& elimination, std::span<const double> border_root,
                       const MatrixList<double>& blocks, BlockRanges ranges)
    : variable_covariances_(elimination.get_tree().variable_count),
      row_covariances_(ranges.first_joint - ranges.first_measurement),
      block_roots_(elimination.get_tree().pattern.block_variables.size() - ranges.first_factor) {
  const EliminationTree& tree = elimination.get_tree();
  const std::span roots(reserve_entries(get_workspace().roots, tree.root_size), tree.root_size);
  for (std::size_t block = ranges.first_joint; block < ranges.first_factor; ++block) {
    const std::size_t size = 2 * blocks[block - ranges.first_measurement].row_count;
    joint_covariances_.append_matrix(size, size);
  }
  const auto propagate_to_front = [&](Index index, auto root) {
    root.compute_rows(elimination, border_root);
    for (const Index entry : tree.front_blocks[index]) {
      prefetch_queue.request_lines();
      const auto [block, is_top] = tree.get_part(entry);
      if (block < ranges.first_measurement || !is_top) continue;
      const auto positions = tree.positions_in_front[entry];
      if (block < ranges.first_factor) {
        const auto rows = get_part_rows(tree, entry, blocks[block - ranges.first_measurement]);
        if (block < ranges.first_joint) {
          row_covariances_[block - ranges.first_measurement] = root.compute_row_covariance(rows, positions);
        } else {
          root.compute_joint_covariance(rows, positions, joint_covariances_[block - ranges.first_joint]);
        }
      } else if (ranges.needs_factor_roots) {
        block_roots_[block - ranges.first_factor] = root.compute_block_root(positions);
      }
    }
  };
  run_vectorized([&]<std::size_t kLaneCount>() {
    for (Index index = tree.fronts.size(); index-- > 0;) {
      const Front& front = tree.fronts[index];
      if (front.root_length == kRootPanelSize) {
        propagate_to_front(index, FrontRoot<kLaneCount, true>(tree, front, roots, variable_covariances_));
      } else {
        propagate_to_front(index, FrontRoot<kLaneCount, false>(tree, front, roots, variable_covariances_));
      }
    }
  });
}

}  // namespace gridse::estimation
