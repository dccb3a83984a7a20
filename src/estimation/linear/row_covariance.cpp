#include "estimation/linear/row_covariance.h"

#include <ranges>

#include "estimation/linear/panel.h"

namespace gridse::estimation {
namespace {

// One step of a forward substitution. `members` starts with the pivot. Returns the coefficients of the pivot's errors.
template <typename Row>
std::pair<Row, Row> substitute_pivot(Conditional<const double> conditional, std::span<const FrontMember> members,
                                     MatrixView<double> coefficients) {
  const double* const own = coefficients[kUnknownsPerVariable * members[0].variable];
  const Row real = Row::load(own);
  const Row imaginary = Row::load(own + kRowPanelSize) - real * conditional.get_imaginary_coefficient();
  for (const double* entries = conditional.get_coefficients(0); const FrontMember& member : members.subspan(1)) {
    double* const target = coefficients[kUnknownsPerVariable * member.variable];
    (Row::load(target) - real * entries[0] - imaginary * entries[1]).store(target);
    (Row::load(target + kRowPanelSize) - real * entries[2] - imaginary * entries[3]).store(target + kRowPanelSize);
    entries += 2 * kUnknownsPerVariable;
  }
  return {real * conditional.get_error_sigmas()[0], imaginary * conditional.get_error_sigmas()[1]};
}

// One step of a backward substitution, with the pivot's own panels as its right sides.
template <typename Row>
void solve_pivot(Conditional<const double> conditional, std::span<const FrontMember> members,
                 MatrixView<double> values) {
  double* const own = values[kUnknownsPerVariable * members[0].variable];
  Row real = Row::load(own);
  Row imaginary = Row::load(own + kRowPanelSize);
  for (const double* entries = conditional.get_coefficients(0); const FrontMember& member : members.subspan(1)) {
    const Row first = Row::load(values[kUnknownsPerVariable * member.variable]);
    const Row second = Row::load(values[(kUnknownsPerVariable * member.variable) + 1]);
    real = real - (first * entries[0] + second * entries[2]);
    imaginary = imaginary - (first * entries[1] + second * entries[3]);
    entries += 2 * kUnknownsPerVariable;
  }
  (real - imaginary * conditional.get_imaginary_coefficient()).store(own);
  imaginary.store(own + kRowPanelSize);
}

// `coefficients` has one panel per unknown, and is zero afterwards.
template <std::size_t kLaneCount>
std::array<Matrix2, kBatchSize> substitute_forward(const Elimination& elimination, std::span<const Index> fronts,
                                                   MatrixView<double> coefficients) {
  using Row = Panel<kLaneCount, kRowPanelSize>;
  const EliminationTree& tree = elimination.get_tree();
  Row squares;
  typename Row::Half products;
  for (const Index front : fronts) {
    const auto members = tree.get_members(tree.fronts[front]);
    for (std::size_t pivot = 0; pivot < tree.fronts[front].pivot_count; ++pivot) {
      const auto [first_error, second_error] =
          substitute_pivot<Row>(elimination.get_conditional(members[pivot]), members.subspan(pivot), coefficients);
      Row().store(coefficients[kUnknownsPerVariable * members[pivot].variable]);
      Row().store(coefficients[(kUnknownsPerVariable * members[pivot].variable) + 1]);
      squares = squares + first_error * first_error + second_error * second_error;
      products = products + first_error.low * first_error.high + second_error.low * second_error.high;
    }
  }
  std::array<double, 3 * kBatchSize> sums{};
  squares.store(sums.data());
  products.store(&sums[kRowPanelSize]);
  std::array<Matrix2, kBatchSize> covariances{};
  for (std::size_t lane = 0; lane < kBatchSize; ++lane)
    covariances[lane] = Matrix2::create_symmetric(sums[lane], sums[kRowPanelSize + lane], sums[kBatchSize + lane]);
  return covariances;
}

}  // namespace

RowCovariances::RowCovariances(const EliminationTree& tree, const std::vector<bool>& is_selected) : tree_(&tree) {
  for (Index front = 0; front < tree.fronts.size(); ++front) {
    for (const Index entry : tree.front_blocks[front]) {
      if (const auto [block, is_top] = tree.get_part(entry); is_top && is_selected[block])
        entries_.emplace_back(entry, front);
    }
  }
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    // In postorder, the rest of this path is on the next entry's path.
    const bool is_last = (index + 1) % kBatchSize == 0 || index + 1 == entries_.size();
    const Index end = is_last ? tree.get_border_front() : entries_[index + 1].second;
    for (Index front = entries_[index].second; front < end; front = tree.fronts[front].parent)
      batch_fronts_.append_index(front);
    if (is_last) batch_fronts_.finish_list();
  }
}

double RowCovariances::compute_relative_cost() const {
  std::size_t cost = 0;
  for (Index batch = 0; batch < batch_fronts_.size(); ++batch) {
    for (const Index index : batch_fronts_[batch]) {
      const Front& front = tree_->fronts[index];
      cost += 4 * kRowPanelSize * front.pivot_count * ((2 * front.member_count) - front.pivot_count);
    }
  }
  std::size_t full_cost = 0;
  for (const Front& front : tree_->fronts) {
    const std::size_t size = kUnknownsPerVariable * front.member_count;
    full_cost += size * size * front.root_length / 2;
  }
  return static_cast<double>(cost) / static_cast<double>(full_cost + 1);
}

UninitializedVector<Matrix2> RowCovariances::compute_covariances(const Elimination& elimination,
                                                                 const MatrixList<double>& blocks,
                                                                 std::size_t first_block) const {
  thread_local Buffer<double> storage;
  const std::size_t unknown_count = kUnknownsPerVariable * tree_->variable_count;
  storage.assign(unknown_count * kRowPanelSize, 0.0);
  const MatrixView<double> coefficients{storage.data(), unknown_count, kRowPanelSize};
  UninitializedVector<Matrix2> result(tree_->pattern.block_variables.size() - first_block, Matrix2{});
  for (Index batch = 0; batch < batch_fronts_.size(); ++batch) {
    const auto entries =
        std::span(entries_).subspan(batch * kBatchSize, std::min(kBatchSize, entries_.size() - (batch * kBatchSize)));
    for (std::size_t lane = 0; const auto& [entry, front] : entries) {
      const auto rows = get_part_rows(*tree_, entry, blocks[tree_->get_part(entry).block - first_block]);
      for (std::size_t column = 0; column + 1 < rows.column_count; ++column) {
        const Index position = tree_->positions_in_front[entry][column / kUnknownsPerVariable];
        const Index variable = tree_->get_members(tree_->fronts[front])[position].variable;
        double* const target = coefficients[(kUnknownsPerVariable * variable) + (column % kUnknownsPerVariable)] + lane;
        target[0] = rows[0][column];
        target[kBatchSize] = rows[1][column];
      }
      ++lane;
    }
    run_vectorized([&]<std::size_t kLaneCount>() {
      const auto covariances = substitute_forward<kLaneCount>(elimination, batch_fronts_[batch], coefficients);
      for (std::size_t lane = 0; lane < entries.size(); ++lane)
        result[tree_->get_part(entries[lane].first).block - first_block] = covariances[lane];
    });
  }
  return result;
}

void multiply_by_covariance(const Elimination& elimination, MatrixView<double> columns) {
  const EliminationTree& tree = elimination.get_tree();
  run_vectorized([&]<std::size_t kLaneCount>() {
    using Row = Panel<kLaneCount, kRowPanelSize>;
    for (const Front& front : tree.fronts) {
      const auto members = tree.get_members(front);
      for (std::size_t pivot = 0; pivot < front.pivot_count; ++pivot) {
        const auto conditional = elimination.get_conditional(members[pivot]);
        const auto [first_error, second_error] = substitute_pivot<Row>(conditional, members.subspan(pivot), columns);
        double* const own = columns[kUnknownsPerVariable * members[pivot].variable];
        (first_error * conditional.get_error_sigmas()[0]).store(own);
        (second_error * conditional.get_error_sigmas()[1]).store(own + kRowPanelSize);
      }
    }
    for (const Front& front : std::views::reverse(tree.fronts)) {
      const auto members = tree.get_members(front);
      for (std::size_t pivot = front.pivot_count; pivot-- > 0;)
        solve_pivot<Row>(elimination.get_conditional(members[pivot]), members.subspan(pivot), columns);
    }
  });
}

}  // namespace gridse::estimation
