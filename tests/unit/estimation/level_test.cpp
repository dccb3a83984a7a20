#include "estimation/level/level.h"

#include <gtest/gtest.h>

#include <Eigen/Dense>
#include <random>

#include "common/input_error.h"
#include "estimation/error_model/fault_test.h"
#include "estimation/error_model/learning.h"
#include "estimation/factor_codec.h"
#include "estimation/median.h"

namespace gridse::estimation {
namespace {

// A random tree with transformers and one loop. Flows are measured at either end of some branches.
Problem create_random_problem(unsigned seed) {
  constexpr Index kBusCount = 30;
  std::mt19937 random(seed);
  const auto draw = [&] { return std::uniform_real_distribution(-1.0, 1.0)(random); };
  const auto draw_complex = [&](double size) { return size * Complex{draw(), draw()}; };
  const auto terms = std::make_shared<std::vector<Term>>();
  Problem problem{.fragments = {{true, true}}, .level_sigmas = {1e3}, .terms = terms};
  problem.settings.tolerances.values[static_cast<std::size_t>(grid::Tolerance::kResistance)] = 0.2;
  const auto add_row = [&](RowKind kind, const std::vector<Term>& row_terms, Complex value, Vector2 variance) {
    problem.rows.push_back({.value = to_vector(value),
                            .variance = variance,
                            .total_variance = variance,
                            .error_sizes = {1, static_cast<float>(random() % 2)},
                            .kind = kind,
                            .first_term = static_cast<Index>(terms->size()),
                            .term_count = static_cast<Index>(row_terms.size())});
    terms->insert(terms->end(), row_terms.begin(), row_terms.end());
  };
  std::vector<std::vector<Term>> balances;
  for (Index bus = 0; bus < kBusCount; ++bus) {
    problem.variables.push_back({static_cast<Id>(bus)});
    problem.values.push_back(std::polar(1.0, 0.7) + draw_complex(0.05));
    balances.push_back({{bus, {}, draw_complex(0.1)}});
    if (bus % 3 != 1) add_row(RowKind::kVoltage, {{bus}}, {1, 0.7}, Vector2{1e-4, bus % 5 == 0 ? 1e-4 : kInfinity});
  }
  for (Index branch = 1; branch <= kBusCount; ++branch) {
    std::array<Index, 2> ends{std::min(branch, kBusCount - 1),
                              static_cast<Index>(random() % std::min(branch, kBusCount - 1))};
    std::ranges::shuffle(ends, random);
    const auto current = static_cast<Index>(problem.variables.size());
    problem.variables.push_back({static_cast<Id>(current), VariableKind::kBranchCurrent});
    problem.values.push_back(draw_complex(0.5));
    const Complex ratio = branch % 4 == 0 ? 1.0 + draw_complex(0.05) : 1;
    add_row(RowKind::kDrop, {{ends[1], {}, 1}, {ends[0], {}, -1.0 / ratio}, {current, {}, draw_complex(0.05)}}, 0,
            Vector2{1e-6, 1e-6});
    balances[ends[0]].push_back({current, {}, 1.0 / std::conj(ratio)});
    balances[ends[1]].push_back({current, {}, -1});
    for (const Index end : ends) {
      if (random() % 4 == 0)
        add_row(RowKind::kPower, {{end, {}, draw_complex(0.1)}, balances[end].back()}, draw_complex(0.5),
                Vector2{1e-2, 2e-2});
    }
  }
  for (const auto& balance : balances) add_row(RowKind::kInjection, balance, draw_complex(0.2), Vector2{1e-2, 3e-3});
  return problem;
}

Eigen::Matrix2d convert_matrix(const Matrix2& matrix) {
  return Eigen::Matrix2d{{matrix(0, 0), matrix(0, 1)}, {matrix(1, 0), matrix(1, 1)}};
}
Eigen::Vector2d convert_vector(Vector2 vector) { return {vector[0], vector[1]}; }

TEST(LinearSystem, MatchesDenseLeastSquaresAndCovariances) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    const Problem problem = create_random_problem(seed);
    const auto size = 2 * std::ssize(problem.variables);
    std::vector<Eigen::MatrixXd> jacobians;
    Eigen::MatrixXd information = Eigen::MatrixXd::Zero(size, size);
    Eigen::VectorXd gradient = Eigen::VectorXd::Zero(size);
    for (const Row& row : problem.rows) {
      Eigen::MatrixXd& jacobian = jacobians.emplace_back(Eigen::MatrixXd::Zero(2, size));
      for (std::size_t index = 0; const Term& term : problem.get_terms(row)) {
        jacobian.middleCols<2>(2L * term.variable) =
            convert_matrix(problem.linearize(row).differentiate(problem.get_terms(row), index++));
      }
      const Eigen::MatrixXd weighted = jacobian.transpose() * convert_matrix(problem.compute_weight(row));
      information += weighted * jacobian;
      gradient += weighted * convert_vector(problem.linearize(row).residual);
    }
    const Eigen::MatrixXd covariance = information.inverse();
    const Eigen::VectorXd steps = covariance * gradient;

    const auto partition = std::make_shared<const Partition>(problem, Scope::kLocal);
    ASSERT_GT(partition->nodes.size(), 10);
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
    for (std::size_t index = 0; const Eigen::MatrixXd& jacobian : jacobians) {
      const Eigen::Vector2d residual =
          convert_vector(problem.linearize(problem.rows[index]).residual) - jacobian * steps;
      EXPECT_LT((convert_vector(posterior.rows[index].residual) - residual).norm(), 1e-5) << "row " << index;
      EXPECT_TRUE(
          convert_matrix(posterior.rows[index].covariance).isApprox(jacobian * covariance * jacobian.transpose(), 1e-4))
          << "row " << index;
      ++index;
    }
  }
}

TEST(DeferRows, FlowLimitKeepsTheFlowsWithTheLargestExpectedErrorAndAllVoltages) {
  Problem problem = create_random_problem(1);
  problem.rows.back().kind = RowKind::kBoundary;
  const Index boundary_current = problem.get_terms(problem.rows.back()).back().variable;
  std::vector<Index> flows;
  for (Index index = 0; index < problem.rows.size(); ++index) {
    Row& row = problem.rows[index];
    if (!row.is_observation() || problem.get_terms(row).back().variable == boundary_current) continue;
    row.prior_odds = 0.01;
    row.is_checked = false;
    row.predicted_variance = 1;
    if (row.is_flow()) flows.push_back(index);
  }
  std::ranges::shuffle(flows, std::mt19937(flows.size()));
  // The product descends along `flows`, but neither of its factors does.
  for (std::size_t rank = 0; rank < flows.size(); ++rank) {
    Row& row = problem.rows[flows[rank]];
    row.fault_probability = rank % 2 == 0 ? 0.001 : 0.1;
    row.fault_variance = Vector2{1, 1} * (static_cast<double>(flows.size() - rank) / row.fault_probability);
  }
  ASSERT_GT(flows.size(), 4);

  for (const std::size_t flow_limit : {std::size_t{0}, std::size_t{3}, flows.size()}) {
    PartitionCache cache;
    defer_rows(problem, cache, flow_limit);
    for (std::size_t rank = 0; rank < flows.size(); ++rank)
      EXPECT_EQ(problem.rows[flows[rank]].is_deferred, rank < flow_limit) << "rank " << rank << " of " << flow_limit;
    EXPECT_TRUE(std::ranges::all_of(problem.rows, [](const Row& row) {
      return row.is_deferred || (row.kind != RowKind::kVoltage && row.kind != RowKind::kBoundary);
    }));
  }
}

TEST(FaultTest, UncertainPredictionLeavesATapWithinItsRange) {
  const TestedRow<double> tap{.variance = {1e-8, 1e-8}, .fault_variance = {4e-4, 0}, .prior_odds = 0.1};
  const FaultTest<double> test(RowKind::kDrop, tap, {{20, 0}, LaneMatrix<double>::create_symmetric(100, 0, 1)},
                               LaneMatrix<double>::create_symmetric(1e-5, 0, 1e-5));
  const TestOutcome<double> outcome = test.compute_outcome(0.01);
  ASSERT_GT(outcome.fault_probability, kNegligibleFaultOdds);
  EXPECT_LT(outcome.suspected_error_squares.first, tap.fault_variance.first);
}

TEST(FactorCodec, RefusesSizesAndIndicesThatDoNotMatchTheVariables) {
  const BorderFactor valid{.variables = {{-7}},
                           .values = {{1, 0.5}},
                           .fragments = {{}},
                           .column_count = 1,
                           .matrix = {1, 2, 3},
                           .rows = {{.term_count = 1}},
                           .terms = {{0}}};
  EXPECT_EQ(encode_factor(decode_factor(encode_factor(valid))), encode_factor(valid));
  EXPECT_EQ(decode_factor(encode_factor(valid)).variables[0].id, -7);
  std::vector<BorderFactor> invalid(5, valid);
  invalid[0].values.clear();
  invalid[1].variables[0].fragment = 1;
  invalid[2].terms[0].variable = 1;
  invalid[3].rows[0].term_count = 2;
  invalid[4].rows[0].kind = RowKind::kDrop;
  for (const BorderFactor& factor : invalid) EXPECT_THROW(decode_factor(encode_factor(factor)), InputError);
}

// The evidence of `zone_count` zones, each with one ratio error of ±`error` that its readings measure to 1e-3.
Evidence simulate_evidence(const grid::Tolerances& tolerances, double error, int zone_count) {
  const double precision = 1 / (1e-6 + square(tolerances[grid::Tolerance::kRatio]));
  Evidence evidence;
  for (int zone = 0; zone < zone_count; ++zone) {
    evidence.add_zone(grid::Tolerance::kRatio, (1e-6 + square(error)) * square(precision), precision,
                      square(precision));
  }
  return evidence;
}

double learn_ratio(double error, int zone_count, const grid::FixedTolerances& fixed = {}) {
  ToleranceLearner learner(fixed);
  grid::Tolerances tolerances;
  for (int round = 0; round < 100; ++round) {
    const auto proposal = learner.add_snapshot(tolerances, simulate_evidence(tolerances, error, zone_count));
    EXPECT_TRUE(!proposal || round < ToleranceLearner::kRoundLimit) << "round " << round;
    tolerances = proposal.value_or(tolerances);
  }
  return tolerances[grid::Tolerance::kRatio];
}

TEST(ToleranceLearner, FindsTheTrueValueAndThenProposesNothing) {
  EXPECT_EQ(learn_ratio(0, 700), 0);
  EXPECT_NEAR(learn_ratio(0.001, 700), 0.001, 1e-4);
  EXPECT_NEAR(learn_ratio(0.02, 700), 0.02, 2e-3);
}

TEST(ToleranceLearner, FollowsAChangeBelowTheNoiseAfterAnOvershoot) {
  ToleranceLearner learner({});
  grid::Tolerances tolerances;
  for (const auto& [error, snapshot_count] : {std::pair{0.005, 1}, {0.004, 20}, {0.012, 100}}) {
    for (int snapshot = 0; snapshot < snapshot_count; ++snapshot) {
      const double precision = 1 / (1e-3 + square(tolerances[grid::Tolerance::kRatio]));
      Evidence evidence;
      for (int zone = 0; zone < 700; ++zone) {
        evidence.add_zone(grid::Tolerance::kRatio, 1e4 * (1e-3 + square(error)) * square(precision), 1e4 * precision,
                          1e4 * square(precision));
      }
      tolerances = learner.add_snapshot(tolerances, evidence).value_or(tolerances);
    }
  }
  EXPECT_NEAR(tolerances[grid::Tolerance::kRatio], 0.012, 0.0015);
}

TEST(ToleranceLearner, SettlesOnReadingsWithoutNoise) {
  ToleranceLearner learner({});
  grid::Tolerances tolerances;
  int change_count = 0;
  for (int round = 0; round < 100; ++round) {
    Evidence evidence = simulate_evidence(tolerances, 0, 20);
    evidence.sums[Evidence::kSumsPerTolerance * static_cast<std::size_t>(grid::Tolerance::kRatio)] = 0;
    const auto proposal = learner.add_snapshot(tolerances, evidence);
    change_count += proposal ? 1 : 0;
    tolerances = proposal.value_or(tolerances);
  }
  EXPECT_GT(change_count, 0);
  EXPECT_LT(change_count, 5);
}

TEST(ToleranceLearner, KeepsTheStartingValueUnderWeakEvidenceAndAFixedValueUnderAny) {
  EXPECT_EQ(learn_ratio(0.02, 3), 0.003);
  EXPECT_EQ(learn_ratio(0, 3), 0.003);
  grid::FixedTolerances fixed;
  fixed[static_cast<std::size_t>(grid::Tolerance::kRatio)] = 0.01;
  EXPECT_EQ(learn_ratio(0, 700, fixed), 0.01);
}

TEST(ToleranceLearner, RecognizesALargeExactModelInOneSnapshot) {
  Evidence evidence = simulate_evidence({}, 0, 700);
  const double precision = 1 / (1e-5 + square(grid::Tolerances()[grid::Tolerance::kInstrument]));
  for (int zone = 0; zone < 700; ++zone)
    evidence.add_zone(grid::Tolerance::kInstrument, 1e-5 * square(precision), precision, square(precision));

  const grid::Tolerances tolerances = ToleranceLearner({}).add_snapshot({}, evidence).value_or(grid::Tolerances());

  EXPECT_EQ(tolerances[grid::Tolerance::kRatio], 0);
  EXPECT_EQ(tolerances[grid::Tolerance::kInstrument], 0);
}

TEST(ToleranceLearner, KeepsAToleranceForTheCalibratedImpedancesOfAnInexactModel) {
  ToleranceLearner learner({});
  grid::Tolerances tolerances;
  for (int round = 0; round < 30; ++round) {
    Evidence evidence = simulate_evidence(tolerances, 0.003, 700);
    const double precision = 1 / (1e-3 + square(tolerances[grid::Tolerance::kCalibratedImpedance]));
    for (int zone = 0; zone < 50; ++zone)
      evidence.add_zone(grid::Tolerance::kCalibratedImpedance, 1e-3 * square(precision), precision, square(precision));
    tolerances = learner.add_snapshot(tolerances, evidence).value_or(tolerances);
    EXPECT_GT(tolerances[grid::Tolerance::kCalibratedImpedance], 0) << "round " << round;
  }
}

TEST(Median, MatchesSortingWithAndWithoutTies) {
  for (unsigned count = 1; count < 300; ++count) {
    std::mt19937 random(count);
    std::vector<double> values(count);
    std::ranges::generate(values, [&] { return static_cast<double>(random() % (count % 3 == 0 ? 2 : 1000)); });
    std::vector<double> sorted = values;
    std::ranges::sort(sorted);
    EXPECT_EQ(compute_median(values), sorted[count / 2]);
    EXPECT_TRUE(std::ranges::is_permutation(values, sorted));
  }
}

}  // namespace
}  // namespace gridse::estimation
