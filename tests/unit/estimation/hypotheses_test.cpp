#include <gtest/gtest.h>

#include <random>
#include <ranges>

#include "estimation/hypotheses/anomaly.h"
#include "estimation/hypotheses/joints.h"
#include "estimation/hypotheses/subset_scorer.h"

namespace gridse::estimation {
namespace {

constexpr Index kTreeNodeCount = 40;

// A random tree whose buses all have a voltage reading and an uncertain injection.
class HypothesisFitTest : public testing::Test {
 protected:
  double draw_number() { return std::uniform_real_distribution(-1.0, 1.0)(random_); }
  Complex draw_complex() { return {draw_number(), draw_number()}; }
  Index draw_node() { return random_() % kTreeNodeCount; }

  TreeModel create_model(std::span<const BalanceWeights> sums = {}) {
    ScratchVector<TreeModel::Node> nodes(kTreeNodeCount);
    for (Index index = 0; TreeModel::Node & node : nodes) {
      node.parent = index == 0 ? kNoIndex : random_() % index;
      parents_.push_back(node.parent);
      node.bus.top_left = Matrix2::create_symmetric(1e4, 0, 0);
      node.bus.bottom_right = Matrix2::create_identity() * -1e-2;
      node.bus_right_side = {Vector2{1e2 * draw_number(), 0}, to_vector(0.1 * draw_complex())};
      node.branch.top_left = Matrix2::create_identity() * (index++ == 0 ? -1 : -1e-5);
      node.branch.top_right = node.branch.bottom_left = -Matrix2::create_conjugate_product(Vector2{0.02, 0.01});
      node.potential_gain = 1;
      node.export_gain = Matrix2::create_identity();
    }
    return TreeModel(std::move(nodes), sums);
  }

  Anomaly draw_anomaly(Index node) {
    constexpr std::array kQuantities{kBalanceMultiplier, kDropMultiplier, kPotential};
    const Quantity quantity = kQuantities[random_() % kQuantities.size()];
    Anomaly anomaly({}, node, quantity, 0.01);
    if (quantity == kPotential) return anomaly.add_fault(1, 0.02 * draw_number(), 1e-4, 1e-2);
    if (quantity == kBalanceMultiplier) return anomaly.add_error(draw_complex(), 1, 0.5).add_error({0, 1}, 0, 0.1);
    anomaly.add_error(0.01 * draw_complex(), 2, 1).set_injection(0.1 * draw_number());
    return anomaly;
  }

  std::vector<Member> draw_members() {
    std::vector<Member> members;
    for (Index node = 3; node < kTreeNodeCount; node += 9)
      members.push_back(solve_columns(model_, draw_anomaly(node).create_hypothesis()));
    return members;
  }

  std::mt19937 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test must be reproducible
  std::vector<Index> parents_;
  TreeModel model_ = create_model();
};

TEST(Exponential, MatchesTheStandardLibrary) {
  for (int step = -1890; step <= 1890; ++step) {
    const double exponent = 0.37 * step;
    EXPECT_NEAR(compute_exponential(exponent) / std::exp(exponent), 1, 1e-9) << exponent;
  }
  EXPECT_EQ(compute_exponential(0), 1);
  EXPECT_EQ(compute_exponential(-kInfinity), 0);
}

TEST_F(HypothesisFitTest, BoundIsSlightlyAboveTheGain) {
  Fit fit(model_, draw_members());
  for (Index node = 0; node < kTreeNodeCount; node += 3) {
    const Anomaly anomaly = draw_anomaly(node + 1 < kTreeNodeCount ? node + 1 : 0);
    const double excess = anomaly.bound_gain(project_anomalies(fit, std::array{&anomaly})[0]) -
                          fit.compute_gain(anomaly.create_hypothesis());
    EXPECT_GT(excess, -1e-6) << node;
    EXPECT_LT(excess, 0.04) << node;
  }
}

TEST_F(HypothesisFitTest, ColumnsOnAPathGiveTheSameGains) {
  std::vector<Index> path;
  for (Index node = kTreeNodeCount - 2; node != kNoIndex; node = parents_[node]) path.push_back(node);
  Hypothesis injection;
  injection.add_error({{get_unknown(path[0], kBalanceMultiplier), 1}}, 0.3, 1);
  Fit full_fit(model_, draw_members());
  Fit path_fit = full_fit;
  full_fit.add_member(solve_columns(model_, injection));
  path_fit.add_member(solve_columns(model_, injection, path));

  for (const Index node : path) {
    Hypothesis flow;
    flow.add_observation({{get_unknown(node, kExport), 1}}, 0, 1e-4);
    EXPECT_NEAR(path_fit.compute_gain(flow), full_fit.compute_gain(flow), 1e-7) << node;
  }
  EXPECT_NEAR(path_fit.compute_potentials()[7], full_fit.compute_potentials()[7], 1e-12);
}

TEST_F(HypothesisFitTest, CutGainsEqualThoseOfTheirEquations) {
  Fit fit(model_, draw_members());
  std::vector<Cut> cuts;
  for (Index node = 1; node < kTreeNodeCount; ++node)
    cuts.push_back({node, node % 3 == 0 ? kDropMultiplier : kBalanceMultiplier, 2 + draw_number(), 1e-6});

  const ScratchBuffer<double> gains = fit.compute_cut_gains(cuts);

  for (std::size_t index = 0; index < cuts.size(); ++index) {
    Hypothesis hypothesis;
    cuts[index].append_equations(hypothesis);
    EXPECT_NEAR(gains[index], fit.compute_gain(hypothesis), 1e-7) << index;
  }
}

TEST_F(HypothesisFitTest, GainsOfCompactFormsEqualThoseOfTheirEquations) {
  Fit fit(model_, draw_members());
  std::vector<Anomaly> anomalies;
  for (Index node = 0; node < kTreeNodeCount; node += 3) anomalies.push_back(draw_anomaly(node + (node == 0 ? 1 : -1)));
  std::vector<Hypothesis> candidates;
  std::ranges::transform(anomalies, std::back_inserter(candidates), &Anomaly::create_hypothesis);

  const ScratchBuffer<double> gains = compute_gains(fit, candidates, -kInfinity);

  for (std::size_t index = 0; index < candidates.size(); ++index)
    EXPECT_NEAR(gains[index], fit.compute_gain(candidates[index]), 1e-7) << index;
}

TEST_F(HypothesisFitTest, BoundOmitsOnlyJointsBelowTheGain) {
  const auto layout = std::make_shared<TableLayout>();
  layout->nodes.resize(kTreeNodeCount);
  ScratchVector<NodeState> states(kTreeNodeCount);
  for (Index node = 1; node < kTreeNodeCount; ++node) {
    layout->line_nodes.push_back(node);
    states[node] = {.impedance = {0.02, 0.01}, .export_power = 0.1 * draw_complex()};
  }
  const HypothesisTable table{.layout = layout, .states = states, .model = model_};
  Fit fit(model_, draw_members());
  const ScratchVector<Anomaly> all_joints = list_supported_joints(table, fit, -kInfinity);

  // The log odds of one size are -8.8.
  for (const double min_gain : {-8.75, -8.7, -8.6}) {
    const ScratchVector<Anomaly> supported = list_supported_joints(table, fit, min_gain);

    EXPECT_LT(supported.size(), all_joints.size());
    int count = 0;
    for (const Anomaly& joint : all_joints) {
      if (fit.compute_gain(joint.create_hypothesis()) <= min_gain) continue;
      EXPECT_GT(std::ranges::count(supported, joint.get_node(), &Anomaly::get_node), 0) << joint.get_node();
      ++count;
    }
    EXPECT_GT(count, 0) << min_gain;
  }
}

TEST_F(HypothesisFitTest, EveryLaneCountGivesTheSameBits) {
  const auto compute_results = [&](std::size_t lane_count) {
    lane_count_limit = lane_count;
    random_.seed(2);  // NOLINT(cert-msc32-c,cert-msc51-cpp): each call must draw the same model
    model_ = create_model();
    Fit fit(model_, draw_members());
    const std::array cuts{Cut{5, kDropMultiplier, 1, 1e-6}, Cut{6, kBalanceMultiplier, 1, 1e-6}};
    const ScratchBuffer<double> gains = fit.compute_cut_gains(cuts);
    fit.add_member(std::make_shared<const Hypothesis>(draw_anomaly(kTreeNodeCount - 2).create_hypothesis()));
    ScratchBuffer<double> results = fit.compute_potentials();
    results.insert(results.end(), {gains[0], gains[1], fit.get_log_evidence()});
    return results;
  };

  const ScratchBuffer<double> expected = compute_results(2);

  EXPECT_EQ(compute_results(4), expected);
  EXPECT_EQ(compute_results(8), expected);
}

TEST_F(HypothesisFitTest, ExtendedForecastEqualsThatOfTheWholeFit) {
  Hypothesis observations;
  for (Index node = 1; node < 10; ++node) observations.add_observation({{get_unknown(node, kExport), 1}}, 0, 1);
  const Member probe = solve_columns(model_, observations);
  Fit fit(model_, draw_members());
  const Forecast start(fit, *probe);
  for (const Member& member : draw_members()) fit.add_member(member);

  const AugmentedMatrix extended = start.extend_fit(fit).take_posterior();

  const AugmentedMatrix expected = fit.predict_values(*probe);
  const std::size_t count = probe->equations.size();
  for (std::size_t row = 0; row < count; ++row) {
    for (std::size_t column = 0; column <= count; ++column) EXPECT_EQ(extended[row][column], expected[row][column]);
  }
}

TEST_F(HypothesisFitTest, SumsStandForTheirDirections) {
  std::array<Direction, 2> directions;
  std::array weights{BalanceWeights(kTreeNodeCount), BalanceWeights(kTreeNodeCount)};
  for (std::size_t index = 0; index < directions.size(); ++index) {
    for (int count = 0; count < 20; ++count) {
      const Index node = draw_node();
      directions[index].push_back({get_unknown(node, kBalanceMultiplier), draw_number()});
      weights[index][node][0] += directions[index].back().value;
    }
  }
  model_ = create_model(weights);
  Fit long_fit(model_, draw_members());
  Fit short_fit = long_fit;
  for (std::size_t index = 0; index < directions.size(); ++index) {
    long_fit.add_member(solve_columns(model_, Hypothesis().add_error(directions[index], 0, 0.04)));
    short_fit.add_member(std::make_shared<const Hypothesis>(Hypothesis().add_common_error(model_, index, 0.04)));
  }

  EXPECT_NEAR(short_fit.get_log_evidence(), long_fit.get_log_evidence(), 1e-7);
  EXPECT_NEAR(short_fit.compute_potentials()[7], long_fit.compute_potentials()[7], 1e-12);
}

TEST_F(HypothesisFitTest, SubsetScoresEqualThoseOfSeparateFits) {
  const Fit fixed(model_, draw_members());
  std::vector<Member> members;
  for (Index node = 1; node < kTreeNodeCount; node += 6)
    members.push_back(solve_columns(model_, draw_anomaly(node).create_hypothesis()));
  const auto fit_subset = [&](unsigned mask) {
    Fit fit = fixed;
    for (Index index = 0; index < members.size(); ++index) {
      if ((mask >> index) % 2 == 1) fit.add_member(members[index]);
    }
    return fit.get_log_evidence();
  };
  SubsetScorer scorer(fixed, members);

  for (unsigned mask = 0; mask < 1U << members.size(); ++mask) {
    std::vector<Index> indices;
    std::ranges::copy_if(std::views::iota(0U, members.size()), std::back_inserter(indices),
                         [&](Index index) { return (mask >> index) % 2 == 1; });
    ASSERT_NEAR(scorer.select_members(indices), fit_subset(mask), 1e-7) << mask;
    for (Index index = 0; index < members.size(); ++index) {
      EXPECT_NEAR(scorer.compute_gain(index, (mask >> index) % 2 == 1),
                  fit_subset(mask ^ (1U << index)) - fit_subset(mask), 1e-7);
    }
  }
}

}  // namespace
}  // namespace gridse::estimation
