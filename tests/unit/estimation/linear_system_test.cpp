#include "estimation/level/linear_system.h"

#include <gtest/gtest.h>

#include <Eigen/Dense>

#include "unit/estimation/random_problem.h"

namespace gridse::estimation {
namespace {

Eigen::Matrix2d convert_matrix(const Matrix2& matrix) {
  return Eigen::Matrix2d{{matrix(0, 0), matrix(0, 1)}, {matrix(1, 0), matrix(1, 1)}};
}
Eigen::Vector2d convert_vector(Vector2 vector) { return {vector[0], vector[1]}; }

// One test per seed, because together they take a quarter of an hour under ThreadSanitizer.
using LinearSystemTest = testing::TestWithParam<unsigned>;

TEST_P(LinearSystemTest, MatchesDenseLeastSquaresAndCovariances) {
  const unsigned seed = GetParam();
  const bool has_sensor_terminals = seed >= 60;
  const Problem problem =
      RandomProblem(seed, seed % 3 == 0 ? 1 : kLargestConductorCount, has_sensor_terminals).get_problem();
  const auto size = 2 * std::ssize(problem.variables);
  std::vector<Eigen::MatrixXd> jacobians;
  Eigen::MatrixXd information = Eigen::MatrixXd::Zero(size, size);
  Eigen::VectorXd gradient = Eigen::VectorXd::Zero(size);
  for (const Row& row : problem.rows) {
    Eigen::MatrixXd& jacobian = jacobians.emplace_back(Eigen::MatrixXd::Zero(2, size));
    for (std::size_t index = 0; const Term& term : problem.get_all_terms(row)) {
      jacobian.middleCols<2>(2L * term.variable) =
          convert_matrix(problem.linearize(row).differentiate(problem.get_all_terms(row), index++));
    }
    const Eigen::MatrixXd weighted = jacobian.transpose() * convert_matrix(problem.compute_weight(row));
    information += weighted * jacobian;
    gradient += weighted * convert_vector(problem.linearize(row).residual);
  }
  const Eigen::MatrixXd covariance = information.inverse();
  const Eigen::VectorXd steps = information.ldlt().solve(gradient);

  const auto partition = std::make_shared<const Partition>(problem, Scope::kLocal);
  ASSERT_GT(partition->laterals.inner_count, 10);
  ASSERT_EQ(std::ranges::any_of(partition->laterals.flow_rows,
                                [](const LateralFlow& flow) { return flow.terminal_drop != kNoIndex; }),
            has_sensor_terminals);
  LinearSystem system;
  system.eliminate(problem, partition);
  Posterior posterior;
  system.solve(problem, {}, Detail::kAll, posterior);

  // The tolerances cover the prior of the root's angle.
  for (Eigen::Index index = 0; index < size / 2; ++index) {
    EXPECT_LT((convert_vector(posterior.steps[index]) - steps.segment<2>(2 * index)).norm(), 1e-5);
    EXPECT_TRUE(
        convert_matrix(posterior.covariances[index]).isApprox(covariance.block<2, 2>(2 * index, 2 * index), 1e-4));
  }
  for (std::size_t index = 0; index < jacobians.size(); ++index) {
    if (problem.rows[index].capacity == 0) continue;  // the drop of a terminal
    const Eigen::MatrixXd& jacobian = jacobians[index];
    const Eigen::Vector2d residual = convert_vector(problem.linearize(problem.rows[index]).residual) - jacobian * steps;
    EXPECT_LT((convert_vector(posterior.rows[index].residual) - residual).norm(), 1e-5) << "row " << index;
    EXPECT_TRUE(
        convert_matrix(posterior.rows[index].covariance).isApprox(jacobian * covariance * jacobian.transpose(), 1e-4))
        << "row " << index;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, LinearSystemTest, testing::Range(0U, 90U));

}  // namespace
}  // namespace gridse::estimation
