#include "estimation/level/posterior.h"

#include "estimation/linear/covariance.h"

namespace gridse::estimation {
namespace {

// Added to residual variances, which are 1 minus a leverage and so have an absolute rounding error.
constexpr double kMeasurementVarianceFloor = 1e-9;

// Returns how much to add to both variances: twice as much as rounding made the smaller eigenvalue negative.
double compute_variance_deficit(const RowCovariance& matrix) {
  const auto [first, second, covariance] = matrix;
  if (first >= 0 && second >= 0 && first * second >= covariance * covariance) return 0;
  return std::max(0.0, compute_magnitude({first - second, 2 * covariance}) - first - second);
}

void write_residual_statistics(MatrixView<const double> rows, std::span<const Term> terms,
                               std::span<const double> steps, RowCovariance matrix, bool is_active,
                               ResidualStatistics& statistics) {
  const double* const last_row = rows[rows.row_count - 1];
  double first_residual = rows[0][rows.column_count - 1];
  double last_residual = last_row[rows.column_count - 1];
  for (std::size_t position = 0; position < terms.size(); ++position) {
    const Complex step = get_bus_step(steps, terms[position].bus);
    const std::size_t column = kUnknownsPerBus * position;
    first_residual -= (rows[0][column] * step.real()) + (rows[0][column + 1] * step.imag());
    last_residual -= (last_row[column] * step.real()) + (last_row[column + 1] * step.imag());
  }
  const double sign = is_active ? -1 : 1;
  matrix = {1 + (sign * matrix.first_variance), 1 + (sign * matrix.second_variance), sign * matrix.covariance};
  const double floor = kMeasurementVarianceFloor + compute_variance_deficit(matrix);
  statistics.residuals << first_residual, rows.row_count == 2 ? last_residual : 0;
  statistics.covariance << matrix.first_variance + floor, matrix.covariance, matrix.covariance,
      matrix.second_variance + floor;
}

// For a row with one nonzero entry, in column `part`.
void write_voltage_statistics(MatrixView<const double> rows, std::size_t part, double step, double variance,
                              bool is_active, ResidualStatistics& statistics) {
  const double leverage = rows[0][part] * rows[0][part] * variance;
  statistics.residuals << rows[0][kUnknownsPerBus] - (rows[0][part] * step), 0;
  statistics.covariance << std::abs(is_active ? 1 - leverage : 1 + leverage) + kMeasurementVarianceFloor, 0, 0, 1;
}

}  // namespace

Posterior::Posterior(const Level& level, const LinearSolution& border)
    : level_(&level), steps_(level.get_elimination().substitute_back(border.steps)) {
  const MeasurementSet& measurements = level.get_problem().measurements;
  const std::size_t count = measurements.items.size();
  // A zone's voltage readings come first, and need only their own bus's variance.
  const std::size_t voltage_count =
      std::ranges::find(measurements.items, 2, &Measurement::get_row_count) - measurements.items.begin();
  Covariance covariance(level.get_elimination(), border.covariance_root, level.get_blocks(), {voltage_count, count});
  variances_ = covariance.take_variances();
  statistics_.resize(count);
  for (std::size_t index = 0; index < voltage_count; ++index) {
    const std::size_t part = measurements.items[index].kind == MeasurementKind::kMagnitude ? 0 : 1;
    const std::size_t unknown = (kUnknownsPerBus * measurements.get_bus(measurements.items[index])) + part;
    write_voltage_statistics(level.get_blocks()[index], part, steps_[unknown], variances_[unknown],
                             level.is_block_active(index), statistics_[index]);
  }
  for (std::size_t index = voltage_count; index < count; ++index) {
    write_residual_statistics(level.get_blocks()[index], measurements.get_terms(measurements.items[index]), steps_,
                              covariance.get_row_covariance(index), level.is_block_active(index), statistics_[index]);
  }
  child_solutions_.reserve(level.get_problem().children.size());
  for (const ChildFactor& child : level.get_problem().children) {
    std::vector<double> steps(kUnknownsPerBus * child.buses.size());
    for (std::size_t column = 0; column < steps.size(); ++column)
      steps[column] = steps_[get_unknown(child.buses, column)];
    child_solutions_.push_back({std::move(steps), covariance.take_block_root(count + child_solutions_.size())});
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
  const std::size_t block = level_->get_child_block(child);
  return compute_disagreement(level_->get_blocks()[block], child_solutions_[child]);
}

}  // namespace gridse::estimation
