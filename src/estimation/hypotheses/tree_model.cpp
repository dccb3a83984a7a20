#include "estimation/hypotheses/tree_model.h"

#include <bit>
#include <cstring>
#include <ranges>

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

}  // namespace

TreeModel::TreeModel(std::vector<Node> nodes)
    : factors_(nodes.size(), boost::container::default_init),
      covariances_(nodes.size(), boost::container::default_init) {
  means_.reserve((kUnknownsPerNode * nodes.size()) + kUsualSumCount);
  means_.resize(kUnknownsPerNode * nodes.size());
  run_vectorized<4>([&]<std::size_t>() {
    for (std::size_t index = nodes.size(); index-- > 0;) {
      const Node& node = nodes[index];
      const Block inverse = (Block::create_identity() - node.bus * node.branch).invert();
      factors_[index] = {node.parent, node.branch, inverse, inverse * node.bus, node.potential_gain, node.export_gain};
      store_pair(node.bus_right_side, &means_[get_unknown(index, kPotential)]);
      store_pair(node.branch_right_side, &means_[get_unknown(index, kDropMultiplier)]);
      if (node.parent == kNoIndex) continue;
      Block& parent = nodes[node.parent].bus;
      parent = parent + transform_block(node.potential_gain, node.export_gain, factors_[index].message);
    }
    for (std::size_t index = 0; const Factor& factor : factors_) {
      const Block parent =
          factor.parent == kNoIndex
              ? Block{}
              : transform_block(factor.potential_gain, factor.export_gain.transpose(), covariances_[factor.parent][0]);
      const Block transposed = factor.inverse.transpose();
      const Block spread = transposed * parent;
      covariances_[index++] = {(spread - factor.branch) * factor.inverse, transposed - spread * factor.message,
                               factor.message * parent * factor.message - factor.message};
    }
  });
  solve_system(means_);
}

double TreeModel::compute_parent_covariance(Index bus_unknown, Index branch_unknown) const {
  const Factor& factor = factors_[branch_unknown / kUnknownsPerNode];
  if (factor.parent != bus_unknown / kUnknownsPerNode) return 0;
  std::array<double, 4> values{};
  values[bus_unknown % 4] = 1;
  const Pair parent = multiply_pair(covariances_[factor.parent][0], load_pair(values.data()));
  store_pair(multiply_pair(factor.message,
                           {factor.potential_gain * parent.top, factor.export_gain.transpose() * parent.bottom}),
             values.data());
  return -values[branch_unknown % 4];
}

void TreeModel::eliminate_node(std::size_t node, std::span<double> values) const {
  const Factor& factor = factors_[node];
  double* const bus = &values[get_unknown(node, kPotential)];
  const Pair branch = multiply_pair(factor.inverse, load_pair(bus)) -
                      multiply_pair(factor.message, load_pair(&values[get_unknown(node, kDropMultiplier)]));
  store_pair(branch, bus);
  if (factor.parent == kNoIndex) return;
  double* const parent = &values[get_unknown(factor.parent, kPotential)];
  store_pair(load_pair(parent) + Pair{factor.potential_gain * branch.top, factor.export_gain * branch.bottom}, parent);
}

void TreeModel::substitute_node(std::size_t node, std::span<double> values) const {
  const Factor& factor = factors_[node];
  double* const bus = &values[get_unknown(node, kPotential)];
  double* const branch_values = &values[get_unknown(node, kDropMultiplier)];
  const Pair parent = factor.parent == kNoIndex ? Pair{} : load_pair(&values[get_unknown(factor.parent, kPotential)]);
  const Pair term{factor.potential_gain * parent.top, factor.export_gain.transpose() * parent.bottom};
  const Pair branch = load_pair(bus) - multiply_pair(factor.message, term);
  store_pair(load_pair(branch_values) + term - multiply_pair(factor.branch, branch), bus);
  store_pair(branch, branch_values);
}

void TreeModel::solve_system(std::span<double> values) const {
  run_vectorized<4>([&]<std::size_t>() {
    for (std::size_t node = factors_.size(); node-- > 0;) {
      std::uint64_t bits = 0;
      for (const double value : values.subspan(get_unknown(node, kPotential)).first<kUnknownsPerNode>())
        bits |= std::bit_cast<std::uint64_t>(value);
      if (bits != 0) eliminate_node(node, values);
    }
    for (std::size_t node = 0; node < factors_.size(); ++node) substitute_node(node, values);
  });
}

void TreeModel::solve_path(std::span<double> values, std::span<const Index> path) const {
  run_vectorized<4>([&]<std::size_t>() {
    for (const Index node : path) eliminate_node(node, values);
    for (const Index node : path | std::views::reverse) substitute_node(node, values);
  });
}

}  // namespace gridse::estimation
