#include "estimation/level/lateral_smoother.h"

namespace gridse::estimation {
namespace {

[[gnu::noinline]] std::span<NodeState> get_node_states(const Partition& partition) {
  thread_local Buffer<NodeState> states;
  const std::size_t count = partition.nodes.size() + partition.junction_count;
  return {reserve_entries(states, count), count};
}

std::span<const Index> get_rows(const Partition& partition, Index first, Index end) {
  return {partition.lateral_rows.data() + first, end - first};
}

// These map the error of a row to that of the node's equation.
Matrix2 get_balance_map(Complex voltage) {
  return Matrix2::create_conjugate_product(to_vector(voltage) / compute_squared_magnitude(voltage));
}
Matrix2 get_drop_map(const Problem& problem, const LateralNode& node) {
  const Complex voltage = problem.values[problem.get_terms(problem.rows[node.drop_row])[0].variable];
  return Matrix2::create_product(to_vector(node.drop_scale * voltage) / compute_squared_magnitude(voltage));
}

Matrix2 get_current_map(const LateralNode& node) {
  return Matrix2::create_product(to_vector(std::conj(node.current_scale)) /
                                 compute_squared_magnitude(node.current_scale));
}

void add_information(const Matrix2& derivative, const Matrix2& weight, Vector2 residual, Matrix2& information,
                     Vector2& gradient) {
  const Matrix2 weighted = derivative.transpose() * weight;
  information += weighted * derivative;
  gradient += weighted * residual;
}

void add_bus_rows(const Problem& problem, const Partition& partition, const LateralNode& node, NodeState& bus) {
  for (const Index index : get_rows(partition, node.first_row, node.first_flow_row)) {
    const Row& row = problem.rows[index];
    const Linearization observation = problem.linearize(row);
    add_information(observation.differentiate(problem.get_terms(row), 0), problem.compute_weight(row),
                    observation.residual, bus.matrix.top_left, bus.vector.top);
  }
  const Row& row = problem.rows[node.balance_row];
  const Linearization balance = problem.linearize(row);
  const Matrix2 map = get_balance_map(problem.values[node.voltage]);
  bus.matrix.bottom_left += map * balance.differentiate(problem.get_terms(row), 0);
  bus.matrix.top_right = bus.matrix.bottom_left.transpose();
  bus.matrix.bottom_right += -map.transform_covariance(problem.compute_covariance(row));
  bus.vector.bottom += map * balance.residual;
}

NodeState linearize_branch(const Problem& problem, const LateralNode& node) {
  const Row& row = problem.rows[node.drop_row];
  const Matrix2 map = get_drop_map(problem, node);
  const Matrix2 impedance =
      Matrix2::create_product(-to_vector(node.impedance + (node.unit_impedance * problem.get_extra_resistance(row))));
  return {{-map.transform_covariance(problem.compute_covariance(row)), impedance, impedance.transpose(), Matrix2{}},
          {map * problem.linearize(row).residual, Vector2{}}};
}

// The row's multiplier is -map' times the equation's, whose covariance is minus its block of the inverse matrix.
RowStatistics convert_multiplier(const Problem& problem, Index row, const Matrix2& map, Vector2 multiplier,
                                 const Matrix2& block) {
  const Matrix2 transpose = map.transpose();
  return RowStatistics::convert_multiplier(problem.compute_covariance(problem.rows[row]), -(transpose * multiplier),
                                           -(transpose * block * map));
}

void solve_bus(const Problem& problem, const Partition& partition, const LateralNode& node, const NodeState& bus,
               Posterior& posterior) {
  posterior.steps[node.voltage] = bus.vector.top;
  posterior.covariances[node.voltage] = bus.matrix.top_left;
  for (const Index index : get_rows(partition, node.first_row, node.first_flow_row)) {
    const Linearization observation = problem.linearize(problem.rows[index]);
    const Matrix2 derivative = observation.differentiate(problem.get_terms(problem.rows[index]), 0);
    posterior.rows[index] = {observation.residual - (derivative * bus.vector.top),
                             derivative.transform_covariance(bus.matrix.top_left)};
  }
  posterior.rows[node.balance_row] =
      convert_multiplier(problem, node.balance_row, get_balance_map(problem.values[node.voltage]), bus.vector.bottom,
                         bus.matrix.bottom_right);
}

}  // namespace

LateralSmoother::Coupling LateralSmoother::add_flow_observations(const Problem& problem, const Partition& partition,
                                                                 const LateralNode& node, NodeState& bus,
                                                                 NodeState& branch, NodeState& parent) {
  const Matrix2 ratio = Matrix2::create_product(to_vector(std::conj(node.ratio)));
  Coupling coupling{{ratio, Matrix2{}, Matrix2{}, ratio}, Matrix4::create_identity()};
  for (const Index index : get_rows(partition, node.first_flow_row, node.end_row)) {
    const auto terms = problem.get_terms(problem.rows[index]);
    const Linearization flow = problem.linearize(problem.rows[index]);
    const Matrix2 weight = problem.compute_weight(problem.rows[index]);
    const Matrix2 by_voltage = flow.differentiate(terms, 0);
    const Matrix2 by_current = flow.differentiate(terms, 1) * get_current_map(node);
    const bool is_at_bus = terms[0].variable == node.voltage;
    NodeState& end = is_at_bus ? bus : parent;
    add_information(by_voltage, weight, flow.residual, end.matrix.top_left, end.vector.top);
    add_information(by_current, weight, flow.residual, branch.matrix.bottom_right, branch.vector.bottom);
    (is_at_bus ? coupling.shear : coupling.parent).top_right += -(by_voltage.transpose() * weight * by_current);
  }
  const Matrix4 transpose = coupling.shear.transpose();
  branch = {transpose * branch.matrix * coupling.shear, transpose * branch.vector};
  return {coupling.parent * coupling.shear, coupling.shear};
}

std::span<const NodeState> LateralSmoother::eliminate_laterals(const Problem& problem, const Partition& partition) {
  const std::span<NodeState> states = get_node_states(partition);
  conditionals_.resize(partition.nodes.size());
  couplings_.clear();
  thread_local Buffer<NodeState> branch_storage;
  NodeState* const branches = reserve_entries(branch_storage, partition.nodes.size());
  prefetch_data();
  run_vectorized<4>([&]<std::size_t>() {
    std::ranges::fill(states, NodeState{});
    for (std::size_t index = 0; const LateralNode& node : partition.nodes)
      add_bus_rows(problem, partition, node, states[index++]);
    for (std::size_t index = 0; const LateralNode& node : partition.nodes)
      branches[index++] = linearize_branch(problem, node);
    for (std::size_t index = 0; index < partition.nodes.size(); ++index) {
      const LateralNode& node = partition.nodes[index];
      NodeState& parent = states[node.parent];
      if (!node.is_plain())
        couplings_.push_back(add_flow_observations(problem, partition, node, states[index], branches[index], parent));
      const NodeState& bus = states[index];
      const NodeState& branch = branches[index];
      NodeConditional& own = conditionals_[index];
      own.gain = (Matrix4::create_identity() - branch.matrix * bus.matrix).invert();
      own.admittance = bus.matrix * own.gain;
      own.impedance = own.gain * branch.matrix;
      own.node_offset = own.gain * (branch.vector - branch.matrix * bus.vector);
      own.branch_offset = own.gain.transpose() * bus.vector - own.admittance * branch.vector;
      NodeState output{own.admittance, own.branch_offset};
      if (!node.is_plain()) {
        const Matrix4& map = couplings_.back().parent;
        output = {map * output.matrix * map.transpose(), map * output.vector};
      }
      parent = {parent.matrix + output.matrix, parent.vector + output.vector};
    }
  });
  return states.last(partition.junction_count);
}

// `input` is F' p.
void LateralSmoother::solve_branch(const Problem& problem, const Partition& partition, const LateralNode& node,
                                   const NodeConditional& conditional, const Coupling* coupling,
                                   const NodeState& parent, const NodeState& input, Posterior& posterior) {
  const Matrix4 remainder = input.matrix * conditional.admittance - Matrix4::create_identity();
  NodeState branch{conditional.admittance * remainder,
                   conditional.branch_offset - conditional.admittance * input.vector};
  if (coupling != nullptr)
    branch = {coupling->shear * branch.matrix * coupling->shear.transpose(), coupling->shear * branch.vector};
  const Matrix2 current_map = get_current_map(node);
  posterior.covariances[node.current] = current_map.transform_covariance(branch.matrix.bottom_right);
  posterior.rows[node.drop_row] = convert_multiplier(problem, node.drop_row, get_drop_map(problem, node),
                                                     branch.vector.top, branch.matrix.top_left);
  if (coupling == nullptr) return;
  for (const Index index : get_rows(partition, node.first_flow_row, node.end_row)) {
    const auto terms = problem.get_terms(problem.rows[index]);
    const Index voltage = terms[0].variable;
    const Linearization flow = problem.linearize(problem.rows[index]);
    const Matrix2 by_voltage = flow.differentiate(terms, 0);
    const Matrix2 by_current = flow.differentiate(terms, 1) * current_map;
    const Matrix4 negative_cross = voltage == node.voltage ? conditional.gain * remainder
                                                           : parent.matrix * coupling->parent * conditional.admittance;
    const Matrix2 mixed = by_voltage * negative_cross.top_right * by_current.transpose();
    posterior.rows[index] = {
        flow.residual - (by_voltage * posterior.steps[voltage]) - (by_current * branch.vector.bottom),
        by_voltage.transform_covariance(posterior.covariances[voltage]) +
            by_current.transform_covariance(branch.matrix.bottom_right) - mixed - mixed.transpose()};
  }
}

void LateralSmoother::solve_laterals(const Problem& problem, const Partition& partition,
                                     std::span<const NodeState> junctions, Detail detail, Posterior& posterior) const {
  const std::span<NodeState> states = get_node_states(partition);
  std::ranges::copy(junctions, states.last(junctions.size()).begin());
  run_vectorized<4>([&]<std::size_t>() {
    auto next_coupling = couplings_.rbegin();
    for (std::size_t index = partition.nodes.size(); index-- > 0;) {
      const LateralNode& node = partition.nodes[index];
      const NodeConditional& own = conditionals_[index];
      const Coupling* const coupling = node.is_plain() ? nullptr : &*next_coupling++;
      NodeState input = states[node.parent];
      if (coupling != nullptr) {
        const Matrix4 transpose = coupling->parent.transpose();
        input = {transpose * input.matrix * coupling->parent, transpose * input.vector};
      }
      states[index] = {own.gain * input.matrix * own.gain.transpose() - own.impedance,
                       own.node_offset + own.gain * input.vector};
      solve_bus(problem, partition, node, states[index], posterior);
      posterior.steps[node.current] =
          get_current_map(node) * (own.branch_offset - own.admittance * input.vector).bottom;
      posterior.covariances[node.current] = Matrix2{};
      if ((detail == Detail::kAll && node.impedance != 0.0) || coupling != nullptr ||
          problem.rows[node.drop_row].prior_odds > 0) {
        solve_branch(problem, partition, node, own, coupling, states[node.parent], input, posterior);
      }
    }
  });
}

}  // namespace gridse::estimation
