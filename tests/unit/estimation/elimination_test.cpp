#include "estimation/linear/elimination.h"

#include <gtest/gtest.h>

#include <Eigen/Dense>
#include <numeric>
#include <random>

#include "estimation/linear/covariance.h"
#include "estimation/linear/panel.h"
#include "estimation/linear/rank_analysis.h"

namespace gridse::estimation {
namespace {

// Blocks of one row with small integer entries, as floating-point blocks, as residues and as one dense matrix.
// The buses of one block are less than `bandwidth` apart.
struct RandomSystem {
  RandomSystem(unsigned seed, Index bus_count, Index block_count, Index border_count, Index bandwidth)
      : pattern{.bus_count = bus_count},
        is_active(block_count, true),
        matrix(Eigen::MatrixXd::Zero(block_count, 2L * bus_count)),
        right_side(block_count) {
    std::mt19937 random(seed);
    std::vector<Index> buses(bus_count);
    std::iota(buses.begin(), buses.end(), 0);
    for (Index block = 0; block < block_count; ++block) {
      std::vector<Index> nearby(bandwidth);
      std::iota(nearby.begin(), nearby.end(), random() % bus_count);
      std::ranges::shuffle(nearby, random);
      const auto members = std::span(nearby).first(1 + (random() % 3));
      for (Index& bus : members) bus %= bus_count;
      pattern.block_buses.append_list(members);
      double* values = blocks.append_matrix(1, (2 * members.size()) + 1).data;
      Residue* residues = generic_blocks.append_matrix(1, 2 * members.size()).data;
      for (std::size_t column = 0; column < 2 * members.size(); ++column) {
        residues[column] = {random() % 5};
        values[column] = static_cast<double>(residues[column].value);
        matrix(block, static_cast<Eigen::Index>(get_unknown(members, column))) = values[column];
      }
      right_side[block] = values[2 * members.size()] = static_cast<double>(random() % 10);
    }
    std::ranges::shuffle(buses, random);
    pattern.border.assign(buses.begin(), buses.begin() + border_count);
  }

  SparsityPattern pattern;
  MatrixList<double> blocks;
  MatrixList<Residue> generic_blocks;
  std::vector<std::uint8_t> is_active;
  Eigen::MatrixXd matrix;
  Eigen::VectorXd right_side;
};

struct Solution {
  std::vector<double> values;
  std::vector<double> variances;
  std::vector<double> row_variances;

  bool operator==(const Solution&) const = default;
};

Solution solve_system(const RandomSystem& system) {
  const EliminationTree tree(system.pattern);
  Elimination elimination;
  elimination.eliminate_interior(tree, system.blocks, system.is_active);
  elimination.eliminate_border(1e-2);
  Covariance covariance(elimination, {}, system.blocks, {0, system.is_active.size()});
  const auto variances = covariance.take_variances();
  Solution solution{elimination.substitute_back({}), {variances.begin(), variances.end()}};
  for (std::size_t block = 0; block < system.is_active.size(); ++block) {
    solution.row_variances.push_back(covariance.get_row_covariance(block).first_variance);
  }
  return solution;
}

double compute_largest_difference(const std::vector<double>& values, const Eigen::VectorXd& expected) {
  return (Eigen::VectorXd::Map(values.data(), std::ssize(values)) - expected)
      .cwiseAbs()
      .maxCoeff<Eigen::PropagateNaN>();
}

// The bandwidths give fronts from a few buses to several panels.
RandomSystem create_solvable_system(unsigned seed) { return {seed, 60, 480, seed % 5, 3 + (seed * seed / 8)}; }

TEST(Elimination, MatchesDenseLeastSquaresAndCovariance) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    const RandomSystem system = create_solvable_system(seed);
    const Solution solution = solve_system(system);
    const Eigen::MatrixXd covariance = (system.matrix.transpose() * system.matrix).inverse();
    // The tolerances cover the regularization, which these unit-sized rows are weak enough to receive.
    EXPECT_LT(compute_largest_difference(solution.values, system.matrix.householderQr().solve(system.right_side)),
              1e-3);
    EXPECT_LT(compute_largest_difference(solution.variances, covariance.diagonal()), 1e-4);
    EXPECT_LT(compute_largest_difference(solution.row_variances,
                                         (system.matrix * covariance * system.matrix.transpose()).diagonal()),
              1e-4);
  }
}

TEST(Elimination, GivesTheSameBitsAtEverySimdWidth) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    const RandomSystem system = create_solvable_system(seed);
    const Solution expected = solve_system(system);
    for (const std::size_t lane_count : {2, 4, 8}) {
      lane_count_limit = lane_count;
      EXPECT_TRUE(solve_system(system) == expected) << "seed " << seed << ", lane count " << lane_count;
    }
  }
}

TEST(Elimination, HoldsAConstraintBesideLightRows) {
  SparsityPattern pattern{.bus_count = 1};
  pattern.block_buses.append_list(std::array<Index, 1>{0});
  MatrixList<double> blocks;
  std::ranges::copy(std::array{100.0, 0.0, 100.0, 0.0, 100.0, 300.0, 1e15, -1e15, 0.0},
                    blocks.append_matrix(3, 3).data);
  const EliminationTree tree(pattern);
  Elimination elimination;
  elimination.eliminate_interior(tree, blocks, std::array<std::uint8_t, 1>{1});
  for (const double value : elimination.substitute_back({})) EXPECT_NEAR(value, 2, 1e-14);
}

TEST(RankAnalysis, NullVectorIsZeroExactlyAtDeterminedUnknowns) {
  std::vector<Id> ids(20);
  std::iota(ids.begin(), ids.end(), 1);
  int determined_count = 0;
  for (unsigned seed = 0; seed < 50; ++seed) {
    const RandomSystem system(seed, 20, 39, 0, 20);
    const EliminationTree tree(system.pattern);
    RankAnalysis analysis;
    analysis.eliminate_interior(tree, system.generic_blocks);
    const std::vector<Residue> null_vector = analysis.extend_null_vector({}, ids);

    const Eigen::MatrixXd kernel = system.matrix.fullPivLu().kernel();
    EXPECT_EQ(std::ssize(analysis.get_free_unknowns()), kernel.cols());
    for (Eigen::Index unknown = 0; unknown < kernel.rows(); ++unknown) {
      EXPECT_EQ(null_vector[unknown].is_zero(), kernel.row(unknown).norm() < 1e-11);
      determined_count += null_vector[unknown].is_zero() ? 1 : 0;
    }
  }
  EXPECT_GT(determined_count, 100);
}

}  // namespace
}  // namespace gridse::estimation
