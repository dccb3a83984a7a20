#include "estimation/linear/elimination.h"

#include <gtest/gtest.h>

#include <Eigen/Dense>
#include <numeric>
#include <random>

#include "estimation/linear/rank_analysis.h"

namespace gridse::estimation {
namespace {

// Blocks of one row with small integer entries, as floating-point blocks, as residues and as one dense matrix.
struct RandomSystem {
  RandomSystem(unsigned seed, Index bus_count, Index block_count, Index border_count)
      : pattern{.bus_count = bus_count},
        is_active(block_count, true),
        matrix(Eigen::MatrixXd::Zero(block_count, 2L * bus_count)),
        right_side(block_count) {
    std::mt19937 random(seed);
    std::vector<Index> buses(bus_count);
    std::iota(buses.begin(), buses.end(), 0);
    for (Index block = 0; block < block_count; ++block) {
      std::ranges::shuffle(buses, random);
      const auto members = std::span(buses).first(1 + (random() % 3));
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
    pattern.border.assign(buses.begin(), buses.begin() + border_count);
  }

  SparsityPattern pattern;
  MatrixList<double> blocks;
  MatrixList<Residue> generic_blocks;
  std::vector<bool> is_active;
  Eigen::MatrixXd matrix;
  Eigen::VectorXd right_side;
};

TEST(Elimination, MatchesDenseLeastSquaresAndCovariance) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    const RandomSystem system(seed, 20, 160, seed % 5);
    const EliminationTree tree(system.pattern);
    Elimination elimination;
    elimination.eliminate_interior(tree, system.blocks, system.is_active, 0);
    const DampedBorder border(elimination.get_border_rows(), 1e-2);
    const std::vector<double> values = elimination.substitute_back(border.compute_values());
    const std::size_t size = 2 * system.pattern.border.size();
    const MatrixList<double> roots =
        elimination.propagate_covariance({border.compute_covariance_root().data(), size, size});

    const Eigen::VectorXd expected = system.matrix.householderQr().solve(system.right_side);
    const Eigen::MatrixXd covariance = (system.matrix.transpose() * system.matrix).inverse();
    for (Index front = 0; front <= tree.get_border_front(); ++front) {
      const auto root = roots[tree.get_border_front() - front];
      for (std::size_t column = 0; column < root.column_count; ++column) {
        const auto unknown = static_cast<Eigen::Index>(get_unknown(tree.front_buses[front], column));
        const auto first = static_cast<Eigen::Index>(get_unknown(tree.front_buses[front], 0));
        double product = 0;
        for (std::size_t row = 0; row < root.row_count; ++row) product += root[row][0] * root[row][column];
        // The tolerance covers the regularization, which these unit-sized rows are weak enough to receive.
        EXPECT_NEAR(values[unknown], expected[unknown], 1e-3);
        EXPECT_NEAR(product, covariance(first, unknown), 1e-4);
      }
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
  elimination.eliminate_interior(tree, blocks, {true}, 0);
  for (const double value : elimination.substitute_back({})) EXPECT_NEAR(value, 2, 1e-14);
}

TEST(RankAnalysis, NullVectorIsZeroExactlyAtDeterminedUnknowns) {
  std::vector<Id> ids(20);
  std::iota(ids.begin(), ids.end(), 1);
  int determined_count = 0;
  for (unsigned seed = 0; seed < 50; ++seed) {
    const RandomSystem system(seed, 20, 39, 0);
    const EliminationTree tree(system.pattern);
    RankAnalysis analysis;
    analysis.eliminate_interior(tree, system.generic_blocks, system.is_active);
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
