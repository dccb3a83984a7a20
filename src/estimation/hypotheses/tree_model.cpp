#include "estimation/hypotheses/tree_model.h"

#include <ranges>

namespace gridse::estimation {
namespace {

using Block = TreeModel::Block;
using Pair = TreeModel::Pair;
using Quad = Panel<4, kUnknownsPerBus>;
using QuadColumns = std::array<Quad, kUnknownsPerBus>;
template <std::size_t kLaneCount>
using NodeValues = Panel<kLaneCount, kUnknownsPerNode>;

Quad join_pair(const Pair& pair) { return {__builtin_shufflevector(pair.top, pair.bottom, 0, 1, 2, 3)}; }

template <std::size_t kLaneCount>
Quad get_branch_values(const NodeValues<kLaneCount>& values) {
  if constexpr (kLaneCount == kUnknownsPerNode) {
    return {__builtin_shufflevector(values.lanes, values.lanes, 4, 5, 6, 7)};
  } else if constexpr (kLaneCount == kUnknownsPerBus) {
    return values.high;
  } else {
    return {__builtin_shufflevector(values.high.low.lanes, values.high.high.lanes, 0, 1, 2, 3)};
  }
}

QuadColumns split_columns(const Block& block) {
  const auto split = [](const Matrix2& top, const Matrix2& bottom) {
    return std::pair(Quad{__builtin_shufflevector(top.entries, bottom.entries, 0, 1, 4, 5)},
                     Quad{__builtin_shufflevector(top.entries, bottom.entries, 2, 3, 6, 7)});
  };
  const auto [first, second] = split(block.top_left, block.bottom_left);
  const auto [third, fourth] = split(block.top_right, block.bottom_right);
  return {first, second, third, fourth};
}

// Takes the first rows of the four columns of a node's unknowns at `entries`.
template <typename Rows>
std::array<Rows, kUnknownsPerBus> load_columns(const double* entries) {
  constexpr std::size_t kStride = kUnknownsPerNode;
  return {Rows::load(entries), Rows::load(entries + kStride), Rows::load(entries + (2 * kStride)),
          Rows::load(entries + (3 * kStride))};
}

void store_columns(const QuadColumns& columns, double* entries, std::size_t stride = kUnknownsPerNode) {
  visit_unrolled<kUnknownsPerBus>([&](std::size_t column) { columns[column].store(entries + (column * stride)); });
}

// Returns the product with the vector of four `factors` that are `stride` apart.
template <typename Rows>
Rows multiply_columns(const std::array<Rows, kUnknownsPerBus>& columns, const double* factors, std::size_t stride = 1) {
  return ((columns[0] * factors[0]) + (columns[1] * factors[stride])) +
         ((columns[2] * factors[2 * stride]) + (columns[3] * factors[3 * stride]));
}

// Returns G block G' for the gains G = diag(N, A) of `node`.
Block transform_block(const TreeModel::Node& node, const Block& block) {
  const double gain = node.potential_gain;
  const Matrix2 corner{(block.top_right * node.export_gain.transpose()).entries * Matrix2::Entries{gain, 1, gain, 1}};
  return {{block.top_left.entries * Matrix2::Entries{gain * gain, gain, gain, 1}},
          corner,
          corner.transpose(),
          node.export_gain.transform_covariance(block.bottom_right)};
}

// Returns columns G'.
QuadColumns apply_gains(const TreeModel::Node& node, const QuadColumns& columns) {
  const Matrix2& gain = node.export_gain;
  return {columns[0] * node.potential_gain, columns[1], (columns[2] * gain(0, 0)) + (columns[3] * gain(0, 1)),
          (columns[2] * gain(1, 0)) + (columns[3] * gain(1, 1))};
}

// Returns G values.
Quad apply_gains(const TreeModel::Node& node, const Quad& values) {
  const Matrix2::Entries gains = node.export_gain.entries;
  const Matrix2::Entries potential{node.potential_gain, 1, 0, 0};
  const Matrix2::Entries exchanged = __builtin_shufflevector(values.lanes, values.lanes, 1, 0, 3, 2);
  return {(values.lanes * __builtin_shufflevector(potential, gains, 0, 1, 4, 7)) +
          (exchanged * __builtin_shufflevector(potential, gains, 2, 3, 6, 5))};
}

// Completes `column`, which has the values of the nodes.
void append_sums(std::span<const BalanceWeights> sums, Column& column) {
  column.copy_potentials();
  for (const BalanceWeights& weights : sums) {
    Vector2 sum{};
    for (Index node = 0; node < weights.size(); ++node)
      sum += weights[node] * Panel<2, 2>::load(&column.values[get_unknown(node, kBalanceMultiplier)]).lanes;
    column.values.push_back(sum_entries(sum));
  }
}

}  // namespace

Column::Column(Extent column_extent, std::size_t node_count) : extent(column_extent) {
  values.reserve((kUnknownsPerNode * node_count) + kUsualSumCount);
  values.resize(kUnknownsPerNode * node_count);
}

void Column::copy_potentials() {
  potentials.resize(values.size() / kUnknownsPerNode);
  for (Index node = 0; node < potentials.size(); ++node) potentials[node] = values[get_unknown(node, kPotential)];
}

TreeModel::TreeModel(ScratchVector<Node> nodes, std::span<const BalanceWeights> sums)
    : nodes_(std::move(nodes)),
      parents_(nodes_.size()),
      local_inverses_(nodes_.size()),
      responses_(nodes_.size()),
      covariances_(nodes_.size()),
      means_(Column::kSums, nodes_.size()) {
  std::vector<double*> columns{means_.values.data()};
  for (const BalanceWeights& weights : sums) {
    double* const values =
        sum_columns_.emplace_back(std::make_shared<Column>(Column::kSums, nodes_.size()))->values.data();
    for (Index node = 0; node < nodes_.size(); ++node) {
      Panel<2, kUnknownsPerNode>().store(values + get_unknown(node, kPotential));
      Panel<2, 2>{weights[node]}.store(values + get_unknown(node, kBalanceMultiplier));
    }
    columns.push_back(values);
  }
  run_vectorized([&]<std::size_t kLaneCount>() {
    for (std::size_t index = nodes_.size(); index-- > 0;) factorize_node(index);
    for (std::size_t index = nodes_.size(); index-- > 0;) eliminate_node<kLaneCount>(index, columns);
    for (std::size_t index = 0; index < nodes_.size(); ++index) {
      add_parent_covariance<kLaneCount>(index);
      substitute_node<kLaneCount>(index, columns);
    }
  });
  append_sums(sums, means_);
  for (const std::shared_ptr<Column>& column : sum_columns_) append_sums(sums, *column);
}

// With M and E as the blocks of the bus and the branch, and P = (I - M E)^-1, the inverse of the node's own block is
// [-E P, P'; P, -P M].
void TreeModel::factorize_node(std::size_t index) {
  const Node& node = nodes_[index];
  const Block inverse = (Block::create_identity() - node.bus * node.branch).invert();
  const Block message = inverse * node.bus;
  parents_[index] = node.parent;
  if (node.parent != kNoIndex) nodes_[node.parent].bus = nodes_[node.parent].bus + transform_block(node, message);
  double* const local_inverse = local_inverses_[index].entries.data();
  store_columns(split_columns(Block{} - node.branch * inverse), local_inverse);
  store_columns(split_columns(inverse), local_inverse + kUnknownsPerBus);
  const QuadColumns branch_inverse = split_columns(Block{} - message);
  store_columns(branch_inverse, &covariances_[index].entries[std::size_t{kUnknownsPerBus} * kUnknownsPerNode],
                kUnknownsPerBus);
  store_columns(apply_gains(node, split_columns(inverse.transpose())), responses_[index].entries.data());
  store_columns(apply_gains(node, branch_inverse), &responses_[index].entries[kUnknownsPerBus]);
  join_pair(node.bus_right_side).store(&means_.values[get_unknown(index, kPotential)]);
  join_pair(node.branch_right_side).store(&means_.values[get_unknown(index, kDropMultiplier)]);
}

template <std::size_t kLaneCount>
void TreeModel::add_parent_covariance(std::size_t index) {
  const double* const local_inverse = local_inverses_[index].entries.data();
  double* const covariance = covariances_[index].entries.data();
  if (parents_[index] == kNoIndex) {
    std::ranges::copy(local_inverses_[index].entries, covariance);
    return;
  }
  const double* const parent = covariances_[parents_[index]].entries.data();
  using Values = NodeValues<kLaneCount>;
  const double* const response = responses_[index].entries.data();
  const auto response_columns = load_columns<Values>(response);
  std::array<Values, kUnknownsPerBus> spread;
  QuadColumns branch_spread;
  visit_unrolled<kUnknownsPerBus>([&](std::size_t column) {
    spread[column] = multiply_columns(response_columns, parent + (column * kUnknownsPerNode));
    branch_spread[column] = get_branch_values(spread[column]);
  });
  visit_unrolled<kUnknownsPerBus>([&](std::size_t column) {
    const std::size_t first = column * kUnknownsPerNode;
    (Values::load(local_inverse + first) + multiply_columns(spread, response + column, kUnknownsPerNode))
        .store(covariance + first);
    double* const own = covariance + (kUnknownsPerBus * (kUnknownsPerNode + column));
    (Quad::load(own) + multiply_columns(branch_spread, response + kUnknownsPerBus + column, kUnknownsPerNode))
        .store(own);
  });
}

double TreeModel::compute_parent_covariance(Index bus_unknown, Index branch_unknown) const {
  const Index node = branch_unknown / kUnknownsPerNode;
  if (parents_[node] != bus_unknown / kUnknownsPerNode) return 0;
  const Index row = branch_unknown % kUnknownsPerNode;
  double sum = 0;
  for (Index column = 0; column < kUnknownsPerBus; ++column) {
    sum += get_covariance(bus_unknown, get_unknown(parents_[node], kPotential) + column) *
           responses_[node].entries[(column * kUnknownsPerNode) + row];
  }
  return sum;
}

// A right side of the branch is an offset of the bus's unknowns. Few columns have one.
template <std::size_t kLaneCount>
Quad TreeModel::eliminate_values(std::size_t node, double* values) const {
  const double* const offsets = values + kUnknownsPerBus;
  const Quad offset = Quad::load(offsets);
  const auto get_bits = [&](std::size_t index) { return std::bit_cast<std::uint64_t>(offsets[index]); };
  const bool has_offset = (get_bits(0) | get_bits(1) | get_bits(2) | get_bits(3)) != 0;
  if (has_offset) (Quad::load(values) - multiply_columns(split_columns(nodes_[node].bus), offsets)).store(values);
  const auto solution =
      multiply_columns(load_columns<NodeValues<kLaneCount>>(local_inverses_[node].entries.data()), values);
  solution.store(values);
  if (has_offset) (Quad::load(values) + offset).store(values);
  return apply_gains(nodes_[node], get_branch_values(solution));
}

template <std::size_t kLaneCount>
void TreeModel::eliminate_node(std::size_t node, std::span<double* const> columns) const {
  const Index parent = parents_[node];
  for (double* const values : columns) {
    const Quad change = eliminate_values<kLaneCount>(node, values + get_unknown(node, kPotential));
    if (parent == kNoIndex) continue;
    double* const target = values + get_unknown(parent, kPotential);
    (Quad::load(target) + change).store(target);
  }
}

template <std::size_t kLaneCount>
void TreeModel::substitute_node(std::size_t node, std::span<double* const> columns) const {
  using Values = NodeValues<kLaneCount>;
  const Index parent = parents_[node];
  if (parent == kNoIndex) return;
  const auto response = load_columns<Values>(responses_[node].entries.data());
  for (double* const values : columns) {
    double* const own = values + get_unknown(node, kPotential);
    (Values::load(own) + multiply_columns(response, values + get_unknown(parent, kPotential))).store(own);
  }
}

void TreeModel::solve_system(std::span<double* const> columns, std::span<std::uint8_t> has_values) const {
  run_vectorized([&]<std::size_t kLaneCount>() {
    for (std::size_t node = parents_.size(); node-- > 0;) {
      if (has_values[node] == 0) continue;
      eliminate_node<kLaneCount>(node, columns);
      if (parents_[node] != kNoIndex) has_values[parents_[node]] = 1;
    }
    for (std::size_t node = 0; node < parents_.size(); ++node) substitute_node<kLaneCount>(node, columns);
  });
}

// Each node waits for the one before it, so the columns take turns.
void TreeModel::solve_path(std::span<double* const> columns, std::span<const Index> path) const {
  run_vectorized([&]<std::size_t kLaneCount>() {
    for (const Index node : path) eliminate_node<kLaneCount>(node, columns);
    for (const Index node : path | std::views::reverse) substitute_node<kLaneCount>(node, columns);
  });
}

void TreeModel::add_potentials(std::span<const Coefficient> direction, std::span<double> potentials) const {
  ScratchBuffer<double> buses(kUnknownsPerBus * parents_.size());
  std::ranges::fill(buses, 0.0);
  run_vectorized([&]<std::size_t kLaneCount>() {
    const auto get_bus = [&](std::size_t node) { return &buses[kUnknownsPerBus * node]; };
    // The solutions of the runs of coefficients at one node add up.
    for (auto next = direction.begin(); next != direction.end();) {
      Index node = next->unknown / kUnknownsPerNode;
      alignas(NodeValues<kLaneCount>) std::array<double, kUnknownsPerNode> values{};
      for (; next != direction.end() && next->unknown / kUnknownsPerNode == node; ++next)
        values[next->unknown % kUnknownsPerNode] += next->value;
      for (; node != kNoIndex; node = parents_[node]) {
        const Quad change = eliminate_values<kLaneCount>(node, values.data());
        (Quad::load(get_bus(node)) + Quad::load(values.data())).store(get_bus(node));
        change.store(values.data());
        Quad().store(&values[kUnknownsPerBus]);
      }
    }
    for (std::size_t node = 0; node < parents_.size(); ++node) {
      Quad own = Quad::load(get_bus(node));
      if (const Index parent = parents_[node]; parent != kNoIndex)
        own = own + multiply_columns(load_columns<Quad>(responses_[node].entries.data()), get_bus(parent));
      own.store(get_bus(node));
      potentials[node] += own.lanes[0];
    }
  });
}

}  // namespace gridse::estimation
