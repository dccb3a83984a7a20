#include "estimation/linear/covariance.h"

#include <cmath>
#include <functional>

#include "estimation/linear/panel.h"

namespace gridse::estimation {
namespace {

// A window of kRowPanelSize entries holds a 1 at any position, or none.
constexpr auto kUnitWindow = [] {
  std::array<double, (2 * kRowPanelSize) + 1> entries{};
  entries[kRowPanelSize] = 1;
  return entries;
}();

struct Workspace {
  Buffer<double> roots;
  Buffer<double> selected_rows;
};

[[gnu::noinline]] Workspace& get_workspace() {
  thread_local Workspace workspace;
  return workspace;
}

// Modified Gram-Schmidt. Writes a triangular root with the covariance of `root` to the zeroed `target`, and destroys
// `root`. It starts with the last row, which has the most trailing zeros, and skips those.
template <std::size_t kLaneCount>
void reduce_root(MatrixView<double> root, MatrixView<double> target) {
  using Row = Panel<kLaneCount, kRootPanelSize>;
  const auto is_zero_panel = [](const double* panel) {
    return multiply_vectors<Row>(panel, panel, kRootPanelSize) == 0;
  };
  for (std::size_t column = 0; column < root.row_count; ++column) {
    const std::size_t pivot = root.row_count - 1 - column;
    std::size_t length = root.column_count;
    while (length > kRootPanelSize && is_zero_panel(root[pivot] + length - kRootPanelSize)) length -= kRootPanelSize;
    const double variance = multiply_vectors<Row>(root[pivot], root[pivot], length);
    if (variance < std::numeric_limits<double>::min()) continue;
    const double sigma = target[pivot][column] = std::sqrt(variance);
    for (std::size_t row = 0; row < pivot; ++row) {
      const double share = multiply_vectors<Row>(root[pivot], root[row], length) / variance;
      target[row][column] = share * sigma;
      for (std::size_t first = 0; first < length; first += kRootPanelSize) {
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
    for (std::size_t pivot = front_->pivot_count; pivot-- > 0;)
      substitute_pivot(pivot, elimination.get_conditional(members_[pivot]));
  }

  void copy_border(std::span<const double> border_root) const {
    const std::size_t size = kUnknownsPerVariable * members_.size();
    for (std::size_t unknown = 0; unknown < size; ++unknown) {
      const auto source = border_root.subspan(unknown * size, size);
      double* const row = roots_ + members_[0].root_offset + (unknown * length_);
      std::fill(std::ranges::copy(source, row).out, row + length_, 0.0);
      if (unknown % kUnknownsPerVariable == 0) continue;
      const double* const real = row - length_;
      covariances_[members_[unknown / kUnknownsPerVariable].variable] = Matrix2::create_symmetric(
          multiply_vectors<Row>(real, real, length_), multiply_vectors<Row>(real, row, length_),
          multiply_vectors<Row>(row, row, length_));
    }
  }

  // Fills the rows of the members after the pivots, which are consecutive.
  void reduce_parent_root(const EliminationTree& tree) const {
    const Front& parent = tree.fronts[front_->parent];
    const auto members = members_.subspan(front_->pivot_count);
    if (members.empty()) return;
    const std::size_t size = kUnknownsPerVariable * members.size();
    const auto selected = select_rows(tree, parent, members, &FrontMember::position_in_parent);
    const MatrixView<double> target{roots_ + members[0].root_offset, size, length_};
    std::ranges::fill(target.get_entries(), 0.0);
    reduce_root<kLaneCount>(selected, target);
  }

  void substitute_pivot(std::size_t pivot, Conditional<const double> conditional) const {
    const FrontMember& member = members_[pivot];
    // The later pivots have the earlier columns, so the row ends with its own errors.
    const std::size_t error = front_->first_pivot_error + (kUnknownsPerVariable * (front_->pivot_count - 1 - pivot));
    Row real_squares;
    Row imaginary_squares;
    Row products;
    for (std::size_t first = 0; first < length_; first += kRowPanelSize) {
      RowPair sums{load_unit_row(error, first) * -conditional.get_error_sigmas()[0],
                   load_unit_row(error + 1, first) * -conditional.get_error_sigmas()[1]};
      for (std::size_t index = first <= error ? members_.size() - pivot - 1 : 0; index-- > 0;) {
        const double* const entries = conditional.get_coefficients(index);
        add_variable_terms(members_[pivot + 1 + index], first, std::array{entries[0], entries[2]}.data(),
                           std::array{entries[1], entries[3]}.data(), sums);
      }
      const Row imaginary = Row() - sums.second;
      const Row real = sums.second * conditional.get_imaginary_coefficient() - sums.first;
      real.store(roots_ + member.root_offset + first);
      imaginary.store(roots_ + member.root_offset + length_ + first);
      real_squares = real_squares + real * real;
      imaginary_squares = imaginary_squares + imaginary * imaginary;
      products = products + real * imaginary;
    }
    covariances_[member.variable] =
        Matrix2::create_symmetric(real_squares.sum_entries(), products.sum_entries(), imaginary_squares.sum_entries());
  }

  // Also adds to `cross`, unless it is null.
  [[nodiscard]] Matrix2 compute_row_covariance(MatrixView<const double> rows, std::span<const Index> positions,
                                               Matrix2* cross) const {
    Matrix2 result{};
    const auto multiply = [](const Row& left, const Row& right) { return (left * right).sum_entries(); };
    const std::size_t error_count = front_->first_pivot_error + (kUnknownsPerVariable * front_->pivot_count);
    for (std::size_t first = 0; first < error_count; first += kRowPanelSize) {
      RowPair sums;
      for (std::size_t variable = 0; variable < positions.size(); ++variable) {
        add_variable_terms(members_[positions[variable]], first, rows[0] + (kUnknownsPerVariable * variable),
                           rows[1] + (kUnknownsPerVariable * variable), sums);
      }
      result += Matrix2::create_symmetric(multiply(sums.first, sums.first), multiply(sums.first, sums.second),
                                          multiply(sums.second, sums.second));
      if (cross == nullptr) continue;
      const double* const root = roots_ + members_[positions[0]].root_offset + first;
      const RowPair own{Row::load(root), Row::load(root + length_)};
      *cross += {Matrix2::Entries{multiply(sums.first, own.first), multiply(sums.second, own.first),
                                  multiply(sums.first, own.second), multiply(sums.second, own.second)}};
    }
    return result;
  }

  [[nodiscard]] std::vector<double> compute_block_root(const EliminationTree& tree,
                                                       std::span<const Index> positions) const {
    const auto selected = select_rows(tree, *front_, positions, std::identity());
    std::vector<double> root(selected.row_count * selected.row_count);
    reduce_root<kLaneCount>(selected, {root.data(), selected.row_count, selected.row_count});
    return root;
  }

 private:
  using Row = Panel<kLaneCount, kRowPanelSize>;
  struct RowPair {
    Row first;
    Row second;
  };

  // Returns a temporary copy of the rows of some members of `front`.
  template <typename Item, typename Projection>
  [[nodiscard]] MatrixView<double> select_rows(const EliminationTree& tree, const Front& front,
                                               std::span<const Item> items, Projection get_position) const {
    const std::size_t row_count = kUnknownsPerVariable * items.size();
    const MatrixView<double> selected{reserve_entries(get_workspace().selected_rows, row_count * front.root_length),
                                      row_count, front.root_length};
    for (double* target = selected.data; const Item& item : items) {
      const double* const source = roots_ + tree.get_members(front)[std::invoke(get_position, item)].root_offset;
      for (std::size_t first = 0; first < kUnknownsPerVariable * front.root_length;
           first += kRowPanelSize, target += kRowPanelSize) {
        Row::load(source + first).store(target);
      }
    }
    return selected;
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

  const Front* front_;
  std::span<const FrontMember> members_;
  std::size_t length_;
  double* roots_;
  Matrix2* covariances_;
};

}  // namespace

Covariance::Covariance(const Elimination& elimination, std::span<const double> border_root,
                       const MatrixList<double>& blocks, BlockRanges ranges)
    : variable_covariances_(elimination.get_tree().pattern.variable_count),
      row_covariances_(ranges.first_factor - ranges.first_measurement),
      cross_covariances_(ranges.cross_count, Matrix2{}),
      block_roots_(elimination.get_tree().block_fronts.size() - ranges.first_factor) {
  const EliminationTree& tree = elimination.get_tree();
  const std::span roots(reserve_entries(get_workspace().roots, tree.root_size), tree.root_size);
  const auto propagate_to_front = [&](Index index, auto root) {
    root.compute_rows(elimination, border_root);
    for (const Index block : tree.front_blocks[index]) {
      if (block < ranges.first_measurement) continue;
      const auto positions = tree.positions_in_front[block];
      if (block < ranges.first_factor) {
        const std::size_t first_cross = ranges.first_factor - ranges.cross_count;
        row_covariances_[block - ranges.first_measurement] =
            root.compute_row_covariance(blocks[block - ranges.first_measurement], positions,
                                        block < first_cross ? nullptr : &cross_covariances_[block - first_cross]);
      } else if (ranges.needs_factor_roots) {
        block_roots_[block - ranges.first_factor] = root.compute_block_root(tree, positions);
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
