#include "estimation/linear/covariance.h"

#include <cmath>
#include <functional>
#include <numeric>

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
  FrontRoot(const EliminationTree& tree, const Front& front, std::span<double> roots, std::span<double> variances)
      : front_(&front),
        members_(tree.get_members(front)),
        length_(kIsNarrow ? kRootPanelSize : front.root_length),
        roots_(roots.data()),
        variances_(variances.data()) {}

  // Requires the rows of the parent's root.
  void compute_rows(const Elimination& elimination, std::span<const double> border_root) const {
    const EliminationTree& tree = elimination.get_tree();
    std::size_t pivot_count = front_->pivot_count;
    if (front_ != &tree.fronts.back()) {
      if (!front_->shares_parent_root) reduce_parent_root(tree);
    } else if (border_root.empty()) {
      pivot_count = front_->member_count;
    } else {
      copy_border(border_root);
    }
    for (std::size_t pivot = pivot_count; pivot-- > 0;)
      substitute_pivot(pivot, elimination.get_conditional(members_[pivot]));
  }

  void copy_border(std::span<const double> border_root) const {
    const std::size_t size = kUnknownsPerBus * members_.size();
    for (std::size_t unknown = 0; unknown < size; ++unknown) {
      const auto source = border_root.subspan(unknown * size, size);
      double* const row = roots_ + members_[0].root_offset + (unknown * length_);
      std::fill(std::ranges::copy(source, row).out, row + length_, 0.0);
      variances_[(kUnknownsPerBus * members_[unknown / kUnknownsPerBus].bus) + (unknown % kUnknownsPerBus)] =
          std::inner_product(source.begin(), source.end(), source.begin(), 0.0);
    }
  }

  // Fills the rows of the members after the pivots, which are consecutive.
  void reduce_parent_root(const EliminationTree& tree) const {
    const Front& parent = tree.fronts[front_->parent];
    const auto members = members_.subspan(front_->pivot_count);
    if (members.empty()) return;
    const std::size_t size = kUnknownsPerBus * members.size();
    const auto selected = select_rows(tree, parent, members, &FrontMember::position_in_parent);
    const MatrixView<double> target{roots_ + members[0].root_offset, size, length_};
    std::ranges::fill(target.get_entries(), 0.0);
    reduce_root<kLaneCount>(selected, target);
  }

  void substitute_pivot(std::size_t pivot, BusConditional<const double> conditional) const {
    const FrontMember& member = members_[pivot];
    // The later pivots have the earlier columns, so the row ends with its own errors.
    const std::size_t error = front_->pivot_count == 0
                                  ? kUnknownsPerBus * (members_.size() - 1 - pivot)
                                  : front_->first_pivot_error + (kUnknownsPerBus * (front_->pivot_count - 1 - pivot));
    Row magnitude_squares;
    Row angle_squares;
    for (std::size_t first = 0; first < length_; first += kRowPanelSize) {
      RowPair sums{load_unit_row(error, first) * -conditional.get_error_sigmas()[0],
                   load_unit_row(error + 1, first) * -conditional.get_error_sigmas()[1]};
      for (std::size_t index = first <= error ? members_.size() - pivot - 1 : 0; index-- > 0;) {
        const double* const entries = conditional.get_coefficients(index);
        add_bus_terms(members_[pivot + 1 + index], first, std::array{entries[0], entries[2]}.data(),
                      std::array{entries[1], entries[3]}.data(), sums);
      }
      const Row angle = Row() - sums.second;
      const Row magnitude = sums.second * conditional.get_angle_coefficient() - sums.first;
      magnitude.store(roots_ + member.root_offset + first);
      angle.store(roots_ + member.root_offset + length_ + first);
      magnitude_squares = magnitude_squares + magnitude * magnitude;
      angle_squares = angle_squares + angle * angle;
    }
    variances_[kUnknownsPerBus * member.bus] = magnitude_squares.sum_entries();
    variances_[(kUnknownsPerBus * member.bus) + 1] = angle_squares.sum_entries();
  }

  // Also adds to `cross`, unless it is null.
  [[nodiscard]] RowCovariance compute_row_covariance(MatrixView<const double> rows, std::span<const Index> positions,
                                                     CrossCovariance* cross) const {
    RowCovariance result{};
    const std::size_t error_count = front_->first_pivot_error + (kUnknownsPerBus * front_->pivot_count);
    for (std::size_t first = 0; first < error_count; first += kRowPanelSize) {
      RowPair sums;
      for (std::size_t bus = 0; bus < positions.size(); ++bus) {
        add_bus_terms(members_[positions[bus]], first, rows[0] + (kUnknownsPerBus * bus),
                      rows[rows.row_count - 1] + (kUnknownsPerBus * bus), sums);
      }
      result.first_variance += (sums.first * sums.first).sum_entries();
      result.second_variance += (sums.second * sums.second).sum_entries();
      result.covariance += (sums.first * sums.second).sum_entries();
      if (cross == nullptr) continue;
      const double* const magnitude = roots_ + members_[positions[0]].root_offset + first;
      const auto add_products = [&](const double* unknown, std::array<double, 2>& products) {
        products[0] += (Row::load(unknown) * sums.first).sum_entries();
        products[1] += (Row::load(unknown) * sums.second).sum_entries();
      };
      add_products(magnitude, cross->magnitude_with_rows);
      add_products(magnitude + length_, cross->angle_with_rows);
      cross->magnitude_with_angle += (Row::load(magnitude) * Row::load(magnitude + length_)).sum_entries();
    }
    return rows.row_count == 1 ? RowCovariance{result.first_variance, 0, 0} : result;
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
    const std::size_t row_count = kUnknownsPerBus * items.size();
    const MatrixView<double> selected{reserve_entries(get_workspace().selected_rows, row_count * front.root_length),
                                      row_count, front.root_length};
    for (double* target = selected.data; const Item& item : items) {
      const double* const source = roots_ + tree.get_members(front)[std::invoke(get_position, item)].root_offset;
      for (std::size_t first = 0; first < kUnknownsPerBus * front.root_length;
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

  void add_bus_terms(const FrontMember& member, std::size_t first, const double* first_coefficients,
                     const double* second_coefficients, RowPair& sums) const {
    for (std::size_t part = 0; part < kUnknownsPerBus; ++part) {
      const Row row = Row::load(roots_ + member.root_offset + (part * length_) + first);
      sums.first = sums.first + row * first_coefficients[part];
      sums.second = sums.second + row * second_coefficients[part];
    }
  }

  const Front* front_;
  std::span<const FrontMember> members_;
  std::size_t length_;
  double* roots_;
  double* variances_;
};

}  // namespace

Covariance::Covariance(const Elimination& elimination, std::span<const double> border_root,
                       const MatrixList<double>& blocks, BlockRanges ranges)
    : variances_(kUnknownsPerBus * elimination.get_tree().pattern.bus_count),
      row_covariances_(ranges.first_factor),
      cross_covariances_(ranges.cross_count, CrossCovariance{}),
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
        row_covariances_[block] = root.compute_row_covariance(
            blocks[block], positions, block < first_cross ? nullptr : &cross_covariances_[block - first_cross]);
      } else {
        block_roots_[block - ranges.first_factor] = root.compute_block_root(tree, positions);
      }
    }
  };
  run_vectorized([&]<std::size_t kLaneCount>() {
    for (Index index = tree.fronts.size(); index-- > 0;) {
      const Front& front = tree.fronts[index];
      if (front.root_length == kRootPanelSize) {
        propagate_to_front(index, FrontRoot<kLaneCount, true>(tree, front, roots, variances_));
      } else {
        propagate_to_front(index, FrontRoot<kLaneCount, false>(tree, front, roots, variances_));
      }
    }
  });
}

void triangularize_root(MatrixView<double> root) {
  const std::size_t length = round_up(root.column_count, kRootPanelSize);
  std::vector<double> entries(root.row_count * length);
  const MatrixView<double> padded{entries.data(), root.row_count, length};
  for (std::size_t row = 0; row < root.row_count; ++row) std::swap_ranges(root[row], root[row + 1], padded[row]);
  run_vectorized([&]<std::size_t kLaneCount>() { reduce_root<kLaneCount>(padded, root); });
}

}  // namespace gridse::estimation
