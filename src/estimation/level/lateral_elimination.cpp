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

// All of a node's equations except its own injection reading.
struct LateralElimination::Sums {
  Matrix2 derivative;   // A, without that of `power`
  Matrix2 covariance;   // S
  Matrix2 information;  // L
  Vector2 residual;     // r, without `power`
  Vector2 gradient;     // h
  Vector2 power;        // at the linearization point
  // Of the conjugate step: the parent's in this bus's equation, and this bus's in the parent's.
  Vector2 coefficient;
  Vector2 parent_coefficient;
};

[[gnu::noinline]] Buffer<LateralElimination::Sums>& LateralElimination::get_workspace() {
  thread_local Buffer<Sums> workspace;
  return workspace;
}

LateralElimination::Conditional LateralElimination::eliminate_bus(const Measurement& item, Linearization linearization,
                                                                  const Sums& sums, Sums& parent) {
  const Matrix2 identity = Matrix2::create_identity();
  const Vector2 weights{item.weights[0], item.weights[1]};
  const Vector2 variances = 1 / (weights * weights);
  const Matrix2 derivative = sums.derivative + differentiate_power(sums.power, item, linearization);
  const Matrix2 impedance = (derivative - Matrix2::create_conjugate_product(sums.coefficient)).invert();
  // The balance equation alone gives x = (1 - drop) parent's x + impedance r, with the covariance `prior`.
  const Matrix2 drop = impedance * derivative;
  const Matrix2 prior =
      impedance * (sums.covariance + Matrix2::create_diagonal(variances[0], variances[1])) * impedance.transpose();
  // The voltage readings update that.
  const Matrix2 shrinkage = (identity + prior * sums.information).invert();
  const Matrix2 covariance = shrinkage * prior;
  const Matrix2 total_drop = shrinkage * drop + covariance * sums.information;
  const Matrix2 gain = shrinkage * impedance;
  const Vector2 step = (gain * (to_vector(item.value) - sums.power + sums.residual)) + (covariance * sums.gradient);
  const Vector2 gradient = sums.gradient - (sums.information * step);
  const Matrix2 information = sums.information * (identity - total_drop);

  const Matrix2 coupling = Matrix2::create_conjugate_product(sums.parent_coefficient);  // symmetric
  const Matrix2 step_by_multiplier = covariance * coupling;
  parent.derivative += -(coupling * total_drop);
  parent.residual -= coupling * step;
  parent.covariance += coupling * step_by_multiplier;
  parent.information += (identity - drop).transpose() * information;
  parent.gradient += (identity - drop).transpose() * gradient;
  return {.offset = {step, -(impedance.transpose() * gradient)},
          .step_by_step = identity - total_drop,
          .step_by_multiplier = step_by_multiplier,
          .multiplier_by_step = impedance.transpose() * information,
          .multiplier_by_multiplier = -(gain.transpose() * coupling),
          .covariance = {covariance, -gain.transpose(), impedance.transpose() * sums.information * gain}};
}

void LateralElimination::eliminate_laterals(const Problem& problem, const Partition& partition,
                                            Linearization linearization, double prior_weight,
                                            MatrixList<double>& blocks) {
  const std::span laterals = partition.lateral_buses;
  const std::span items = problem.measurements.items;
  const std::size_t node_count = laterals.size() + partition.junction_count;
  const std::span nodes(reserve_entries(get_workspace(), node_count), node_count);
  conditionals_.resize(laterals.size());
  junctions_.clear();
  junctions_.reserve(partition.junction_count);
  prefetch_data();
  const Sums initial{.information = Matrix2::create_diagonal(prior_weight * prior_weight, prior_weight * prior_weight)};
  run_vectorized([&]<std::size_t>() {
    std::ranges::fill(nodes.first(laterals.size()), initial);
    std::ranges::fill(nodes.subspan(laterals.size()), Sums{});
  });
  for (const VoltageReading& reading : partition.get_lateral_voltages()) {
    if (!items[reading.measurement].is_active()) continue;
    const VoltageRow row = linearize_voltage(items[reading.measurement], problem.voltages[reading.get_bus()]);
    const std::size_t part = reading.unknown % kUnknownsPerBus;
    nodes[reading.node].information.entries[3 * part] += row.coefficient * row.coefficient;
    nodes[reading.node].gradient[part] += row.coefficient * row.right_side;
  }
  for (std::size_t node = 0; node < laterals.size(); ++node) {
    const LateralBus& lateral = laterals[node];
    const Complex voltage = problem.voltages[lateral.bus];
    const Complex parent = problem.voltages[lateral.parent_bus];
    nodes[node].power +=
        to_vector(voltage * std::conj(lateral.shunt * voltage + lateral.admittance * (parent - voltage)));
    nodes[lateral.parent_node].power += to_vector(parent * std::conj(lateral.parent_admittance * (voltage - parent)));
    nodes[node].coefficient = to_vector(voltage * std::conj(lateral.admittance * parent));
    nodes[node].parent_coefficient = to_vector(parent * std::conj(lateral.parent_admittance * voltage));
  }
  run_vectorized([&]<std::size_t>() {
    for (std::size_t node = 0; node < laterals.size(); ++node) {
      conditionals_[node] =
          eliminate_bus(items[laterals[node].injection], linearization, nodes[node], nodes[laterals[node].parent_node]);
    }
  });
  for (const Sums& sums : nodes.subspan(laterals.size()))
    append_information_rows(sums.information, sums.gradient, blocks);
}

void LateralElimination::complete_junction(const Measurement& item, Complex voltage, Linearization linearization,
                                           MatrixView<double> rows) {
  const Sums& sums = get_workspace()[conditionals_.size() + junctions_.size()];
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

// Z = own Z + T (parent's Z) T', for the conditional's 4 by 4 matrix T and Z = [step, cross'; cross, -multiplier].
void LateralElimination::propagate_covariances(const Partition& partition, std::span<NodeCovariance> nodes) const {
  run_vectorized([&]<std::size_t>() {
    for (std::size_t node = conditionals_.size(); node-- > 0;) {
      const Conditional& own = conditionals_[node];
      const NodeCovariance& parent = nodes[partition.lateral_buses[node].parent_node];
      const auto multiply_parent = [&](const Matrix2& by_step, const Matrix2& by_multiplier) {
        return std::pair((by_step * parent.step + by_multiplier * parent.cross).transpose(),
                         (by_step * parent.cross.transpose() - by_multiplier * parent.multiplier).transpose());
      };
      const auto [first, second] = multiply_parent(own.step_by_step, own.step_by_multiplier);
      const auto [third, fourth] = multiply_parent(own.multiplier_by_step, own.multiplier_by_multiplier);
      nodes[node] = {
          own.covariance.step + own.step_by_step * first + own.step_by_multiplier * second,
          own.covariance.cross + own.multiplier_by_step * first + own.multiplier_by_multiplier * second,
          own.covariance.multiplier - own.multiplier_by_step * third - own.multiplier_by_multiplier * fourth};
    }
  });
}

}  // namespace gridse::estimation
