#include "estimation/linear/covariance.h"

#include <cmath>
#include <numeric>
#include <ranges>

#include "estimation/linear/panel.h"

namespace gridse::estimation {
namespace {

// A window of kRootPanelSize entries holds a 1 at any position, or none.
constexpr auto kUnitWindow = [] {
  std::array<double, (2 * kRootPanelSize) + 1> entries{};
  entries[kRootPanelSize] = 1;
  return entries;
}();

[[gnu::noinline]] double* reserve_scratch(std::size_t entry_count) {
  thread_local Buffer<double> scratch;
  if (scratch.size() < entry_count) scratch.resize(2 * entry_count);
  return scratch.data();
}

// Modified Gram-Schmidt. Writes a lower triangular root with the covariance of `root` to the zeroed `target`.
// Destroys `root`.
template <std::size_t kLaneCount>
void reduce_root(MatrixView<double> root, MatrixView<double> target) {
  using Row = Panel<kLaneCount, kRootPanelSize>;
  const auto multiply_rows = [&](std::size_t left, std::size_t right) {
    return multiply_vectors<Row>(root[left], root[right], root.column_count);
  };
  for (std::size_t pivot = 0; pivot < root.row_count; ++pivot) {
    const double variance = multiply_rows(pivot, pivot);
    if (variance < std::numeric_limits<double>::min()) continue;
    const double sigma = target[pivot][pivot] = std::sqrt(variance);
    for (std::size_t row = pivot + 1; row < root.row_count; ++row) {
      const double share = multiply_rows(pivot, row) / variance;
      target[row][pivot] = share * sigma;
      for (std::size_t first = 0; first < root.column_count; first += kRootPanelSize) {
        (Row::load(root[row] + first) - Row::load(root[pivot] + first) * share).store(root[row] + first);
      }
    }
  }
}

}  // namespace

// The root of one front. If kIsNarrow, its rows are one panel long, which removes the loops over panels.
template <std::size_t kLaneCount, bool kIsNarrow>
class Covariance::FrontRoot {
 public:
  FrontRoot(Covariance& covariance, const Front& front)
      : front_(&front),
        members_(covariance.tree_->get_members(front)),
        length_(kIsNarrow ? kRootPanelSize : front.root_length),
        roots_(covariance.roots_.data()),
        variances_(covariance.variances_.data()) {}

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
    const MatrixView<double> selected{reserve_scratch(size * parent.root_length), size, parent.root_length};
    for (double* row = selected.data; const FrontMember& member : members) {
      row = std::copy_n(roots_ + tree.get_members(parent)[member.position_in_parent].root_offset,
                        kUnknownsPerBus * parent.root_length, row);
    }
    const MatrixView<double> target{roots_ + members[0].root_offset, size, length_};
    std::ranges::fill(target.get_entries(), 0.0);
    reduce_root<kLaneCount>(selected, target);
  }

  void substitute_pivot(std::size_t pivot, const BusConditional& rows) const {
    const FrontMember& member = members_[pivot];
    const std::size_t error =
        front_->pivot_count == 0 ? member.column : front_->first_pivot_error + (kUnknownsPerBus * pivot);
    Row magnitude_squares;
    Row angle_squares;
    for (std::size_t first = 0; first < length_; first += kRootPanelSize) {
      RowPair sums{load_unit_row(error, first) * -rows.get_error_sigma(rows.magnitude_row),
                   load_unit_row(error + 1, first) * -rows.get_error_sigma(rows.angle_row)};
      for (const FrontMember& known : std::views::reverse(members_.subspan(pivot + 1))) {
        add_bus_terms(known, first, rows.magnitude_row + known.column, rows.angle_row + known.column, sums);
      }
      const Row angle = Row() - sums.second;
      const Row magnitude = sums.second * rows.magnitude_row[member.column + 1] - sums.first;
      magnitude.store(roots_ + member.root_offset + first);
      angle.store(roots_ + member.root_offset + length_ + first);
      magnitude_squares = magnitude_squares + magnitude * magnitude;
      angle_squares = angle_squares + angle * angle;
    }
    variances_[kUnknownsPerBus * member.bus] = magnitude_squares.sum_entries();
    variances_[(kUnknownsPerBus * member.bus) + 1] = angle_squares.sum_entries();
  }

  [[nodiscard]] RowCovariance compute_row_covariance(MatrixView<const double> rows,
                                                     std::span<const Index> positions) const {
    if (rows.row_count == 1 && positions.size() == 1 && rows[0][0] * rows[0][1] == 0) {
      const double* const variances = variances_ + (kUnknownsPerBus * members_[positions[0]].bus);
      return {(rows[0][0] * rows[0][0] * variances[0]) + (rows[0][1] * rows[0][1] * variances[1]), 0, 0};
    }
    RowCovariance result{};
    for (std::size_t first = 0; first < length_; first += kRootPanelSize) {
      RowPair sums;
      for (std::size_t bus = 0; bus < positions.size(); ++bus) {
        add_bus_terms(members_[positions[bus]], first, rows[0] + (kUnknownsPerBus * bus),
                      rows[rows.row_count - 1] + (kUnknownsPerBus * bus), sums);
      }
      result.first_variance += (sums.first * sums.first).sum_entries();
      result.second_variance += (sums.second * sums.second).sum_entries();
      result.covariance += (sums.first * sums.second).sum_entries();
    }
    return rows.row_count == 1 ? RowCovariance{result.first_variance, 0, 0} : result;
  }

 private:
  using Row = Panel<kLaneCount, kRootPanelSize>;
  struct RowPair {
    Row first;
    Row second;
  };

  // Returns the panel from column `first` of the row that has a 1 at `column`.
  static Row load_unit_row(std::size_t column, std::size_t first) {
    return Row::load(&kUnitWindow[kRootPanelSize - std::min(column - first, kRootPanelSize)]);
  }

  void add_bus_terms(const FrontMember& member, std::size_t first, const double* first_coefficients,
                     const double* second_coefficients, RowPair& sums) const {
    const Row magnitude = Row::load(roots_ + member.root_offset + first);
    const Row angle = Row::load(roots_ + member.root_offset + length_ + first);
    sums.first = sums.first + (magnitude * first_coefficients[0] + angle * first_coefficients[1]);
    sums.second = sums.second + (magnitude * second_coefficients[0] + angle * second_coefficients[1]);
  }

  const Front* front_;
  std::span<const FrontMember> members_;
  std::size_t length_;
  double* roots_;
  double* variances_;
};

Covariance::Covariance(const Elimination& elimination, std::span<const double> border_root,
                       const MatrixList<double>& blocks, std::size_t block_count)
    : tree_(&elimination.get_tree()),
      roots_(tree_->root_size),
      variances_(kUnknownsPerBus * tree_->pattern.bus_count),
      row_covariances_(block_count) {
  const auto propagate_to_front = [&](Index index, auto root) {
    const Front& front = tree_->fronts[index];
    std::size_t pivot_count = front.pivot_count;
    if (index != tree_->get_border_front()) {
      if (!front.shares_parent_root) root.reduce_parent_root(*tree_);
    } else if (border_root.empty()) {
      pivot_count = front.member_count;
    } else {
      root.copy_border(border_root);
    }
    for (std::size_t pivot = pivot_count; pivot-- > 0;)
      root.substitute_pivot(pivot, elimination.get_conditional(front, pivot));
    for (const Index block : tree_->front_blocks[index]) {
      if (block < block_count)
        row_covariances_[block] = root.compute_row_covariance(blocks[block], tree_->positions_in_front[block]);
    }
  };
  run_vectorized([&]<std::size_t kLaneCount>() {
    for (Index index = tree_->fronts.size(); index-- > 0;) {
      const Front& front = tree_->fronts[index];
      if (front.root_length == kRootPanelSize) {
        propagate_to_front(index, FrontRoot<kLaneCount, true>(*this, front));
      } else {
        propagate_to_front(index, FrontRoot<kLaneCount, false>(*this, front));
      }
    }
  });
}

std::vector<double> Covariance::select_block_root(std::size_t block) const {
  const Front& front = tree_->fronts[tree_->block_fronts[block]];
  const std::size_t size = kUnknownsPerBus * tree_->positions_in_front[block].size();
  const MatrixView<double> selected{reserve_scratch(size * front.root_length), size, front.root_length};
  for (double* row = selected.data; const Index position : tree_->positions_in_front[block]) {
    row =
        std::copy_n(&roots_[tree_->get_members(front)[position].root_offset], kUnknownsPerBus * front.root_length, row);
  }
  std::vector<double> root(size * size);
  run_vectorized([&]<std::size_t kLaneCount>() { reduce_root<kLaneCount>(selected, {root.data(), size, size}); });
  return root;
}

}  // namespace gridse::estimation
