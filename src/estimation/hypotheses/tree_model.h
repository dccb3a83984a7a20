#pragma once

// The branch flow equations of one feeder, linearized and with Gaussian errors, on a forest. A node is a bus with the
// branch to its parent. With its potential u = (|V|^2 / 2, arg V) and the power f that it exports into that branch:
//
//   balance   f + B u - injection - sum of A f over its children = error       multiplier lambda
//   drop      u - Z f - N u of its parent - offset = error                     multiplier mu
//
// Readings of powers and magnitudes are linear in these, so one linearization holds for other switch states too.
// The posterior solves the symmetric system K x = b in all four pairs. Adding t g to b changes the log evidence by
// t g'x + t^2 g' K^-1 g / 2. At a multiplier, t is an extra injection or an extra rise of the potential.

#include <array>
#include <span>
#include <vector>

#include "estimation/linear/matrix2.h"
#include "estimation/linear/matrix4.h"
#include "estimation/linear/scratch.h"
#include "estimation/rows/row.h"

namespace gridse::estimation {

// The first of the two components of each pair of a node's unknowns.
enum Quantity : std::uint8_t { kPotential = 0, kBalanceMultiplier = 2, kDropMultiplier = 4, kExport = 6 };
inline constexpr Index kUnknownsPerNode = 8;
inline constexpr std::size_t kUsualSumCount = 4;

constexpr Index get_unknown(Index node, Quantity quantity, Index component = 0) {
  return (kUnknownsPerNode * node) + quantity + component;
}

class TreeModel {
 public:
  using Block = Matrix4<Matrix2>;
  using Pair = Vector4<Matrix2>;

  struct Node {
    Index parent = kNoIndex;  // a smaller index
    // On (u, lambda): [information of the readings, B'; B, -covariance of the injection].
    Block bus{};
    Pair bus_right_side{};
    // On (mu, f): [-covariance of the drop, -Z; -Z', information of the readings].
    Block branch{};
    Pair branch_right_side{};
    Matrix2 potential_gain{};  // N
    Matrix2 export_gain{};     // A
  };

  explicit TreeModel(ScratchVector<Node> nodes);

  [[nodiscard]] std::size_t get_node_count() const { return factors_.size(); }
  // Those of the nodes' unknowns, and then those of add_sum.
  [[nodiscard]] const ScratchVector<double>& get_means() const { return means_; }
  // Returns the index of a further unknown with `mean`, which stands for a weighted sum of others.
  Index add_sum(double mean) {
    means_.push_back(mean);
    return means_.size() - 1;
  }
  // Returns a block of the inverse of K. `row` must not exceed `column`.
  [[nodiscard]] const Matrix2& get_covariance(Index node, Index row, Index column) const {
    static constexpr std::array kCorners{&Block::top_left, &Block::top_right, &Block::bottom_left,
                                         &Block::bottom_right};
    return covariances_[node][(row / 4) + (column / 4)].*kCorners[(row & 2U) + (column % 4 / 2)];
  }
  // Returns one entry. The unknowns must be of one node, of two trees, or of a branch and of its parent's bus.
  [[nodiscard]] double get_covariance(Index first, Index second) const {
    if (first / kUnknownsPerNode != second / kUnknownsPerNode)
      return compute_parent_covariance(std::min(first, second), std::max(first, second));
    const Index row = std::min(first, second) % kUnknownsPerNode;
    const Index column = std::max(first, second) % kUnknownsPerNode;
    return get_covariance(first / kUnknownsPerNode, row, column)(static_cast<int>(row % 2),
                                                                 static_cast<int>(column % 2));
  }
  // Replaces `values` by its product with the inverse of K. `has_values` is by node, and is set for each whose values
  // are not all 0.
  void solve_system(std::span<double> values, std::span<std::uint8_t> has_values) const;
  // The same for several columns that are 0 outside `path`, which leads from a node to its root. No other values are
  // read or written.
  void solve_path(std::span<double* const> columns, std::span<const Index> path) const;

 private:
  // With M and E as the blocks of a bus and its branch after the elimination of its children:
  struct Factor {
    Block branch;   // E
    Block inverse;  // (I - M E)^-1
    Block message;  // (I - M E)^-1 M
    Matrix2 potential_gain;
    Matrix2 export_gain;
  };

  [[nodiscard]] double compute_parent_covariance(Index bus_unknown, Index branch_unknown) const;

  // By unknown of the parent's bus: the change of a node's unknowns.
  struct alignas(64) Response {
    std::array<std::array<double, kUnknownsPerNode>, 4> rows;
  };

  // The steps of the two sweeps. The first leaves at a node its unknowns if its parent's are 0.
  void eliminate_node(std::size_t node, double* values) const;
  template <std::size_t kLaneCount>
  void substitute_node(std::size_t node, double* values) const;

  ScratchBuffer<Factor> factors_;
  ScratchBuffer<Response> responses_;
  std::vector<Index> parents_;
  // Of the bus, of the bus with the branch, and of the branch.
  ScratchBuffer<std::array<Block, 3>> covariances_;
  ScratchVector<double> means_;
};

}  // namespace gridse::estimation
