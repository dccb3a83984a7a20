#include "estimation/hypotheses/tree_model.h"

#include <cstring>
#include <ranges>

#include "estimation/linear/block_matrix.h"

namespace gridse::estimation {
namespace {

using Block = TreeModel::Block;
using Pair = TreeModel::Pair;

Pair load_pair(const double* values) { return {Vector2{values[0], values[1]}, Vector2{values[2], values[3]}}; }

void store_pair(const Pair& pair, double* values) {
  std::memcpy(values, &pair.top, sizeof(pair.top));
  std::memcpy(values + 2, &pair.bottom, sizeof(pair.bottom));
}

// Returns block * pair, in registers of four lanes.
Pair multiply_pair(const Block& block, const Pair& pair) {
  const Matrix2::Entries top = __builtin_shufflevector(pair.top, pair.top, 0, 0, 1, 1);
  const Matrix2::Entries bottom = __builtin_shufflevector(pair.bottom, pair.bottom, 0, 0, 1, 1);
  const auto sum_columns = [](Matrix2::Entries columns) {
    return __builtin_shufflevector(columns, columns, 0, 1) + __builtin_shufflevector(columns, columns, 2, 3);
  };
  return {sum_columns((block.top_left.entries * top) + (block.top_right.entries * bottom)),
          sum_columns((block.bottom_left.entries * top) + (block.bottom_right.entries * bottom))};
}

// Returns D block D' for D = diag(top, bottom).
Block transform_block(const Matrix2& top, const Matrix2& bottom, const Block& block) {
  const Matrix2 corner = top * block.top_right * bottom.transpose();
  return {top.transform_covariance(block.top_left), corner, corner.transpose(),
          bottom.transform_covariance(block.bottom_right)};
}

// Returns block D' for D = diag(top, bottom).
Block apply_gains(const Block& block, const Matrix2& top, const Matrix2& bottom) {
  return {block.top_left * top.transpose(), block.top_right * bottom.transpose(), block.bottom_left * top.transpose(),
          block.bottom_right * bottom.transpose()};
}

// Writes each column of `block` to a row of kUnknownsPerNode entries.
void store_columns(const Block& block, double* rows) {
  const auto store_pair = [](const Matrix2& top, const Matrix2& bottom, double* target) {
    Panel<4, 4>{__builtin_shufflevector(top.entries, bottom.entries, 0, 1, 4, 5)}.store(target);
    Panel<4, 4>{__builtin_shufflevector(top.entries, bottom.entries, 2, 3, 6, 7)}.store(target + kUnknownsPerNode);
  };
  store_pair(block.top_left, block.bottom_left, rows);
  store_pair(block.top_right, block.bottom_right, rows + (std::size_t{2} * kUnknownsPerNode));
}

}  // namespace

TreeModel::TreeModel(ScratchVector<Node> nodes)
    : factors_(nodes.size()), responses_(nodes.size()), parents_(nodes.size()), covariances_(nodes.size()) {
  means_.reserve((kUnknownsPerNode * nodes.size()) + kUsualSumCount);
  means_.resize(kUnknownsPerNode * nodes.size());
  run_vectorized<4>([&]<std::size_t>() {
    for (std::size_t index = nodes.size(); index-- > 0;) {
      const Node& node = nodes[index];
      const Block inverse = (Block::create_identity() - node.bus * node.branch).invert();
      parents_[index] = node.parent;
      factors_[index] = {node.branch, inverse, inverse * node.bus, node.potential_gain, node.export_gain};
      store_pair(node.bus_right_side, &means_[get_unknown(index, kPotential)]);
      store_pair(node.branch_right_side, &means_[get_unknown(index, kDropMultiplier)]);
      if (node.parent == kNoIndex) continue;
      Block& parent = nodes[node.parent].bus;
      parent = parent + transform_block(node.potential_gain, node.export_gain, factors_[index].message);
    }
    for (std::size_t index = 0; const Factor& factor : factors_) {
      const Index parent = parents_[index];
      const Block transposed = factor.inverse.transpose();
      const Block bus = apply_gains(transposed, factor.potential_gain, factor.export_gain);
      const Block branch = apply_gains(factor.message, -factor.potential_gain, -factor.export_gain);
      store_columns(bus, responses_[index].rows[0].data());
      store_columns(branch, responses_[index].rows[0].data() + kDropMultiplier);
      const Block covariance = parent == kNoIndex ? Block{} : covariances_[parent][0];
      const Block spread = bus * covariance;
      covariances_[index++] = {(spread * bus.transpose()) - (factor.branch * factor.inverse),
                               transposed + (spread * branch.transpose()),
                               (branch * covariance * branch.transpose()) - factor.message};
    }
  });
  std::vector<std::uint8_t> has_values(nodes.size(), 1);
  solve_system(means_, has_values);
}

double TreeModel::compute_parent_covariance(Index bus_unknown, Index branch_unknown) const {
  const Index node = branch_unknown / kUnknownsPerNode;
  if (parents_[node] != bus_unknown / kUnknownsPerNode) return 0;
  double sum = 0;
  for (Index other = get_unknown(parents_[node], kPotential); const auto& row : responses_[node].rows)
    sum += get_covariance(bus_unknown, other++) * row[branch_unknown % kUnknownsPerNode];
  return sum;
}

void TreeModel::eliminate_node(std::size_t node, double* values) const {
  const Factor& factor = factors_[node];
  double* const bus = values + get_unknown(node, kPotential);
  const Pair offset = load_pair(bus + kDropMultiplier);
  const Pair branch = multiply_pair(factor.inverse, load_pair(bus)) - multiply_pair(factor.message, offset);
  store_pair(offset - multiply_pair(factor.branch, branch), bus);
  store_pair(branch, bus + kDropMultiplier);
  if (parents_[node] == kNoIndex) return;
  double* const parent = values + get_unknown(parents_[node], kPotential);
  store_pair(load_pair(parent) + Pair{factor.potential_gain * branch.top, factor.export_gain * branch.bottom}, parent);
}

template <std::size_t kLaneCount>
void TreeModel::substitute_node(std::size_t node, double* values) const {
  using Kernel = BlockKernel<kLaneCount, kUnknownsPerNode>;
  if (parents_[node] == kNoIndex) return;
  double* const own = values + get_unknown(node, kPotential);
  (Kernel::Row::load(own) +
   Kernel::multiply_vector(values + get_unknown(parents_[node], kPotential), responses_[node].rows[0].data(), 4))
      .store(own);
}

void TreeModel::solve_system(std::span<double> values, std::span<std::uint8_t> has_values) const {
  run_vectorized([&]<std::size_t kLaneCount>() {
    for (std::size_t node = parents_.size(); node-- > 0;) {
      if (has_values[node] == 0) continue;
      eliminate_node(node, values.data());
      if (parents_[node] != kNoIndex) has_values[parents_[node]] = 1;
    }
    for (std::size_t node = 0; node < parents_.size(); ++node) substitute_node<kLaneCount>(node, values.data());
  });
}

// Each node waits for the one before it, so the columns take turns.
void TreeModel::solve_path(std::span<double* const> columns, std::span<const Index> path) const {
  run_vectorized([&]<std::size_t kLaneCount>() {
    for (const Index node : path) {
      for (double* const values : columns) eliminate_node(node, values);
    }
    for (const Index node : path | std::views::reverse) {
      for (double* const values : columns) substitute_node<kLaneCount>(node, values);
    }
  });
}

}  // namespace gridse::estimation
