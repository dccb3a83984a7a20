#include "estimation/level/posterior.h"

#include "estimation/linear/covariance.h"

namespace gridse::estimation {
namespace {

// Added to residual variances, which are 1 minus a leverage and so have an absolute rounding error.
constexpr double kMeasurementVarianceFloor = 1e-9;

Matrix2 to_matrix(const RowCovariance& rows) {
  return {Matrix2::Entries{rows.first_variance, rows.covariance, rows.covariance, rows.second_variance}};
}

void write_statistics(Vector2 residuals, const Matrix2& covariance, ResidualStatistics& statistics) {
  const double first = covariance(0, 0);
  const double second = covariance(1, 1);
  const double product = covariance(1, 0);
  double floor = kMeasurementVarianceFloor;
  if (first + second < -floor / 4 || (first + (floor / 4)) * (second + (floor / 4)) < product * product) [[unlikely]] {
    // Twice as much as rounding made the smaller eigenvalue negative.
    floor += std::max(0.0, compute_magnitude({first - second, 2 * product}) - first - second);
  }
  statistics.residuals << residuals[0], residuals[1];
  statistics.covariance << first + floor, product, product, second + floor;
}

void test_injection(const Measurement& item, Vector2 multiplier, const Matrix2& covariance,
                    ResidualStatistics& statistics) {
  const Vector2 weights{item.weights[0], item.weights[1]};
  if (item.is_active()) [[likely]] {
    const Vector2 sigmas = weights > 0 ? 1 / weights : weights;
    write_statistics(sigmas * multiplier, covariance.scale_symmetrically(sigmas), statistics);
    return;
  }
  // The multiplier is that of the prior which replaced the reading.
  const double sigma = kLateralInjectionSigma / item.path_impedance;
  const Matrix2 identity = Matrix2::create_identity();
  write_statistics(
      weights * (to_vector(item.value) + (sigma * sigma * multiplier)),
      identity +
          (identity - covariance.scale_symmetrically(Vector2{sigma, sigma})).scale_symmetrically(sigma * weights),
      statistics);
}

}  // namespace

void Posterior::solve_trunk(Covariance& covariance) {
  const Partition& partition = level_->get_partition();
  const Blocks& blocks = level_->get_blocks();
  const auto variances = covariance.take_variances();
  for (std::size_t unknown = 0; unknown < variances.size(); ++unknown) {
    variances_[get_unknown(partition.trunk_buses, unknown)] = variances[unknown];
  }
  for (std::size_t index = 0; index + partition.junction_count < partition.trunk_measurements.size(); ++index) {
    const TrunkMeasurement& entry = partition.trunk_measurements[index];
    const std::size_t block = partition.get_measurement_block(index);
    const Matrix2 leverage = to_matrix(covariance.get_row_covariance(block));
    write_statistics(compute_linear_residuals(blocks.rows[block], partition.get_terms(entry), steps_),
                     Matrix2::create_identity() + (blocks.is_active[block] != 0 ? -leverage : leverage),
                     statistics_[entry.measurement]);
  }
}

NodeCovariance Posterior::solve_junction(const Covariance& covariance, std::size_t junction) {
  const Partition& partition = level_->get_partition();
  const Blocks& blocks = level_->get_blocks();
  const TrunkMeasurement& entry = partition.get_junctions()[junction];
  const std::size_t block = partition.get_junction_block(junction);
  const bool is_active = blocks.is_active[block] != 0;
  const auto& [whitening, row_weights] = blocks.laterals.get_junction(junction);
  const Matrix2 leverage = to_matrix(covariance.get_row_covariance(block));
  const Matrix2 residual_covariance = Matrix2::create_identity() + (is_active ? -leverage : leverage);
  const Matrix2 scale = is_active ? whitening.transpose() : whitening.invert();
  write_statistics(scale * compute_linear_residuals(blocks.rows[block], partition.get_terms(entry), steps_),
                   scale * residual_covariance * scale.transpose(), statistics_[entry.measurement]);

  const auto [product, magnitude, angle] = covariance.get_cross_covariances()[junction];
  const Complex variances = get_bus_step(variances_, partition.get_terms(entry)[0].bus);
  const Matrix2 step = to_matrix({variances.real(), variances.imag(), product});
  if (!is_active) return {step, Matrix2{}, Matrix2{}};
  return {step, -row_weights.transpose() * Matrix2{{magnitude[0], magnitude[1], angle[0], angle[1]}},
          row_weights.transpose() * residual_covariance * row_weights};
}

void Posterior::solve_laterals(const Covariance& covariance, std::span<const NodeSolution> nodes) {
  const Partition& partition = level_->get_partition();
  ScratchVector<NodeCovariance> covariances(nodes.size());
  for (std::size_t junction = 0; junction < partition.junction_count; ++junction) {
    covariances[partition.lateral_buses.size() + junction] = solve_junction(covariance, junction);
  }
  const LateralElimination& laterals = level_->get_blocks().laterals;
  const std::vector<Measurement>& items = level_->get_problem().measurements.items;
  laterals.propagate_covariances(partition, covariances);
  for (std::size_t node = 0; node < partition.lateral_buses.size(); ++node) {
    const LateralBus& lateral = partition.lateral_buses[node];
    variances_[kUnknownsPerBus * lateral.bus] = std::abs(covariances[node].step(0, 0));
    variances_[(kUnknownsPerBus * lateral.bus) + 1] = std::abs(covariances[node].step(1, 1));
    test_injection(items[lateral.injection], nodes[node].multiplier, covariances[node].multiplier,
                   statistics_[lateral.injection]);
  }
  for (auto rows = laterals.get_flows().begin(); const auto& [index, node, terms] : partition.lateral_flows) {
    const Index parent = partition.lateral_buses[node].parent_node;
    const Matrix2 leverage = laterals.compute_flow_covariance(*rows, node, covariances[parent]);
    write_statistics(rows->right_side - (rows->difference * (nodes[node].step - nodes[parent].step)) -
                         (rows->common * nodes[parent].step),
                     Matrix2::create_identity() + (items[index].is_active() ? -leverage : leverage),
                     statistics_[index]);
    ++rows;
  }
}

[[gnu::flatten]] void Posterior::test_voltage_readings() {
  const Problem& problem = level_->get_problem();
  for (const VoltageReading& reading : level_->get_partition().voltages) {
    const Measurement& item = problem.measurements.items[reading.measurement];
    const VoltageRow row = linearize_voltage(item, problem.voltages[reading.get_bus()]);
    const double leverage = row.coefficient * row.coefficient * variances_[reading.unknown];
    ResidualStatistics& statistics = statistics_[reading.measurement];
    statistics.residuals << row.right_side - (row.coefficient * steps_[reading.unknown]), 0;
    statistics.covariance << std::abs(item.is_active() ? 1 - leverage : 1 + leverage) + kMeasurementVarianceFloor, 0, 0,
        1;
  }
}

Posterior::Posterior(const Level& level, const LinearSolution& border)
    : level_(&level),
      variances_(kUnknownsPerBus * level.get_problem().bus_ids.size()),
      statistics_(level.get_problem().measurements.items.size()) {
  const Partition& partition = level.get_partition();
  LinearSteps solution = level.substitute_back(border.steps);
  steps_ = std::move(solution.steps);
  Covariance covariance(level.get_elimination(), border.covariance_root, level.get_blocks().rows,
                        {partition.get_measurement_block(0), partition.get_child_block(0), partition.junction_count});
  run_vectorized([&]<std::size_t>() {
    solve_trunk(covariance);
    solve_laterals(covariance, solution.nodes);
  });
  test_voltage_readings();
  child_solutions_.reserve(level.get_problem().children.size());
  for (const ChildFactor& child : level.get_problem().children) {
    std::vector<double> steps(kUnknownsPerBus * child.buses.size());
    for (std::size_t column = 0; column < steps.size(); ++column)
      steps[column] = steps_[get_unknown(child.buses, column)];
    child_solutions_.push_back(
        {std::move(steps), covariance.take_block_root(partition.get_child_block(child_solutions_.size()))});
  }
}

Posterior Posterior::solve_locally(const Level& level) { return {level, {}}; }

LinearSolution Posterior::select_child_solution(std::size_t child) const {
  const FrameAlignment alignment = level_->align_child(child);
  LinearSolution solution = child_solutions_[child];
  alignment.transform_step(solution.steps);
  const MatrixView<double> root{solution.covariance_root.data(), solution.steps.size(), solution.steps.size()};
  alignment.transform_directions(root);
  // This halves the bytes that the coordinator of a large cluster sends.
  if (level_->get_problem().children[child].factor->is_group()) triangularize_root(root);
  return solution;
}

ChiSquare Posterior::compute_child_disagreement(std::size_t child) const {
  const std::size_t block = level_->get_partition().get_child_block(child);
  return compute_disagreement(level_->get_blocks().rows[block], child_solutions_[child]);
}

}  // namespace gridse::estimation
