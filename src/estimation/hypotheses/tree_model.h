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
#include <memory>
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
inline constexpr Index kUnknownsPerBus = 4;
inline constexpr std::size_t kUsualSumCount = 4;

constexpr Index get_unknown(Index node, Quantity quantity, Index component = 0) {
  return (kUnknownsPerNode * node) + quantity + component;
}

struct Coefficient {
  Index unknown = 0;
  double value = 0;
};

// K^-1 g for a direction g.
struct Column {
  // Which entries are set: those of one path's nodes, those of all nodes, or those of the model's sums too.
  enum Extent : std::uint8_t { kPath, kNodes, kSums };

  // Leaves the values of the nodes uninitialized.
  Column(Extent column_extent, std::size_t node_count);

  void copy_potentials();

  Extent extent;
  ScratchBuffer<double> values;
  ScratchBuffer<double> potentials;  // a copy of each node's first value, except for a path
};

// By node: the weights of its balance multiplier in a long direction.
using BalanceWeights = ScratchVector<Vector2>;

class TreeModel {
 public:
  using Block = Matrix4<Matrix2>;
  using Pair = Vector4<Matrix2>;

  struct Node {
    // On (u, lambda): [information of the readings, B'; B, -covariance of the injection].
    Block bus{};
    // On (mu, f): [-covariance of the drop, -Z; -Z', information of the readings].
    Block branch{};
    Pair bus_right_side{};
    Pair branch_right_side{};
    Matrix2 export_gain{};      // A
    double potential_gain = 0;  // N = diag(this, 1)
    Index parent = kNoIndex;    // a smaller index
  };

  // Each of `sums` gets a further unknown, which stands for that weighted sum of others.
  explicit TreeModel(ScratchVector<Node> nodes, std::span<const BalanceWeights> sums = {});

  [[nodiscard]] std::size_t get_node_count() const { return parents_.size(); }
  // Those of the nodes' unknowns, and then those of the sums.
  [[nodiscard]] const ScratchBuffer<double>& get_means() const { return means_.values; }
  // The mean of the first component of each node's potential.
  [[nodiscard]] std::span<const double> get_potentials() const { return means_.potentials; }
  [[nodiscard]] Index get_sum_unknown(std::size_t index) const { return (kUnknownsPerNode * get_node_count()) + index; }
  [[nodiscard]] const std::shared_ptr<Column>& get_sum_column(std::size_t index) const { return sum_columns_[index]; }
  // Returns the covariances of the unknown `column` of a node with its unknowns from `row` on. If `column` is of the
  // branch, `row` must be too.
  [[nodiscard]] const double* get_covariances(Index node, Index row, Index column) const {
    static constexpr std::array<std::uint8_t, kUnknownsPerNode> kColumnStarts{0, 8, 16, 24, 28, 32, 36, 40};
    return &covariances_[node].entries[kColumnStarts[column] + row];
  }
  // Returns one entry. The unknowns must be of one node, of two trees, or of a branch and of its parent's bus.
  [[nodiscard]] double get_covariance(Index first, Index second) const {
    if (first / kUnknownsPerNode != second / kUnknownsPerNode)
      return compute_parent_covariance(std::min(first, second), std::max(first, second));
    return *get_covariances(first / kUnknownsPerNode, std::max(first, second) % kUnknownsPerNode,
                            std::min(first, second) % kUnknownsPerNode);
  }
  // Replaces each of `columns` by its product with the inverse of K. `has_values` is by node, and is set for each whose
  // values are not all 0.
  void solve_system(std::span<double* const> columns, std::span<std::uint8_t> has_values) const;
  // The same for several columns that are 0 outside `path`, which leads from a node to its root. No other values are
  // read or written.
  void solve_path(std::span<double* const> columns, std::span<const Index> path) const;
  // Adds the first component of each node's potential in K^-1 `direction` to `potentials`.
  void add_potentials(std::span<const Coefficient> direction, std::span<double> potentials) const;

 private:
  // A column-major matrix with one column for each unknown of a bus.
  struct alignas(64) BusColumns {
    std::array<double, std::size_t{kUnknownsPerBus} * kUnknownsPerNode> entries;
  };

  // The columns of the bus's unknowns, and then the branch's own block.
  struct alignas(64) Covariance {
    std::array<double, kUnknownsPerBus*(kUnknownsPerNode + kUnknownsPerBus)> entries;
  };

  void factorize_node(std::size_t index);
  template <std::size_t kLaneCount>
  void add_parent_covariance(std::size_t index);
  [[nodiscard]] double compute_parent_covariance(Index bus_unknown, Index branch_unknown) const;

  // The steps of the two sweeps. The first leaves at a node its unknowns if its parent's are 0, and returns what it
  // adds to the right side of the parent's bus.
  template <std::size_t kLaneCount>
  Panel<4, kUnknownsPerBus> eliminate_values(std::size_t node, double* values) const;
  template <std::size_t kLaneCount>
  void eliminate_node(std::size_t node, std::span<double* const> columns) const;
  template <std::size_t kLaneCount>
  void substitute_node(std::size_t node, std::span<double* const> columns) const;

  ScratchVector<Node> nodes_;  // after the elimination of their children
  ScratchBuffer<Index> parents_;
  // The change of a node's unknowns with the right side of its bus, while its parent's unknowns are 0.
  ScratchBuffer<BusColumns> local_inverses_;
  ScratchBuffer<BusColumns> responses_;  // the change of a node's unknowns with those of its parent's bus
  ScratchBuffer<Covariance> covariances_;
  Column means_;
  std::vector<std::shared_ptr<Column>> sum_columns_;
};

}  // namespace gridse::estimation
