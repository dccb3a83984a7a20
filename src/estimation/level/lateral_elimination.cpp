#include "estimation/level/lateral_elimination.h"

namespace gridse::estimation {
namespace {

// Less information than this, or than this fraction of its diagonal entry, is rounding error.
constexpr double kNegligibleInformation = 1e-12;

// The derivative of `power` by a common step of all buses. A zero injection keeps its linear form.
Matrix2 differentiate_power(Vector2 power, const Measurement& item, Linearization linearization) {
  const bool is_linear =
      item.kind == MeasurementKind::kZeroInjection || linearization == Linearization::kWithoutCurrents;
  return Matrix2::create_conjugate_product(power) + Matrix2::create_product(power * static_cast<double>(!is_linear));
}

// Appends the nonzero rows of the Cholesky factor.
void append_information_rows(const Matrix2& information, Vector2 gradient, MatrixList<double>& blocks) {
  std::array<std::array<double, kUnknownsPerBus + 1>, 2> rows{};
  std::size_t row_count = 0;
  if (information(0, 0) > kNegligibleInformation) {
    const double pivot = std::sqrt(information(0, 0));
    rows[row_count++] = {pivot, information(1, 0) / pivot, gradient[0] / pivot};
  }
  const double remainder = information(1, 1) - (rows[0][1] * rows[0][1]);
  if (remainder > kNegligibleInformation * (1 + information(1, 1))) {
    const double pivot = std::sqrt(remainder);
    const double right_side = (gradient[1] - (rows[0][1] * rows[0][2])) / pivot;
    rows[row_count++] = {0, pivot, right_side};
  }
  const MatrixView<double> block = blocks.append_matrix(row_count, kUnknownsPerBus + 1);
  for (std::size_t row = 0; row < row_count; ++row) std::ranges::copy(rows[row], block[row]);
}

// Returns the inverse of the lower Cholesky factor of the identity plus `covariance`.
Matrix2 compute_whitening(const Matrix2& covariance) {
  const double share = covariance(1, 0) / (1 + covariance(0, 0));
  const double second = 1 / std::sqrt(1 + std::max(0.0, covariance(1, 1) - (share * covariance(1, 0))));
  return {Matrix2::Entries{1 / std::sqrt(1 + covariance(0, 0)), -share * second, 0, second}};
}

}  // namespace

// x' information x / 2 - gradient' x
struct LateralElimination::Cost {
  Matrix2 information;
  Vector2 gradient;
};

// A node's balance equation without its own injection reading, and the readings on the branch to its parent.
struct LateralElimination::Sums {
  Matrix2 derivative;  // A, without that of `power`
  Matrix2 covariance;  // S
  // The cost of the flow readings, in the difference x - parent's x and in its product with the parent's x.
  Matrix2 flow_information;
  Matrix2 flow_coupling;
  Vector2 flow_gradient;
  Vector2 residual;  // r, without `power`
  Vector2 power;     // at the linearization point
  // Of the conjugate step: the parent's in this bus's equation, and this bus's in the parent's.
  Vector2 coefficient;
  Vector2 parent_coefficient;
};

struct LateralElimination::Workspace {
  Buffer<Sums> nodes;
  Buffer<Cost> bus_costs;
};

[[gnu::noinline]] LateralElimination::Workspace& LateralElimination::get_workspace() {
  thread_local Workspace workspace;
  return workspace;
}

void LateralElimination::add_voltage_readings(const Problem& problem, const Partition& partition, double prior_weight) {
  Cost* const costs = reserve_entries(get_workspace().bus_costs, problem.voltages.size());
  const Cost prior{Matrix2::create_diagonal(prior_weight * prior_weight, prior_weight * prior_weight), Vector2{}};
  run_vectorized([&]<std::size_t>() { std::fill_n(costs, problem.voltages.size(), prior); });
  for (const Index bus : partition.border) costs[bus] = Cost{};
  for (const VoltageReading& reading : partition.voltages) {
    const Measurement& item = problem.measurements.items[reading.measurement];
    if (!item.is_active()) continue;
    const VoltageRow row = linearize_voltage(item, problem.voltages[reading.get_bus()]);
    const std::size_t part = reading.unknown % kUnknownsPerBus;
    costs[reading.get_bus()].information.entries[3 * part] += row.coefficient * row.coefficient;
    costs[reading.get_bus()].gradient[part] += row.coefficient * row.right_side;
  }
}

void LateralElimination::linearize_branches(const Problem& problem, const Partition& partition) {
  const std::size_t node_count = partition.lateral_buses.size() + partition.junction_count;
  Sums* const nodes = reserve_entries(get_workspace().nodes, node_count);
  std::ranges::fill(std::as_writable_bytes(std::span(nodes, node_count)), std::byte{});
  for (Sums* node = nodes; const LateralBus& lateral : partition.lateral_buses) {
    const Complex voltage = problem.voltages[lateral.bus];
    const Complex parent = problem.voltages[lateral.parent_bus];
    node->power += to_vector(voltage * std::conj(lateral.shunt * voltage + lateral.admittance * (parent - voltage)));
    nodes[lateral.parent_node].power += to_vector(parent * std::conj(lateral.parent_admittance * (voltage - parent)));
    node->coefficient = to_vector(voltage * std::conj(lateral.admittance * parent));
    node->parent_coefficient = to_vector(parent * std::conj(lateral.parent_admittance * voltage));
    ++node;
  }
}

void LateralElimination::add_flow_readings(const Problem& problem, const Partition& partition,
                                           Linearization linearization) {
  Workspace& workspace = get_workspace();
  flows_.resize(partition.lateral_flows.size());
  for (auto rows = flows_.begin(); const LateralFlow& flow : partition.lateral_flows) {
    constexpr std::size_t kColumnCount = (2 * kUnknownsPerBus) + 1;
    const Measurement& item = problem.measurements.items[flow.measurement];
    const LateralBus& lateral = partition.lateral_buses[flow.node];
    std::array<double, 2 * kColumnCount> entries{};
    const MatrixView<double> block{entries.data(), 2, kColumnCount};
    linearize_measurement(item, flow.terms, problem.voltages, linearization, block);
    run_vectorized([&]<std::size_t>() {
      const auto get_columns = [&](std::size_t first) {
        return Matrix2{Matrix2::Entries{block[0][first], block[1][first], block[0][first + 1], block[1][first + 1]}};
      };
      const Matrix2 difference = get_columns(flow.terms[0].bus == lateral.bus ? 0 : kUnknownsPerBus);
      const Matrix2 common = get_columns(0) + get_columns(kUnknownsPerBus);
      const Vector2 right_side{block[0][kColumnCount - 1], block[1][kColumnCount - 1]};
      *rows++ = {difference, common, right_side};
      if (!item.is_active()) return;
      workspace.nodes[flow.node].flow_information += difference.transpose() * difference;
      workspace.nodes[flow.node].flow_coupling += difference.transpose() * common;
      workspace.nodes[flow.node].flow_gradient += difference.transpose() * right_side;
      workspace.bus_costs[lateral.parent_bus].information += common.transpose() * common;
      workspace.bus_costs[lateral.parent_bus].gradient += common.transpose() * right_side;
    });
  }
}

void LateralElimination::eliminate_bus(const LateralBus& lateral, std::size_t node, const Measurement& item,
                                       Linearization linearization, Workspace& workspace) {
  const Sums& sums = workspace.nodes[node];
  const Cost& cost = workspace.bus_costs[lateral.bus];
  const Matrix2 identity = Matrix2::create_identity();
  const Vector2 weights{item.weights[0], item.weights[1]};
  const Vector2 variances = 1 / (weights * weights);
  const Matrix2 derivative = sums.derivative + differentiate_power(sums.power, item, linearization);
  const Matrix2 impedance = (derivative - Matrix2::create_conjugate_product(sums.coefficient)).invert();
  // The balance equation alone gives x = (1 - drop) parent's x + impedance r, with the covariance `prior`.
  const Matrix2 drop = impedance * derivative;
  const Matrix2 prior =
      impedance * (sums.covariance + Matrix2::create_diagonal(variances[0], variances[1])) * impedance.transpose();
  // The cost of the difference x - parent's x updates that.
  const Cost own{cost.information + sums.flow_information, cost.gradient + sums.flow_gradient};
  const Matrix2 coupling = cost.information + sums.flow_coupling;
  const Matrix2 shrinkage = (identity + prior * own.information).invert();
  const Matrix2 covariance = shrinkage * prior;
  const Matrix2 total_drop = shrinkage * drop + covariance * coupling;
  const Matrix2 gain = shrinkage * impedance;
  const Vector2 step = (gain * (to_vector(item.value) - sums.power + sums.residual)) + (covariance * own.gradient);
  const Cost remainder{coupling - own.information * total_drop, own.gradient - (own.information * step)};

  Cost& parent_cost = workspace.bus_costs[lateral.parent_bus];
  parent_cost.information +=
      cost.information - coupling.transpose() * total_drop - drop.transpose() * remainder.information;
  parent_cost.gradient += cost.gradient - (coupling.transpose() * step) - (drop.transpose() * remainder.gradient);
  Sums& parent = workspace.nodes[lateral.parent_node];
  const Matrix2 admittance = Matrix2::create_conjugate_product(sums.parent_coefficient);  // symmetric
  const Matrix2 step_by_multiplier = covariance * admittance;
  parent.derivative += -(admittance * total_drop);
  parent.residual -= admittance * step;
  parent.covariance += admittance * step_by_multiplier;
  conditionals_[node] = {.offset = {step, -(impedance.transpose() * remainder.gradient)},
                         .step_by_step = identity - total_drop,
                         .step_by_multiplier = step_by_multiplier,
                         .multiplier_by_step = impedance.transpose() * remainder.information,
                         .multiplier_by_multiplier = -(gain.transpose() * admittance),
                         .covariance = {covariance, -gain.transpose(), impedance.transpose() * own.information * gain}};
}

void LateralElimination::eliminate_laterals(const Problem& problem, const Partition& partition,
                                            Linearization linearization, LateralWeights weights,
                                            MatrixList<double>& blocks) {
  if (conditionals_.size() != partition.lateral_buses.size()) {
    conditionals_.resize(partition.lateral_buses.size());
    prefetch_arrays(conditionals_);
  }
  junctions_.clear();
  junctions_.reserve(partition.junction_count);
  add_voltage_readings(problem, partition, weights.prior);
  linearize_branches(problem, partition);
  add_flow_readings(problem, partition, linearization);
  Workspace& workspace = get_workspace();
  run_vectorized([&]<std::size_t>() {
    Measurement substitute;
    for (std::size_t node = 0; const LateralBus& lateral : partition.lateral_buses) {
      const Measurement* item = &problem.measurements.items[lateral.injection];
      if (item->has_missing_row()) [[unlikely]] {
        substitute = replace_unmeasured_rows(*item, weights.injection);
        item = &substitute;
      }
      eliminate_bus(lateral, node++, *item, linearization, workspace);
    }
  });
  for (const Index bus : partition.trunk_buses)
    append_information_rows(workspace.bus_costs[bus].information, workspace.bus_costs[bus].gradient, blocks);
}

void LateralElimination::complete_junction(const Measurement& item, Complex voltage, Linearization linearization,
                                           MatrixView<double> rows) {
  const Sums& sums = get_workspace().nodes[conditionals_.size() + junctions_.size()];
  JunctionScaling& scaling = junctions_.emplace_back();
  run_vectorized([&]<std::size_t>() {
    Matrix2 weights = Matrix2::create_diagonal(item.weights[0], item.weights[1]);
    if (item.kind == MeasurementKind::kZeroInjection) {  // its rows are currents
      weights = weights * Matrix2::create_conjugate_product(to_vector(voltage) / compute_squared_magnitude(voltage));
    }
    const Matrix2 derivative = weights * (sums.derivative + differentiate_power(sums.power, item, linearization));
    const Matrix2 whitening = compute_whitening(weights * sums.covariance * weights.transpose());
    const auto update_column = [&](std::size_t column, Vector2 addend) {
      const Vector2 entries = whitening * (Vector2{rows[0][column], rows[1][column]} + addend);
      rows[0][column] = entries[0];
      rows[1][column] = entries[1];
    };
    update_column(0, Vector2{derivative(0, 0), derivative(1, 0)});
    update_column(1, Vector2{derivative(0, 1), derivative(1, 1)});
    for (std::size_t column = kUnknownsPerBus; column + 1 < rows.column_count; ++column)
      update_column(column, Vector2{});
    update_column(rows.column_count - 1, weights * (sums.residual - sums.power));
    scaling = {whitening, whitening * weights};
  });
}

void LateralElimination::substitute_back(const Partition& partition, std::span<NodeSolution> nodes) const {
  run_vectorized([&]<std::size_t>() {
    for (std::size_t node = conditionals_.size(); node-- > 0;) {
      const Conditional& own = conditionals_[node];
      const auto [step, multiplier] = nodes[partition.lateral_buses[node].parent_node];
      nodes[node] = {
          own.offset.step + (own.step_by_step * step) + (own.step_by_multiplier * multiplier),
          own.offset.multiplier + (own.multiplier_by_step * step) + (own.multiplier_by_multiplier * multiplier)};
    }
  });
}

// Z = own Z + T (parent's Z) T', for the conditional's 4 by 4 matrix T.
void LateralElimination::propagate_covariances(const Partition& partition, std::span<NodeCovariance> nodes) const {
  run_vectorized([&]<std::size_t>() {
    for (std::size_t node = conditionals_.size(); node-- > 0;) {
      const Conditional& own = conditionals_[node];
      const NodeCovariance& parent = nodes[partition.lateral_buses[node].parent_node];

      const auto [first, second] = parent.multiply_transposed(own.step_by_step, own.step_by_multiplier);
      const auto [third, fourth] = parent.multiply_transposed(own.multiplier_by_step, own.multiplier_by_multiplier);
      nodes[node] = {
          own.covariance.step + own.step_by_step * first + own.step_by_multiplier * second,
          own.covariance.cross + own.multiplier_by_step * first + own.multiplier_by_multiplier * second,
          own.covariance.multiplier - own.multiplier_by_step * third - own.multiplier_by_multiplier * fourth};
    }
  });
}

}  // namespace gridse::estimation
