#include "power_flow/sparse_lu.h"

#include <gtest/gtest.h>

#include <Eigen/Core>
#include <random>

namespace gridse::power_flow {
namespace {

TEST(SparseLu, SolvesAMeshWithAsymmetricValues) {
  constexpr Index kSize = 60;
  std::mt19937 random(2);
  std::normal_distribution<double> normal;
  const auto draw_index = [&] { return static_cast<Index>(random() % kSize); };
  const auto draw_value = [&] { return Complex{normal(random), normal(random)}; };
  std::vector<std::array<Index, 2>> edges(2 * kSize);
  for (auto& edge : edges) edge = {draw_index(), draw_index()};

  SparseLu sparse(kSize, edges);
  Eigen::MatrixXcd dense = Eigen::MatrixXcd::Zero(kSize, kSize);
  const auto add_to_entry = [&](Index row, Index column, Complex value) {
    sparse.add_to_entry(row, column, value);
    dense(row, column) += value;
  };
  std::vector<Complex> right_side;
  for (Index row = 0; row < kSize; ++row) {
    add_to_entry(row, row, 20);
    right_side.push_back(draw_value());
  }
  for (const auto [first, second] : edges) {
    add_to_entry(first, second, draw_value());
    add_to_entry(second, first, draw_value());
  }
  sparse.factorize_matrix();
  const std::vector<Complex> solution = sparse.solve_system(right_side);
  EXPECT_LT(
      (dense * Eigen::VectorXcd::Map(solution.data(), kSize) - Eigen::VectorXcd::Map(right_side.data(), kSize)).norm(),
      1e-13);
}

TEST(SparseLu, GroundsOneVariableOfAnUngroundedIsland) {
  const std::vector<std::array<Index, 2>> edges{{0, 1}};
  SparseLu matrix(3, edges);
  for (const Index row : {0, 1}) {
    for (const Index column : {0, 1}) matrix.add_to_entry(row, column, row == column ? 4 : -4);
  }
  matrix.factorize_matrix();
  const std::vector<Complex> solution = matrix.solve_system(std::vector<Complex>{2, -2, 0});
  EXPECT_EQ(solution, (std::vector<Complex>{0.5, 0, 0}));
}

}  // namespace
}  // namespace gridse::power_flow
