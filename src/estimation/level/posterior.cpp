#include "estimation/level/posterior.h"

#include <Eigen/Cholesky>
#include <Eigen/LU>

namespace gridse::estimation {
namespace {

constexpr double kLocalBorderSigma = 0.2;
// Added to residual variances, which are 1 minus a leverage and so have an absolute rounding error.
constexpr double kMeasurementVarianceFloor = 1e-9;
// A factor also holds constraint rows, whose leverage is less precise, and its linearization error.
constexpr double kFactorVarianceFloor = 1e-3;

using RowMajorMap = Eigen::Map<const Eigen::Matrix<double, Eigen::Dynamic, Eigen::Dynamic, Eigen::RowMajor>>;

// Raises the smaller eigenvalue to kMeasurementVarianceFloor, and further by as much as rounding made it negative.
void make_positive_definite(Eigen::Matrix2d& covariance) {
  const double radius = compute_magnitude({(covariance(0, 0) - covariance(1, 1)) / 2, covariance(0, 1)});
  covariance.diagonal().array() += kMeasurementVarianceFloor + (2 * std::max(0.0, radius - (covariance.trace() / 2)));
}

}  // namespace

bool ChiSquare::exceeds(double sigma_count) const {
  const double count = std::max(degrees_of_freedom, 1.0);
  const double variance = 2 / (9 * count);
  const double root = 1 - variance + (sigma_count * std::sqrt(variance));
  return std::isnan(value) || value > count * root * root * root;
}

double ResidualStatistics::compute_chi_square() const { return residuals.dot(covariance.inverse() * residuals); }

Posterior::Posterior(const Level& level, const LinearSolution& border)
    : level_(&level),
      steps_(level.get_elimination().substitute_back(border.steps)),
      roots_(level.get_elimination().propagate_covariance(
          {border.covariance_root.data(), border.steps.size(), border.steps.size()})) {}

Posterior Posterior::solve_locally(const Level& level) {
  const DampedBorder border(level.get_elimination().get_border_rows(), 1 / kLocalBorderSigma);
  return {level, {border.compute_values(), border.compute_covariance_root()}};
}

MatrixView<const double> Posterior::get_root(Index front) const {
  return roots_[level_->get_tree().get_border_front() - front];
}

std::vector<double> Posterior::compute_sigmas() const {
  const EliminationTree& tree = level_->get_tree();
  std::vector<double> sigmas(steps_.size());
  for (Index front = 0; front <= tree.get_border_front(); ++front) {
    const auto root = get_root(front);
    const std::size_t column_count =
        front == tree.get_border_front() ? root.column_count : kUnknownsPerBus * tree.pivot_counts[front];
    for (std::size_t column = 0; column < column_count; ++column) {
      double variance = 0;
      for (std::size_t row = 0; row < root.row_count; ++row) variance += root[row][column] * root[row][column];
      sigmas[get_unknown(tree.front_buses[front], column)] = std::sqrt(variance);
    }
  }
  return sigmas;
}

ResidualStatistics Posterior::compute_residual_statistics(std::size_t measurement) const {
  const EliminationTree& tree = level_->get_tree();
  const auto rows = level_->get_block(measurement);
  const auto multiply_rows = [&](const double* values, std::span<const Index> buses) {
    Eigen::Vector2d product = Eigen::Vector2d::Zero();
    for (std::size_t column = 0; column + 1 < rows.column_count; ++column) {
      product += values[get_unknown(buses, column)] *
                 Eigen::Vector2d(rows[0][column], rows.row_count == 2 ? rows[1][column] : 0);
    }
    return product;
  };
  ResidualStatistics statistics{-multiply_rows(steps_.data(), tree.pattern.block_buses[measurement]),
                                Eigen::Matrix2d::Identity()};
  statistics.residuals[0] += rows[0][rows.column_count - 1];
  if (rows.row_count == 2) statistics.residuals[1] += rows[1][rows.column_count - 1];

  const auto root = get_root(tree.block_fronts[measurement]);
  const double sign = level_->is_block_active(measurement) ? -1 : 1;
  for (std::size_t row = 0; row < root.row_count; ++row) {
    const Eigen::Vector2d response = multiply_rows(root[row], tree.positions_in_front[measurement]);
    statistics.covariance += sign * response * response.transpose();
  }
  make_positive_definite(statistics.covariance);
  return statistics;
}

LinearSolution Posterior::select_block_solution(std::size_t block) const {
  const EliminationTree& tree = level_->get_tree();
  const auto buses = tree.pattern.block_buses[block];
  const std::size_t size = kUnknownsPerBus * buses.size();
  LinearSolution solution{.steps = std::vector<double>(size), .covariance_root = std::vector<double>(size * size)};
  for (std::size_t column = 0; column < size; ++column) solution.steps[column] = steps_[get_unknown(buses, column)];
  select_covariance_root(get_root(tree.block_fronts[block]), tree.positions_in_front[block],
                         {solution.covariance_root.data(), size, size});
  return solution;
}

LinearSolution Posterior::select_child_solution(std::size_t child) const {
  const FrameAlignment alignment = level_->align_child(child);
  LinearSolution solution = select_block_solution(level_->get_child_block(child));
  alignment.transform_step(solution.steps);
  const std::size_t size = solution.steps.size();
  for (std::size_t row = 0; row < size; ++row)
    alignment.transform_direction({&solution.covariance_root[row * size], size});
  return solution;
}

ChiSquare Posterior::compute_child_disagreement(std::size_t child) const {
  const std::size_t block = level_->get_child_block(child);
  return compute_disagreement(level_->get_block(block), select_block_solution(block));
}

ChiSquare compute_disagreement(MatrixView<const double> factor_rows, const LinearSolution& solution) {
  const auto size = std::ssize(solution.steps);
  const auto row_count = static_cast<Eigen::Index>(factor_rows.row_count);
  if (row_count == 0) return {};
  const RowMajorMap rows(factor_rows.data, row_count, size + 1);
  // Coefficient-wise products, because the blocking of Eigen's general product depends on the CPU's cache sizes.
  const Eigen::MatrixXd responses =
      rows.leftCols(size).lazyProduct(RowMajorMap(solution.covariance_root.data(), size, size).transpose());
  Eigen::MatrixXd covariance = -responses.lazyProduct(responses.transpose());
  covariance.diagonal().array() += 1 + kFactorVarianceFloor;
  const Eigen::LDLT<Eigen::MatrixXd> decomposition(covariance);
  const Eigen::VectorXd residuals =
      rows.col(size) - rows.leftCols(size).lazyProduct(RowMajorMap(solution.steps.data(), size, 1));
  const Eigen::VectorXd independent = decomposition.matrixL().solve(decomposition.transpositionsP() * residuals);
  const Eigen::ArrayXd variances = decomposition.vectorD().array().max(kFactorVarianceFloor);
  return {(independent.array().square() / variances).sum(), (1 - kFactorVarianceFloor / variances).sum()};
}

}  // namespace gridse::estimation
