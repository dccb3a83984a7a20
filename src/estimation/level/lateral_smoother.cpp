#include "estimation/level/lateral_smoother.h"

#include <ranges>

namespace gridse::estimation {
namespace {

// The upper triangle and the vector of a state, beginning with the entries of the voltage.
constexpr std::size_t kPackedSize = 16;
template <typename Real>
using PackedState = std::array<Real, kPackedSize>;

template <typename Block, typename Real = Block::Scalar>
PackedState<Real> pack_state(const BasicNodeState<Block>& state) {
  const auto& [own, mixed, unused, other] = state.matrix;
  const auto& [top, bottom] = state.vector;
  return {own(0, 0),   own(0, 1),   own(1, 1),   top[0],      top[1],      other(0, 0), other(0, 1),
          other(1, 1), mixed(0, 0), mixed(1, 0), mixed(0, 1), mixed(1, 1), bottom[0],   bottom[1]};
}

template <typename Block>
BasicNodeState<Block> unpack_state(const PackedState<typename Block::Scalar>& packed) {
  const auto get_vector = [&](std::size_t first) { return typename Block::Vector{packed[first], packed[first + 1]}; };
  const Block mixed = Block::create_from_columns(get_vector(8), get_vector(10));
  return {{Block::create_symmetric(packed[0], packed[1], packed[2]), mixed, mixed.transpose(),
           Block::create_symmetric(packed[5], packed[6], packed[7])},
          {get_vector(3), get_vector(12)}};
}

NodeState transform_state(const Matrix4<Matrix2>& map, const NodeState& state) {
  return {map * state.matrix * map.transpose(), map * state.vector};
}

// An observation of a flow at the bus's end couples V and J. Substituting `shear` b for b
// removes that term.
struct Coupling {
  Matrix4<Matrix2> parent;  // F
  Matrix4<Matrix2> shear;
};

// A row's covariance, and its product with the transposed map from the row's error to that of the node's equation.
template <typename Block>
struct RowError {
  Block covariance;
  Block response;

  // The row's multiplier is -map' times the equation's, whose covariance is minus its `block` of the inverse matrix.
  [[nodiscard]] std::pair<typename Block::Vector, Block> solve_row(const Block::Vector& multiplier,
                                                                   const Block& block) const {
    return {-(response * multiplier), covariance + response.transform_covariance(block)};
  }
};

// n = N (F' p + node_offset) and b = branch_offset - K N F' p.
template <typename Block>
struct NodeConditional {
  Matrix4<Block> gain;        // N
  Matrix4<Block> admittance;  // K N
  Vector4<Block> node_offset;
  Vector4<Block> branch_offset;

  // `input` is F' p.
  [[nodiscard]] Matrix4<Block> compute_remainder(const BasicNodeState<Block>& input) const {
    return (input.matrix * admittance).subtract_from_identity();
  }
  [[nodiscard]] BasicNodeState<Block> solve_branch(const BasicNodeState<Block>& input) const {
    return {Matrix4<Block>{} - admittance * compute_remainder(input), branch_offset - admittance * input.vector};
  }
};

// One Record<Block> for each node, with an array for each of its numbers. A register holds consecutive nodes.
template <template <typename> typename Record>
class NodeColumns {
 public:
  NodeColumns(Buffer<double>& storage, std::size_t node_count)
      : stride_(round_up(node_count, 16) + 8), entries_(reserve_entries(storage, kSize * stride_)) {}

  template <typename Block>
  [[nodiscard]] Record<Block> load_records(std::size_t node) const {
    std::array<typename Block::Scalar, kSize> numbers;  // NOLINT(cppcoreguidelines-pro-type-member-init)
    visit_unrolled<kSize>([&](std::size_t index) { load_lanes(entries_ + (index * stride_) + node, numbers[index]); });
    return std::bit_cast<Record<Block>>(numbers);
  }

  template <typename Block>
  void store_records(std::size_t node, const Record<Block>& record) const {
    const auto numbers = std::bit_cast<std::array<typename Block::Scalar, kSize>>(record);
    visit_unrolled<kSize>([&](std::size_t index) { store_lanes(numbers[index], entries_ + (index * stride_) + node); });
  }

 private:
  static constexpr std::size_t kSize = sizeof(Record<Matrix2>) / sizeof(double);

  std::size_t stride_;
  double* entries_;
};

struct Workspace {
  Buffer<PackedState<double>> states;
  Buffer<Vector2> child_currents;
  std::array<Buffer<double>, 4> columns;
  std::vector<Coupling> couplings;
  std::vector<NodeState> junctions;
};

[[gnu::noinline]] Workspace& get_workspace() {
  thread_local Workspace workspace;
  return workspace;
}

template <std::size_t kLaneCount>
class Smoother {
 public:
  Smoother(const Problem& problem, const Partition& partition)
      : problem_(problem),
        partition_(partition),
        workspace_(get_workspace()),
        rows_(problem.rows.data()),
        values_(problem.values.data()),
        state_count_(partition.get_state_count()),
        states_(reserve_entries(workspace_.states, state_count_)),
        child_currents_(reserve_entries(workspace_.child_currents, state_count_)),
        branches_(workspace_.columns[0], partition.nodes.size()),
        conditionals_(workspace_.columns[1], partition.nodes.size()),
        balances_(workspace_.columns[2], partition.nodes.size()),
        drops_(workspace_.columns[3], partition.nodes.size()) {}

  // Only the recurrence goes by waves. All other steps fill every lane.
  void eliminate_nodes() const {
    std::fill(states_ + partition_.nodes.size(), states_ + state_count_, PackedState<double>{});
    std::fill_n(child_currents_, state_count_, Vector2{});
    visit_batches<kLaneCount>(std::span(partition_.nodes), [&](const NodeBatch& batch) { linearize_nodes(batch); });
    visit_batches<kLaneCount>(std::span(partition_.voltage_rows),
                              [&](const VoltageBatch& batch) { add_voltage_rows(batch); });
    workspace_.couplings.clear();
    for (const CoupledNode& coupled : partition_.coupled_nodes) workspace_.couplings.push_back(add_flow_rows(coupled));
    std::size_t coupled = 0;
    for (std::size_t wave = 1; wave < partition_.wave_starts.size(); ++wave) {
      visit_batches<kLaneCount>(get_wave(wave), [&](const NodeBatch& batch) { eliminate_batch(batch); });
      for (; coupled < workspace_.couplings.size() &&
             partition_.coupled_nodes[coupled].node < partition_.wave_starts[wave];
           ++coupled) {
        const LateralNode& node = partition_.nodes[partition_.coupled_nodes[coupled].node];
        add_state(transform_state(workspace_.couplings[coupled].parent, get_state(node.port)), node.parent);
      }
    }
    workspace_.junctions.clear();
    for (std::size_t index = state_count_ - partition_.junction_count; index < state_count_; ++index)
      workspace_.junctions.push_back(get_state(index));
  }

  void solve_nodes(std::span<const NodeState> junctions, Detail detail, Posterior& posterior) const {
    for (std::size_t index = state_count_ - junctions.size(); const NodeState& state : junctions)
      states_[index++] = pack_state(state);
    std::size_t coupled = workspace_.couplings.size();
    for (std::size_t wave = partition_.wave_starts.size(); --wave > 0;) {
      while (coupled > 0 && partition_.coupled_nodes[coupled - 1].node >= partition_.wave_starts[wave - 1]) {
        const LateralNode& node = partition_.nodes[partition_.coupled_nodes[--coupled].node];
        states_[node.port] =
            pack_state(transform_state(workspace_.couplings[coupled].parent.transpose(), get_state(node.parent)));
      }
      visit_batches<kLaneCount>(get_wave(wave), [&](const NodeBatch& batch) { solve_batch(batch); });
    }
    const Output output{posterior.steps.data(), posterior.covariances.data(), posterior.rows.data()};
    visit_batches<kLaneCount>(std::span(partition_.nodes), [&](const NodeBatch& batch) {
      store_steps(batch, output);
      if (detail == Detail::kAll) store_covariances(batch, output);
    });
    visit_batches<kLaneCount>(std::span(partition_.voltage_rows),
                              [&](const VoltageBatch& batch) { solve_voltage_rows(batch, output); });
    for (const CoupledNode& node : partition_.coupled_nodes)
      solve_coupled_branch(node, workspace_.couplings[coupled++], output);
  }

 private:
  using Real = Lanes<kLaneCount>;
  using Pair = LanePair<Real>;
  using Block = LaneMatrix<Real>;
  using State = BasicNodeState<Block>;
  using NodeBatch = Batch<Real, const LateralNode>;
  using VoltageBatch = Batch<Real, const LateralVoltageRow>;

  // The arrays of a Posterior.
  struct Output {
    Vector2* steps;
    Matrix2* covariances;
    RowStatistics* rows;
  };

  [[nodiscard]] std::span<const LateralNode> get_wave(std::size_t end) const {
    return {&partition_.nodes[partition_.wave_starts[end - 1]],
            partition_.wave_starts[end] - partition_.wave_starts[end - 1]};
  }
  [[nodiscard]] NodeState get_state(std::size_t index) const { return unpack_state<Matrix2>(states_[index]); }
  void add_state(const NodeState& state, std::size_t index) const {
    std::ranges::transform(pack_state(state), states_[index], states_[index].begin(), std::plus());
  }

  [[nodiscard]] State load_buses(const NodeBatch& batch) const {
    return unpack_state<Block>(
        batch.template load_records<kPackedSize>([&](const LateralNode& node) { return states_[node.index].data(); }));
  }
  [[nodiscard]] State load_ports(const NodeBatch& batch) const {
    return unpack_state<Block>(
        batch.template load_records<kPackedSize>([&](const LateralNode& node) { return states_[node.port].data(); }));
  }
  void store_buses(const NodeBatch& batch, const State& state) const {
    batch.store_records(pack_state(state), [&](const LateralNode& node) { return states_[node.index].data(); });
  }

  template <typename Item>
  [[nodiscard]] Pair load_values(const Batch<Real, const Item>& batch, Index Item::* variable) const {
    return batch.load_pairs([&](const Item& item) { return to_vector(values_[item.*variable]); });
  }

  // Returns the residuals and the derivatives.
  [[nodiscard]] std::pair<Pair, Block> linearize_voltage_rows(const VoltageBatch& batch) const {
    const Pair voltage = load_values(batch, &LateralVoltageRow::voltage);
    const Pair target = batch.load_pairs([&](const LateralVoltageRow& item) {
      const Row& row = rows_[item.row];
      return Vector2{row.value[0], compute_angle_residual(row, values_[item.voltage])};
    });
    const Real magnitude = compute_square_roots(voltage.compute_squared_magnitude());
    return {{target.first - magnitude, target.second}, differentiate_polar_form(voltage, magnitude)};
  }

  void add_voltage_rows(const VoltageBatch& batch) const {
    const auto [residual, derivative] = linearize_voltage_rows(batch);
    const Pair variance =
        batch.load_pairs([&](const LateralVoltageRow& item) { return rows_[item.row].total_variance; });
    const Block weighted = derivative.transpose().scale_columns({1 / variance.first, 1 / variance.second});
    const Block information = weighted * derivative;
    const Pair gradient = weighted * residual;
    batch.add_records(
        std::array<Real, 8>{information(0, 0), information(0, 1), information(1, 1), gradient.first, gradient.second},
        [&](const LateralVoltageRow& item) { return states_[item.node].data(); });
  }

  void solve_voltage_rows(const VoltageBatch& batch, const Output& output) const {
    const auto [residual, derivative] = linearize_voltage_rows(batch);
    const auto state =
        batch.template load_records<8>([&](const LateralVoltageRow& item) { return states_[item.node].data(); });
    store_statistics(batch, &LateralVoltageRow::row,
                     {residual - derivative * Pair{state[3], state[4]},
                      derivative.transform_covariance(Block::create_symmetric(state[0], state[1], state[2]))},
                     output);
  }

  template <typename Item>
  static void store_statistics(const Batch<Real, const Item>& batch, Index Item::* row,
                               const std::pair<Pair, Block>& statistics, const Output& output) {
    batch.store_pairs(statistics.first, [&](const Item& item) -> Vector2& { return output.rows[item.*row].residual; });
    batch.store_matrices(statistics.second,
                         [&](const Item& item) -> Matrix2& { return output.rows[item.*row].covariance; });
  }

  // Returns the buses' states. `current` is the sum of all that leave the bus.
  [[nodiscard]] State linearize_balances(const NodeBatch& batch, const Pair& voltage, const Pair& shunt,
                                         const Pair& current) const {
    const Pair target = batch.load_pairs([&](const LateralNode& node) {
      const Row& row = rows_[node.balance_row];
      if (problem_.settings.is_plain) [[unlikely]]
        return problem_.compute_plain_target(row);
      return row.get_target();
    });
    const Pair variance =
        batch.load_pairs([&](const LateralNode& node) { return rows_[node.balance_row].total_variance; });
    const Pair factor = voltage * (1 / voltage.compute_squared_magnitude());
    const Block map = Block::create_conjugate_product(factor);
    const Block response = map.scale_columns(variance).transpose();
    const Block derivative = Block::create_product(shunt) + Block::create_conjugate_product(factor * current);
    balances_.store_records<Block>(batch.get_items()[0].index,
                                   {Block::create_symmetric(variance.first, Real{}, variance.second), response});
    return {{Block{}, derivative.transpose(), derivative, -(map * response)}, {Pair{}, map * target - current}};
  }

  // Returns the branches' states. `voltages` is the sum of the voltages' terms in the drop row.
  [[nodiscard]] State linearize_drops(const NodeBatch& batch, const Pair& own, const Pair& voltages, Pair impedance,
                                      const Pair& current) const {
    using enum grid::Tolerance;
    const grid::Tolerances& tolerances = problem_.settings.tolerances;
    const auto load_pairs = [&](const auto& get) {
      return batch.load_pairs([&](const LateralNode& node) { return get(rows_[node.drop_row]); });
    };
    const Pair sizes = load_pairs([](const Row& row) { return Vector2{row.error_sizes[0], row.error_sizes[1]}; });
    Pair variance = load_pairs([](const Row& row) { return row.total_variance; });
    const Pair to_voltage = load_values(batch, &LateralNode::to_voltage);
    variance.first += compute_ratio_shape<Real>(to_voltage, sizes.second * square(tolerances[kRatio]));
    const Block covariance = compute_impedance_shape<Real>(to_voltage.conjugate() * impedance * current,
                                                           sizes.first * square(tolerances[kImpedance]))
                                 .add_diagonal(variance);
    impedance.first += (sizes.second > 0 ? 0 : impedance.first) * tolerances[kResistance];

    const Real own_scale = 1 / own.compute_squared_magnitude();
    const Pair inverse = own.conjugate() * own_scale;
    const Block map = Block::create_product(inverse * to_voltage * (1 / to_voltage.compute_squared_magnitude()));
    const Block response = covariance * map.transpose();
    drops_.store_records<Block>(batch.get_items()[0].index, {covariance, response});
    const Block series = Block::create_product(-impedance * own_scale);
    const Pair target = load_pairs([](const Row& row) { return row.value; });
    return {{-(map * response).mirror_triangle(), series, series.transpose(), Block{}},
            {map * target - inverse * (voltages + impedance * current), Pair{}}};
  }

  static std::array<Pair, 4> load_coefficients(const NodeBatch& batch) {
    return std::bit_cast<std::array<Pair, 4>>(
        batch.template load_records<8>([](const LateralNode& node) { return node.coefficients.data(); }));
  }

  void linearize_nodes(const NodeBatch& batch) const {
    const auto [own, parent, impedance, shunt] = load_coefficients(batch);
    const Pair voltage = load_values(batch, &LateralNode::voltage);
    const Pair current = load_values(batch, &LateralNode::current);
    batch.add_pairs(-(parent.conjugate() * current),
                    [&](const LateralNode& node) { return &child_currents_[node.parent]; });
    const Pair voltages = own * voltage + parent * load_values(batch, &LateralNode::parent_voltage);
    branches_.store_records(batch.get_items()[0].index, linearize_drops(batch, own, voltages, impedance, current));
    const Pair children = batch.load_pairs([&](const LateralNode& node) { return child_currents_[node.index]; });
    store_buses(batch,
                linearize_balances(batch, voltage, shunt, children + shunt * voltage - own.conjugate() * current));
  }

  void eliminate_batch(const NodeBatch& batch) const {
    const State branch = branches_.load_records<Block>(batch.get_items()[0].index);
    const State bus = load_buses(batch);
    const Matrix4<Block> gain = (branch.matrix * bus.matrix).subtract_from_identity().invert();
    const Matrix4<Block> admittance = (bus.matrix * gain).mirror_triangle();
    const Vector4<Block> branch_offset = gain.transpose() * bus.vector - admittance * branch.vector;
    batch.add_records(pack_state(State{admittance, branch_offset}),
                      [&](const LateralNode& node) { return states_[node.port].data(); });
    conditionals_.store_records<Block>(batch.get_items()[0].index,
                                       {gain, admittance, branch.vector - branch.matrix * bus.vector, branch_offset});
  }

  [[nodiscard]] std::span<const Index> get_flow_rows(const CoupledNode& node) const {
    return {partition_.flow_rows.data() + node.first_flow_row, node.end_flow_row - node.first_flow_row};
  }

  // Returns the factor from J to the branch's variable.
  static Complex get_current_factor(const LateralNode& node) {
    return -1.0 / Complex(node.coefficients[0], -node.coefficients[1]);
  }

  [[nodiscard]] Coupling add_flow_rows(const CoupledNode& coupled) const {
    const LateralNode& node = partition_.nodes[coupled.node];
    NodeState branch = branches_.load_records<Matrix2>(node.index);
    const Complex inverse = get_current_factor(node);
    const Matrix2 ratio =
        Matrix2::create_product(to_vector(inverse * Complex(node.coefficients[2], -node.coefficients[3])));
    Coupling coupling{{ratio, Matrix2{}, Matrix2{}, ratio}, Matrix4<Matrix2>::create_identity()};
    for (const Index index : get_flow_rows(coupled)) {
      const auto terms = problem_.get_terms(rows_[index]);
      const Linearization flow = problem_.linearize(rows_[index]);
      const Matrix2 weight = problem_.compute_weight(rows_[index]);
      const Matrix2 by_voltage = flow.differentiate(terms, 0);
      const Matrix2 by_current = flow.differentiate(terms, 1) * Matrix2::create_product(to_vector(inverse));
      const bool is_at_bus = terms[0].variable == node.voltage;
      const Matrix2 weighted = by_voltage.transpose() * weight;
      add_state({{weighted * by_voltage, Matrix2{}, Matrix2{}, Matrix2{}}, {weighted * flow.residual, Vector2{}}},
                is_at_bus ? node.index : node.parent);
      branch.matrix.bottom_right += by_current.transpose().transform_covariance(weight);
      branch.vector.bottom += by_current.transpose() * (weight * flow.residual);
      (is_at_bus ? coupling.shear : coupling.parent).top_right += -(weighted * by_current);
    }
    if (get_flow_rows(coupled).empty()) return coupling;
    branches_.store_records(node.index, transform_state(coupling.shear.transpose(), branch));
    return {coupling.parent * coupling.shear, coupling.shear};
  }

  void solve_batch(const NodeBatch& batch) const {
    const State input = load_ports(batch);
    const auto conditional = conditionals_.load_records<Block>(batch.get_items()[0].index);
    const State branch = branches_.load_records<Block>(batch.get_items()[0].index);
    store_buses(batch, {conditional.gain * (input.matrix * conditional.gain.transpose() - branch.matrix),
                        conditional.gain * (input.vector + conditional.node_offset)});
  }

  void store_steps(const NodeBatch& batch, const Output& output) const {
    const std::size_t first = batch.get_items()[0].index;
    const State bus = load_buses(batch);
    const State branch = conditionals_.load_records<Block>(first).solve_branch(load_ports(batch));
    const Pair own = load_coefficients(batch)[0];
    batch.store_pairs(bus.vector.top, [&](const LateralNode& node) -> Vector2& { return output.steps[node.voltage]; });
    batch.store_pairs(own * branch.vector.bottom * (-1 / own.compute_squared_magnitude()),
                      [&](const LateralNode& node) -> Vector2& { return output.steps[node.current]; });
    store_statistics(batch, &LateralNode::balance_row,
                     balances_.load_records<Block>(first).solve_row(bus.vector.bottom, bus.matrix.bottom_right),
                     output);
  }

  void store_covariances(const NodeBatch& batch, const Output& output) const {
    const std::size_t first = batch.get_items()[0].index;
    const State branch = conditionals_.load_records<Block>(first).solve_branch(load_ports(batch));
    for (const LateralNode& node : batch.get_items())
      output.covariances[node.voltage] = get_state(node.index).matrix.top_left;
    // Without a ratio, J is the branch's variable or its negative.
    batch.store_matrices(branch.matrix.bottom_right.mirror_triangle(),
                         [&](const LateralNode& node) -> Matrix2& { return output.covariances[node.current]; });
    store_statistics(
        batch, &LateralNode::drop_row,
        drops_.load_records<Block>(first).solve_row(branch.vector.top, branch.matrix.top_left.mirror_triangle()),
        output);
  }

  void solve_coupled_branch(const CoupledNode& coupled, const Coupling& coupling, const Output& output) const {
    const LateralNode& node = partition_.nodes[coupled.node];
    const auto conditional = conditionals_.load_records<Matrix2>(node.index);
    const NodeState input = get_state(node.port);
    const NodeState branch = transform_state(coupling.shear, conditional.solve_branch(input));
    const Matrix2 current_map = Matrix2::create_product(to_vector(get_current_factor(node)));
    output.covariances[node.current] = current_map.transform_covariance(branch.matrix.bottom_right);
    const auto [residual, covariance] =
        drops_.load_records<Matrix2>(node.index).solve_row(branch.vector.top, branch.matrix.top_left);
    output.rows[node.drop_row] = {residual, covariance};
    for (const Index row : get_flow_rows(coupled)) {
      const bool is_at_bus = problem_.get_terms(rows_[row])[0].variable == node.voltage;
      const NodeState end = get_state(is_at_bus ? node.index : node.parent);
      const Matrix2 cross = is_at_bus ? (conditional.gain * conditional.compute_remainder(input)).top_right
                                      : -(end.matrix * coupling.parent * conditional.admittance).top_right;
      solve_flow_row(row, end.matrix.top_left, cross * current_map.transpose(), output);
    }
  }

  // `own` is the covariance of the row's voltage, and `cross` that of the voltage with the current.
  void solve_flow_row(Index row, const Matrix2& own, const Matrix2& cross, const Output& output) const {
    const auto terms = problem_.get_terms(rows_[row]);
    const Linearization flow = problem_.linearize(rows_[row]);
    const Matrix2 by_voltage = flow.differentiate(terms, 0);
    const Matrix2 by_current = flow.differentiate(terms, 1);
    const Matrix2 mixed = by_voltage * cross * by_current.transpose();
    output.rows[row] = {
        flow.residual - (by_voltage * output.steps[terms[0].variable]) - (by_current * output.steps[terms[1].variable]),
        by_voltage.transform_covariance(own) + by_current.transform_covariance(output.covariances[terms[1].variable]) +
            mixed + mixed.transpose()};
  }

  const Problem& problem_;
  const Partition& partition_;
  Workspace& workspace_;
  const Row* rows_;
  const Complex* values_;
  std::size_t state_count_;
  PackedState<double>* states_;
  Vector2* child_currents_;  // by state: the sum of those that leave the bus toward its children
  NodeColumns<BasicNodeState> branches_;
  NodeColumns<NodeConditional> conditionals_;
  NodeColumns<RowError> balances_;
  NodeColumns<RowError> drops_;
};

}  // namespace

std::span<const NodeState> eliminate_laterals(const Problem& problem, const Partition& partition) {
  if (partition.nodes.empty()) return {};
  run_vectorized([&]<std::size_t kLaneCount>() { Smoother<kLaneCount>(problem, partition).eliminate_nodes(); });
  return get_workspace().junctions;
}

void solve_laterals(const Problem& problem, const Partition& partition, std::span<const NodeState> junctions,
                    Detail detail, Posterior& posterior) {
  if (partition.nodes.empty()) return;
  run_vectorized([&]<std::size_t kLaneCount>() {
    Smoother<kLaneCount>(problem, partition).solve_nodes(junctions, detail, posterior);
  });
}

}  // namespace gridse::estimation
