#include "estimation/level/lateral_smoother.h"

#include "estimation/level/lateral_node.h"

namespace gridse::estimation {
namespace {

// The last register of an array may reach this far beyond its end. Those lanes have arbitrary values.
constexpr std::size_t kPadding = 8;

// Unlike reserve_entries, it leaves no lane uninitialized.
template <typename Record>
Record* reserve_records(Buffer<Record>& buffer, std::size_t count) {
  if (buffer.size() < count) [[unlikely]] {
    [&]() __attribute__((noinline)) { buffer.resize(2 * count, Record()); }();
  }
  return buffer.data();
}

// An observation of a flow at the bus's end couples V and J. Substituting `shear` b for b removes that term.
struct Coupling {
  Matrix4<Matrix2> parent;  // F
  Matrix4<Matrix2> shear;
};

NodeState transform_state(const Matrix4<Matrix2>& map, const NodeState& state) {
  return {map * state.matrix * map.transpose(), map * state.vector};
}

// A row's statistics, and the step of a variable.
template <typename Block>
struct alignas(64) RowOutput {
  Block covariance;
  Block::Vector residual;
  Block::Vector step;
};

// One Record for each node, with an array for each of its fields. A register holds consecutive nodes.
template <template <typename> typename Record>
class NodeColumns {
 public:
  NodeColumns(Buffer<double>& storage, std::size_t node_count)
      : stride_(round_up(node_count, 2 * kPadding) + kPadding), entries_(reserve_records(storage, kSize * stride_)) {}

  template <typename Block, typename Real = Block::Scalar>
  [[nodiscard]] Record<Block> load_records(std::size_t node) const {
    Record<Block> record;  // NOLINT(cppcoreguidelines-pro-type-member-init)
    visit_unrolled<kSize>([&](std::size_t index) {
      *static_cast<Real*>(get_writable_field<Real>(record, index)) =
          load_lanes<Real>(entries_ + (index * stride_) + node);
    });
    return record;
  }

  template <typename Block, typename Real = Block::Scalar>
  void store_records(std::size_t node, const Record<Block>& record) const {
    visit_unrolled<kSize>([&](std::size_t index) {
      store_lanes(*static_cast<const Real*>(get_field<Real>(record, index)), entries_ + (index * stride_) + node);
    });
  }

 private:
  static constexpr std::size_t kSize = sizeof(Record<Matrix2>) / sizeof(double);

  std::size_t stride_;
  double* entries_;
};

struct Workspace {
  Buffer<PackedState<double>> states;
  Buffer<Complex> child_currents;
  Buffer<NodeInput<Vector2>> nodes;
  Buffer<double> extra_resistances;
  Buffer<VoltageInput<Vector2>> voltages;
  Buffer<RowOutput<Matrix2>> outputs;
  std::array<Buffer<double>, 4> columns;
  std::vector<Coupling> couplings;
  std::vector<NodeState> junctions;
};

[[gnu::noinline]] Workspace& get_workspace() {
  thread_local Workspace workspace;
  return workspace;
}

// Scalar loops copy between the problem and the workspace. Only the recurrence goes by waves; all other arithmetic
// fills every lane.
template <std::size_t kLaneCount>
class Smoother {
 public:
  Smoother(const Problem& problem, const Partition& partition)
      : problem_(problem),
        partition_(partition),
        nodes_(partition.nodes),
        workspace_(get_workspace()),
        states_(reserve_records(workspace_.states, partition.get_state_count() + kPadding)),
        voltages_(reserve_records(workspace_.voltages, partition.voltage_rows.size() + kPadding)),
        outputs_(reserve_records(workspace_.outputs,
                                 std::max(2 * nodes_.size(), partition.voltage_rows.size()) + (2 * kPadding))),
        branches_(workspace_.columns[0], nodes_.size()),
        conditionals_(workspace_.columns[1], nodes_.size()),
        balances_(workspace_.columns[2], nodes_.size()),
        drops_(workspace_.columns[3], nodes_.size()) {}

  void eliminate_nodes() const {
    linearize_nodes();
    std::fill(states_ + nodes_.size(), states_ + partition_.get_state_count(), PackedState<double>{});
    add_voltage_rows();
    workspace_.couplings.clear();
    for (const CoupledNode& coupled : partition_.coupled_nodes) workspace_.couplings.push_back(add_flow_rows(coupled));
    std::size_t coupled = 0;
    for (std::size_t wave = 1; wave < partition_.wave_starts.size(); ++wave) {
      const std::size_t end = partition_.wave_starts[wave];
      for (std::size_t first = partition_.wave_starts[wave - 1]; first < end; first += kLaneCount)
        eliminate_batch(first, end);
      for (; coupled < workspace_.couplings.size() && partition_.coupled_nodes[coupled].node < end; ++coupled) {
        const Index node = partition_.coupled_nodes[coupled].node;
        add_state(pack_state(transform_state(workspace_.couplings[coupled].parent, get_state(partition_.ports[node]))),
                  nodes_[node].parent);
      }
    }
    workspace_.junctions.clear();
    for (const auto& packed : std::span(states_, partition_.get_state_count()).last(partition_.junction_count))
      workspace_.junctions.push_back(unpack_state<Matrix2>(packed));
  }

  void solve_nodes(std::span<const NodeState> junctions, Detail detail, Posterior& posterior) const {
    std::ranges::transform(junctions, states_ + partition_.get_state_count() - junctions.size(),
                           [](const NodeState& state) { return pack_state(state); });
    std::size_t coupled = workspace_.couplings.size();
    for (std::size_t wave = partition_.wave_starts.size(); --wave > 0;) {
      std::size_t first = partition_.wave_starts[wave - 1];
      while (coupled > 0 && partition_.coupled_nodes[coupled - 1].node >= first) {
        const Index node = partition_.coupled_nodes[--coupled].node;
        states_[partition_.ports[node]] = pack_state(
            transform_state(workspace_.couplings[coupled].parent.transpose(), get_state(nodes_[node].parent)));
      }
      for (const std::size_t end = partition_.wave_starts[wave]; first < end; first += kLaneCount)
        solve_batch(first, end);
    }
    solve_balances(posterior);
    if (detail == Detail::kAll) solve_drops(posterior);
    solve_voltage_rows(posterior);
    for (const CoupledNode& node : partition_.coupled_nodes)
      solve_coupled_branch(node, workspace_.couplings[coupled++], posterior);
  }

 private:
  using Real = Lanes<kLaneCount>;
  using Pair = LanePair<Real>;
  using Block = LaneMatrix<Real>;
  using State = BasicNodeState<Block>;

  template <typename LaneRecord, typename Record>
  static LaneRecord load_records(const Record* records) {
    return gather_records<Real, LaneRecord>([&](std::size_t lane) -> const Record& { return records[lane]; });
  }
  [[nodiscard]] State load_buses(std::size_t first) const {
    return unpack_state<Block>(load_records<PackedState<Real>>(states_ + first));
  }
  [[nodiscard]] State load_ports(std::size_t first) const {
    return unpack_state<Block>(gather_records<Real, PackedState<Real>>(
        [&](std::size_t lane) -> const auto& { return states_[partition_.ports[first + lane]]; }));
  }
  [[nodiscard]] NodeState get_state(std::size_t index) const { return unpack_state<Matrix2>(states_[index]); }
  void add_state(const PackedState<double>& state, std::size_t index) const {
    using Entries = Panel<kLaneCount, std::tuple_size_v<PackedState<double>>>;
    (Entries::load(states_[index].data()) + Entries::load(state.data())).store(states_[index].data());
  }
  [[nodiscard]] std::span<const Index> get_flow_rows(const CoupledNode& node) const {
    return {partition_.flow_rows.data() + node.first_flow_row, node.end_flow_row - node.first_flow_row};
  }

  [[nodiscard]] const NodeInput<Vector2>* collect_inputs() const {
    NodeInput<Vector2>* const inputs = reserve_records(workspace_.nodes, nodes_.size() + kPadding);
    Complex* const child_currents = reserve_records(workspace_.child_currents, partition_.get_state_count());
    std::fill_n(child_currents, partition_.get_state_count(), Complex());
    double* const resistances = reserve_records(workspace_.extra_resistances, nodes_.size() + kPadding);
    const grid::Tolerances& tolerances = problem_.settings.tolerances;
    const auto get_error_variance = [&](const Row& row, std::size_t index) {
      return row.error_sizes[index] * square(tolerances[row.error_classes[index]]);
    };
    const Row* const rows = problem_.rows.data();
    const Complex* const values = problem_.values.data();
    for (std::size_t index = 0; const LateralNode& node : nodes_) {
      const Row& balance = rows[node.balance_row];
      const Row& drop = rows[node.drop_row];
      const Complex voltage = values[node.voltage];
      const Complex current = values[node.current];
      child_currents[node.parent] -= std::conj(node.parent_coefficient) * current;
      Complex voltages = (node.own_coefficient * voltage) + (node.parent_coefficient * values[node.parent_voltage]);
      if (to_complex(drop.value) != Complex()) [[unlikely]]
        voltages -= to_complex(drop.value) / std::conj(values[node.to_voltage]);
      inputs[index] = {
          to_vector(voltage),
          to_vector(node.admittance),
          to_vector(child_currents[index] + (node.admittance * voltage) - (std::conj(node.own_coefficient) * current)),
          problem_.settings.is_plain ? problem_.compute_plain_target(balance) : balance.get_target(),
          balance.total_variance,
          to_vector(node.own_coefficient),
          to_vector(values[node.to_voltage]),
          to_vector(voltages),
          to_vector(node.impedance),
          to_vector(current),
          drop.total_variance,
          Vector2{get_error_variance(drop, 0), get_error_variance(drop, 1)}};
      resistances[index] = drop.is_transformer() ? 0 : node.impedance.real() * tolerances[grid::Tolerance::kResistance];
      ++index;
    }
    return inputs;
  }

  void linearize_nodes() const {
    const NodeInput<Vector2>* const inputs = collect_inputs();
    for (std::size_t first = 0; first < nodes_.size(); first += kLaneCount) {
      const auto input = load_records<NodeInput<Pair>>(inputs + first);
      RowError<Block> error{};
      scatter_records<Real>(pack_state(linearize_bus(input, error)), states_ + first);
      balances_.store_records(first, error);
      branches_.store_records(first,
                              linearize_branch(input, load_lanes<Real>(&workspace_.extra_resistances[first]), error));
      drops_.store_records(first, error);
    }
  }

  void add_voltage_rows() const {
    for (VoltageInput<Vector2>* input = voltages_; const auto [index, variable, node] : partition_.voltage_rows) {
      const Row& row = problem_.rows[index];
      const Complex voltage = problem_.values[variable];
      *input++ = {to_vector(voltage), Vector2{row.fallback[0], compute_angle_residual(row, voltage)},
                  row.total_variance};
    }
    for (std::size_t first = 0; first < partition_.voltage_rows.size(); first += kLaneCount) {
      const auto input = load_records<VoltageInput<Pair>>(voltages_ + first);
      const auto [residual, derivative] = input.linearize();
      const Block weighted =
          derivative.transpose().scale_columns({1 / input.variance.first, 1 / input.variance.second});
      const Block information = weighted * derivative;
      const Pair gradient = weighted * residual;
      scatter_records<Real>(
          std::array<Real, 8>{information(0, 0), information(0, 1), information(1, 1), gradient.first, gradient.second},
          outputs_ + first);
    }
    for (const RowOutput<Matrix2>* output = outputs_; const LateralVoltageRow& row : partition_.voltage_rows) {
      using Entries = Panel<kLaneCount, 8>;
      double* const state = states_[row.node].data();
      (Entries::load(state) + Entries::load(static_cast<const double*>(get_field<double>(*output++, 0)))).store(state);
    }
  }

  [[nodiscard]] Coupling add_flow_rows(const CoupledNode& coupled) const {
    const LateralNode& node = nodes_[coupled.node];
    const Matrix2 ratio =
        Matrix2::create_product(to_vector(node.get_current_factor() * std::conj(node.parent_coefficient)));
    Coupling coupling{{ratio, Matrix2{}, Matrix2{}, ratio}, Matrix4<Matrix2>::create_identity()};
    if (get_flow_rows(coupled).empty()) return coupling;
    NodeState branch = branches_.load_records<Matrix2>(coupled.node);
    for (const Index index : get_flow_rows(coupled)) {
      const Row& row = problem_.rows[index];
      const auto terms = problem_.get_terms(row);
      const Linearization flow = problem_.linearize(row);
      const Matrix2 weight = problem_.compute_weight(row);
      const Matrix2 by_voltage = flow.differentiate(terms, 0);
      const Matrix2 by_current =
          flow.differentiate(terms, 1) * Matrix2::create_product(to_vector(node.get_current_factor()));
      const bool is_at_bus = terms[0].variable == node.voltage;
      const Matrix2 weighted = by_voltage.transpose() * weight;
      add_state(pack_state(NodeState{{weighted * by_voltage, Matrix2{}, Matrix2{}, Matrix2{}},
                                     {weighted * flow.residual, Vector2{}}}),
                is_at_bus ? coupled.node : node.parent);
      branch.matrix.bottom_right += by_current.transpose().transform_covariance(weight);
      branch.vector.bottom += by_current.transpose() * (weight * flow.residual);
      (is_at_bus ? coupling.shear : coupling.parent).top_right += -(weighted * by_current);
    }
    branches_.store_records(coupled.node, transform_state(coupling.shear.transpose(), branch));
    return {coupling.parent * coupling.shear, coupling.shear};
  }

  // The lanes from `end` overwrite the conditionals of later waves.
  void eliminate_batch(std::size_t first, std::size_t end) const {
    const auto conditional =
        NodeConditional<Block>::eliminate_node(load_buses(first), branches_.load_records<Block>(first));
    std::array<PackedState<double>, kLaneCount> outputs;  // NOLINT(cppcoreguidelines-pro-type-member-init)
    scatter_records<Real>(pack_state(State{conditional.admittance, conditional.branch_offset}), outputs.data());
    for (std::size_t lane = 0; lane < std::min(kLaneCount, end - first); ++lane)
      add_state(outputs[lane], partition_.ports[first + lane]);
    conditionals_.store_records(first, conditional);
  }

  void solve_batch(std::size_t first, std::size_t end) const {
    const State bus =
        conditionals_.load_records<Block>(first).solve_bus(load_ports(first), branches_.load_records<Block>(first));
    std::array<PackedState<double>, kLaneCount> outputs;  // NOLINT(cppcoreguidelines-pro-type-member-init)
    scatter_records<Real>(pack_state(bus), outputs.data());
    for (std::size_t lane = 0; lane < std::min(kLaneCount, end - first); ++lane)
      Panel<kLaneCount, 16>::load(outputs[lane].data()).store(states_[first + lane].data());
  }

  // Also gives the steps.
  void solve_balances(Posterior& posterior) const {
    for (std::size_t first = 0; first < nodes_.size(); first += kLaneCount) {
      const State bus = load_buses(first);
      const State branch = conditionals_.load_records<Block>(first).solve_branch(load_ports(first));
      const auto error = balances_.load_records<Block>(first);
      scatter_records<Real>(RowOutput<Block>{error.compute_covariance(bus.matrix.bottom_right),
                                             error.compute_residual(bus.vector.bottom), branch.vector.bottom},
                            outputs_ + first);
    }
    for (std::size_t index = 0; const LateralNode& node : nodes_) {
      posterior.steps[node.voltage] = get_state(index).vector.top;
      // Only a coupled node has a coefficient other than 1 or -1.
      posterior.steps[node.current] = outputs_[index].step * -node.own_coefficient.real();
      posterior.rows[node.balance_row] = {outputs_[index].covariance, outputs_[index].residual};
      ++index;
    }
  }

  // Also gives the covariances of the variables.
  void solve_drops(Posterior& posterior) const {
    RowOutput<Matrix2>* const currents = outputs_ + nodes_.size() + kPadding;
    for (std::size_t first = 0; first < nodes_.size(); first += kLaneCount) {
      const State branch = conditionals_.load_records<Block>(first).solve_branch(load_ports(first));
      const auto error = drops_.load_records<Block>(first);
      scatter_records<Real>(RowOutput<Block>{error.compute_covariance(branch.matrix.top_left.mirror_triangle()),
                                             error.compute_residual(branch.vector.top), Pair()},
                            outputs_ + first);
      scatter_records<Real>(branch.matrix.bottom_right.mirror_triangle(), currents + first);
    }
    for (std::size_t index = 0; const LateralNode& node : nodes_) {
      posterior.covariances[node.voltage] = get_state(index).matrix.top_left;
      posterior.covariances[node.current] = currents[index].covariance;
      posterior.rows[node.drop_row] = {outputs_[index].covariance, outputs_[index].residual};
      ++index;
    }
  }

  void solve_voltage_rows(Posterior& posterior) const {
    const std::span rows(partition_.voltage_rows);
    for (std::size_t first = 0; first < rows.size(); first += kLaneCount) {
      const auto [residual, derivative] = load_records<VoltageInput<Pair>>(voltages_ + first).linearize();
      const auto state = gather_records<Real, std::array<Real, 5>>(
          [&](std::size_t lane) -> const auto& { return states_[rows[std::min(first + lane, rows.size() - 1)].node]; });
      scatter_records<Real>(
          RowOutput<Block>{derivative.transform_covariance(Block::create_symmetric(state[0], state[1], state[2])),
                           residual - derivative * Pair{state[3], state[4]}, Pair()},
          outputs_ + first);
    }
    for (std::size_t index = 0; index < rows.size(); ++index)
      posterior.rows[rows[index].row] = {outputs_[index].covariance, outputs_[index].residual};
  }

  void solve_coupled_branch(const CoupledNode& coupled, const Coupling& coupling, Posterior& posterior) const {
    const LateralNode& node = nodes_[coupled.node];
    const auto conditional = conditionals_.load_records<Matrix2>(coupled.node);
    const NodeState input = get_state(partition_.ports[coupled.node]);
    NodeState branch = conditional.solve_branch(input);
    if (!get_flow_rows(coupled).empty()) branch = transform_state(coupling.shear, branch);
    const Matrix2 current_map = Matrix2::create_product(to_vector(node.get_current_factor()));
    posterior.steps[node.current] = current_map * branch.vector.bottom;
    posterior.covariances[node.current] = current_map.transform_covariance(branch.matrix.bottom_right);
    const auto error = drops_.load_records<Matrix2>(coupled.node);
    posterior.rows[node.drop_row] = {error.compute_covariance(branch.matrix.top_left),
                                     error.compute_residual(branch.vector.top)};
    for (const Index row : get_flow_rows(coupled)) {
      const auto terms = problem_.get_terms(problem_.rows[row]);
      const bool is_at_bus = terms[0].variable == node.voltage;
      const NodeState end = get_state(is_at_bus ? coupled.node : node.parent);
      const Matrix2 cross = is_at_bus ? (conditional.gain * conditional.compute_remainder(input)).top_right
                                      : -(end.matrix * coupling.parent * conditional.admittance).top_right;
      const Linearization flow = problem_.linearize(problem_.rows[row]);
      const Matrix2 by_voltage = flow.differentiate(terms, 0);
      const Matrix2 by_current = flow.differentiate(terms, 1) * current_map;
      const Matrix2 mixed = by_voltage * cross * by_current.transpose();
      posterior.rows[row] = {by_voltage.transform_covariance(end.matrix.top_left) +
                                 by_current.transform_covariance(branch.matrix.bottom_right) + mixed +
                                 mixed.transpose(),
                             flow.residual - (by_voltage * end.vector.top) - (by_current * branch.vector.bottom)};
    }
  }

  const Problem& problem_;
  const Partition& partition_;
  std::span<const LateralNode> nodes_;
  Workspace& workspace_;
  PackedState<double>* states_;
  VoltageInput<Vector2>* voltages_;
  RowOutput<Matrix2>* outputs_;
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
