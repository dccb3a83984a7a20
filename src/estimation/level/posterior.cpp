#include "estimation/level/posterior.h"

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

ResidualStatistics compute_residual_statistics(MatrixView<const double> rows, std::span<const Term> terms,
                                               std::span<const double> steps, RowCovariance matrix, bool is_active) {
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
  return {{first_residual, rows.row_count == 2 ? last_residual : 0},
          Eigen::Matrix2d{{matrix.first_variance + floor, matrix.covariance},
                          {matrix.covariance, matrix.second_variance + floor}}};
}

}  // namespace

Posterior::Posterior(const Level& level, const LinearSolution& border)
    : level_(&level),
      steps_(level.get_elimination().substitute_back(border.steps)),
      covariance_(level.get_elimination(), border.covariance_root, level.get_blocks(),
                  level.get_problem().measurements.items.size()) {
  const MeasurementSet& measurements = level.get_problem().measurements;
  const std::size_t count = measurements.items.size();
  statistics_.reserve(count);
  for (std::size_t index = 0; index < count; ++index) {
    statistics_.push_back(
        compute_residual_statistics(level.get_blocks()[index], measurements.get_terms(measurements.items[index]),
                                    steps_, covariance_.get_row_covariance(index), level.is_block_active(index)));
  }
}

Posterior Posterior::solve_locally(const Level& level) { return {level, {}}; }

LinearSolution Posterior::select_block_solution(std::size_t block) const {
  const auto buses = level_->get_tree().pattern.block_buses[block];
  LinearSolution solution{std::vector<double>(kUnknownsPerBus * buses.size()), covariance_.select_block_root(block)};
  for (std::size_t column = 0; column < solution.steps.size(); ++column)
    solution.steps[column] = steps_[get_unknown(buses, column)];
  return solution;
}

LinearSolution Posterior::select_child_solution(std::size_t child) const {
  const FrameAlignment alignment = level_->align_child(child);
  LinearSolution solution = select_block_solution(level_->get_child_block(child));
  alignment.transform_step(solution.steps);
  alignment.transform_directions({solution.covariance_root.data(), solution.steps.size(), solution.steps.size()});
  return solution;
}

ChiSquare Posterior::compute_child_disagreement(std::size_t child) const {
  const std::size_t block = level_->get_child_block(child);
  return compute_disagreement(level_->get_blocks()[block], select_block_solution(block));
}

}  // namespace gridse::estimation
