#include "estimation/linear/elimination.h"

#include <gtest/gtest.h>

#include <Eigen/Dense>
#include <numeric>
#include <random>

#include "estimation/linear/covariance.h"
#include "estimation/linear/panel.h"
#include "estimation/linear/rank_analysis.h"
#include "estimation/linear/row_covariance.h"

namespace gridse::estimation {
namespace {

// Blocks of one row with small integer entries and a zero row, also as one dense matrix.
// The variables of one block are less than `bandwidth` apart.
struct RandomSystem {
  RandomSystem(unsigned seed, Index variable_count, Index block_count, Index bandwidth)
      : pattern{.variable_count = variable_count},

        matrix(Eigen::MatrixXd::Zero(block_count, 2L * variable_count)),
        right_side(block_count) {
    std::mt19937 random(seed);

    for (Index block = 0; block < block_count; ++block) {
      std::vector<Index> nearby(bandwidth);
      std::iota(nearby.begin(), nearby.end(), random() % variable_count);
      std::ranges::shuffle(nearby, random);
      const auto members = std::span(nearby).first(1 + (random() % 3));
      for (Index& variable : members) variable %= variable_count;
      pattern.block_variables.append_list(members);
      blocks.append_matrix(0, (2 * members.size()) + 1);
      const MatrixView<double> rows = blocks.append_rows(2);
      std::ranges::fill(rows.get_entries(), 0.0);
      double* values = rows.data;
      for (std::size_t column = 0; column < 2 * members.size(); ++column) {
        values[column] = static_cast<double>(random() % 5);
        matrix(block, static_cast<Eigen::Index>(get_unknown(members, column))) = values[column];
      }
      right_side[block] = values[2 * members.size()] = static_cast<double>(random() % 10);
    }
  }

  SparsityPattern pattern;
  MatrixList<double> blocks;

  Eigen::MatrixXd matrix;
  Eigen::VectorXd right_side;
};

struct Solution {
  std::vector<double> values;
  std::vector<double> variances;
  std::vector<double> row_variances;
  std::vector<double> forward_entries;

  bool operator==(const Solution&) const = default;
};

Solution solve_system(const RandomSystem& system) {
  const EliminationTree tree(system.pattern);
  Elimination elimination;
  elimination.eliminate_interior(tree, system.blocks);
  const std::size_t block_count = system.pattern.block_variables.size();
  const Covariance covariance(elimination, {}, system.blocks, {0, block_count, block_count});
  Solution solution{elimination.substitute_back({})};
  for (std::size_t variable = 0; variable < system.pattern.variable_count; ++variable) {
    for (const int part : {0, 1})
      solution.variances.push_back(covariance.get_variable_covariance(variable)(part, part));
  }
  for (std::size_t block = 0; block < block_count; ++block)
    solution.row_variances.push_back(covariance.get_row_covariance(block)(0, 0));

  std::vector<bool> is_selected(block_count);
  for (std::size_t block = 0; block < block_count; block += 5) is_selected[block] = true;
  const auto forward = RowCovariances(tree, is_selected).compute_covariances(elimination, system.blocks, 0);
  for (std::size_t block = 0; block < block_count; block += 5) {
    for (const auto& [row, column] : {std::pair(0, 0), std::pair(0, 1), std::pair(1, 1)}) {
      solution.forward_entries.push_back(forward[block](row, column));
      EXPECT_NEAR(forward[block](row, column), covariance.get_row_covariance(block)(row, column), 1e-9);
    }
  }
  return solution;
}

double compute_largest_difference(const std::vector<double>& values, const Eigen::VectorXd& expected) {
  return (Eigen::VectorXd::Map(values.data(), std::ssize(values)) - expected)
      .cwiseAbs()
      .maxCoeff<Eigen::PropagateNaN>();
}

// The bandwidths give fronts from a few variables to several panels.
RandomSystem create_solvable_system(unsigned seed) { return {seed, 60, 480, 3 + (seed * seed / 8)}; }

TEST(Elimination, MatchesDenseLeastSquaresAndCovariance) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    const RandomSystem system = create_solvable_system(seed);
    const Solution solution = solve_system(system);
    const Eigen::MatrixXd covariance = (system.matrix.transpose() * system.matrix).inverse();

    EXPECT_LT(compute_largest_difference(solution.values, system.matrix.householderQr().solve(system.right_side)),
              1e-9);
    EXPECT_LT(compute_largest_difference(solution.variances, covariance.diagonal()), 1e-9);
    EXPECT_LT(compute_largest_difference(solution.row_variances,
                                         (system.matrix * covariance * system.matrix.transpose()).diagonal()),
              1e-9);
  }
}

TEST(Elimination, SplitsABlockOnAllVariablesIntoSmallFronts) {
  constexpr Index kVariableCount = 150;
  constexpr Index kBlockCount = 1500;
  RandomSystem system(1, kVariableCount, kBlockCount, 3);
  system.matrix.conservativeResizeLike(Eigen::MatrixXd::Zero(kBlockCount + 2, system.matrix.cols()));
  system.right_side.conservativeResizeLike(Eigen::VectorXd::Constant(kBlockCount + 2, 700));
  for (Index variable = 0; variable < kVariableCount; ++variable) {
    system.pattern.block_variables.append_index(variable);
    system.matrix.block<2, 2>(kBlockCount, 2L * variable) << 100, variable, -1, 50 + variable;
  }
  system.pattern.block_variables.finish_list();
  system.pattern.first_factor = kBlockCount + 1;
  const MatrixView<double> block = system.blocks.append_matrix(2, system.matrix.cols() + 1);
  Eigen::MatrixXd::Map(block.data, system.matrix.cols() + 1, 2) << system.matrix.bottomRows(2).transpose(),
      system.right_side.tail(2).transpose();

  const Solution solution = solve_system(system);

  const Eigen::MatrixXd covariance = (system.matrix.transpose() * system.matrix).inverse();
  EXPECT_LT(compute_largest_difference(solution.values, system.matrix.householderQr().solve(system.right_side)), 1e-9);
  EXPECT_LT(compute_largest_difference(solution.variances, covariance.diagonal()), 1e-8);
  const Eigen::VectorXd long_row = system.matrix.row(kBlockCount);
  EXPECT_NEAR(solution.row_variances.back(), long_row.dot(covariance * long_row), 1e-8);
  EXPECT_LT(std::ranges::max(EliminationTree(system.pattern).fronts, {}, &Front::member_count).member_count, 30);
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
  SparsityPattern pattern{.variable_count = 1};
  pattern.block_variables.append_list(std::array<Index, 1>{0});
  MatrixList<double> blocks;
  std::ranges::copy(std::array{100.0, 0.0, 100.0, 0.0, 100.0, 300.0, 1e15, -1e15, 0.0},
                    blocks.append_matrix(3, 3).data);
  const EliminationTree tree(pattern);
  Elimination elimination;
  elimination.eliminate_interior(tree, blocks);
  for (const double value : elimination.substitute_back({})) EXPECT_NEAR(value, 2, 1e-14);
}

TEST(RankAnalysis, NullVectorIsZeroExactlyAtDeterminedUnknowns) {
  int determined_count = 0;
  for (unsigned seed = 0; seed < 50; ++seed) {
    const RandomSystem system(seed, 20, 39, 20);
    RankAnalysis analysis(system.matrix.cols());
    for (const auto& row : system.matrix.rowwise()) {
      std::vector<RankAnalysis::Entry> entries;
      for (const double value : row)
        entries.push_back({static_cast<Index>(entries.size()), {static_cast<std::uint64_t>(value)}});
      analysis.add_row(entries);
    }
    std::vector<Residue> null_vector(system.matrix.cols());
    for (Id key = 0; Residue & value : null_vector) value = Residue::draw_generic(key++, 0);
    analysis.extend_null_vector(null_vector, 0);

    const Eigen::MatrixXd kernel = system.matrix.fullPivLu().kernel();

    for (Eigen::Index unknown = 0; unknown < kernel.rows(); ++unknown) {
      EXPECT_EQ(null_vector[unknown].is_zero(), kernel.row(unknown).norm() < 1e-11);
      determined_count += null_vector[unknown].is_zero() ? 1 : 0;
    }
  }
  EXPECT_GT(determined_count, 100);
}

TEST(RankAnalysis, SumsTheEntriesOfOneColumn) {
  RankAnalysis analysis(3);
  std::vector<RankAnalysis::Entry> entries{{1, {2}}, {0, {4}}, {2, {7}}, {1, {3}}, {0, -Residue{4}}, {1, {1}}};
  analysis.add_row(entries);

  EXPECT_EQ(analysis.get_border_rows(2), (std::vector<Residue>{{6}, {7}}));
}

}  // namespace
}  // namespace gridse::estimation
