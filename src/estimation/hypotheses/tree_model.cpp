#include "estimation/hypotheses/tree_model.h"

namespace gridse::estimation {
namespace {

using Block = TreeModel::Block;
using Pair = TreeModel::Pair;

Pair load_pair(const double* values) { return {Vector2{values[0], values[1]}, Vector2{values[2], values[3]}}; }

void store_pair(const Pair& pair, double* values) {
  std::ranges::copy(std::array{pair.top[0], pair.top[1], pair.bottom[0], pair.bottom[1]}, values);
}

// Returns D block D' for D = diag(top, bottom).
Block transform_block(const Matrix2& top, const Matrix2& bottom, const Block& block) {
  const Matrix2 corner = top * block.top_right * bottom.transpose();
  return {top.transform_covariance(block.top_left), corner, corner.transpose(),
          bottom.transform_covariance(block.bottom_right)};
}

}  // namespace

TreeModel::TreeModel(std::vector<Node> nodes)
    : factors_(nodes.size()), covariances_(nodes.size()), means_(kUnknownsPerNode * nodes.size()) {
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

void TreeModel::solve_system(std::span<double> values) const {
  const auto get_bus = [&](std::size_t node) { return &values[get_unknown(node, kPotential)]; };
  const auto get_branch = [&](std::size_t node) { return &values[get_unknown(node, kDropMultiplier)]; };
  run_vectorized<4>([&]<std::size_t>() {
    // Leaves at each bus the unknowns of its branch for a parent whose unknowns are 0.
    for (std::size_t index = factors_.size(); index-- > 0;) {
      const Factor& factor = factors_[index];
      if (std::all_of(get_bus(index), get_bus(index) + kUnknownsPerNode, [](double value) { return value == 0; }))
        continue;
      const Pair branch = factor.inverse * load_pair(get_bus(index)) - factor.message * load_pair(get_branch(index));
      store_pair(branch, get_bus(index));
      if (factor.parent == kNoIndex) continue;
      const Pair term{factor.potential_gain * branch.top, factor.export_gain * branch.bottom};
      store_pair(load_pair(get_bus(factor.parent)) + term, get_bus(factor.parent));
    }
    for (std::size_t index = 0; index < factors_.size(); ++index) {
      const Factor& factor = factors_[index];
      const Pair parent = factor.parent == kNoIndex ? Pair{} : load_pair(get_bus(factor.parent));
      const Pair term{factor.potential_gain * parent.top, factor.export_gain.transpose() * parent.bottom};
      const Pair branch = load_pair(get_bus(index)) - factor.message * term;
      store_pair(load_pair(get_branch(index)) + term - factor.branch * branch, get_bus(index));
      store_pair(branch, get_branch(index));
    }
  });
}

}  // namespace gridse::estimation
