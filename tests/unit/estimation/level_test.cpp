#include "estimation/level/level.h"

#include <gtest/gtest.h>

#include <random>

#include "common/input_error.h"
#include "estimation/error_model/fault_test.h"
#include "estimation/error_model/learning.h"
#include "estimation/factor_codec.h"
#include "estimation/median.h"
#include "unit/estimation/random_problem.h"

namespace gridse::estimation {
namespace {

TEST(DeferRows, FlowLimitKeepsTheFlowsWithTheLargestExpectedErrorAndAllVoltages) {
  Problem problem = RandomProblem(1, 1).get_problem();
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

TEST(ToleranceLearner, KeepsLearnedValuesAfterARestart) {
  grid::Tolerances learned;
  learned.values[static_cast<std::size_t>(grid::Tolerance::kRatio)] = 0.0014;
  ToleranceLearner learner({});

  // The residuals of one snapshot are small by chance.
  EXPECT_EQ(learner.add_snapshot(learned, simulate_evidence(learned, 0, 3)), std::nullopt);
  for (int snapshot = 0; snapshot < 20; ++snapshot)
    EXPECT_EQ(learner.add_snapshot(learned, simulate_evidence(learned, 0.0014, 3)), std::nullopt);
}

TEST(ToleranceLearner, RaisesCommonErrorsThatAnEarlierReleaseLearnedAsZero) {
  grid::Tolerances learned;
  for (const grid::Tolerance tolerance : {grid::Tolerance::kCommonLoad, grid::Tolerance::kCommonGeneration})
    learned.values[static_cast<std::size_t>(tolerance)] = 0;

  const grid::Tolerances proposal = ToleranceLearner({}).add_snapshot(learned, {}).value_or(learned);

  EXPECT_EQ(proposal[grid::Tolerance::kCommonLoad], 0.1);
  EXPECT_EQ(proposal[grid::Tolerance::kCommonGeneration], 0.25);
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
