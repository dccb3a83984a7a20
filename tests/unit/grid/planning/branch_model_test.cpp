#include "grid/planning/branch_model.h"

#include <gmock/gmock.h>

namespace gridse::grid {
namespace {

void expect_near(Complex actual, Complex expected) {
  EXPECT_LE(std::abs(actual - expected), 1e-12 * std::abs(expected)) << actual << " differs from " << expected;
}

Transformer make_transformer() {
  return {.u1 = 10e3,
          .u2 = 400,
          .sn = 1e6,
          .uk = 0.05,
          .pk = 30e3,
          .i0 = 0.005,
          .p0 = 3e3,
          .clock = 11,
          .tap_min = -2,
          .tap_max = 2,
          .tap_size = 250};
}

TEST(BranchModelTest, ConvertsLineToPerUnit) {
  const BranchModel model = compute_line_model({.r1 = 3, .x1 = 4, .c1 = 1e-6, .tan1 = 0.1}, 10e3, 60);
  expect_near(model.series_admittance, {12, -16});
  expect_near(model.shunt_admittance, 0.012 * std::numbers::pi * Complex(0.1, 1));
}

TEST(BranchModelTest, ConvertsTransformerNameplate) {
  const BranchModel model = compute_transformer_model(make_transformer(), 10e3, 400);
  expect_near(1.0 / model.series_admittance, {0.03, 0.04});
  expect_near(model.shunt_admittance, {0.003, -0.004});
  expect_near(model.ratio, std::polar(1.0, -std::numbers::pi / 6));
}

TEST(BranchModelTest, ReversedTapRangeLowersVoltageAndInterpolatesTowardTapMin) {
  Transformer transformer = make_transformer();
  std::swap(transformer.tap_min, transformer.tap_max);
  transformer.uk_min = 0.07;
  transformer.tap_pos = 1;
  const BranchModel model = compute_transformer_model(transformer, 10e3, 400);
  expect_near(std::abs(model.ratio), 0.975);
  expect_near(std::abs(1.0 / model.series_admittance), 0.06);
  transformer.tap_pos = 9;
  expect_near(std::abs(compute_transformer_model(transformer, 10e3, 400).ratio), 0.95);
}

TEST(BranchModelTest, TapStepPredictsRatioAtNextPosition) {
  for (const int side : {0, 1}) {
    Transformer transformer = make_transformer();
    transformer.tap_side = side;
    const BranchModel model = compute_transformer_model(transformer, 10e3, 400);
    transformer.tap_pos = 1;
    expect_near(model.ratio * (1 + model.tap_step), compute_transformer_model(transformer, 10e3, 400).ratio);
  }
}

TEST(BranchModelTest, LegImpedancesAddUpToPairImpedances) {
  const ThreeWindingTransformer transformer{
      .sides = {{{.u = 110e3, .sn = 40e6}, {.u = 20e3, .sn = 20e6}, {.u = 10e3, .sn = 10e6}}},
      .pairs = {{{.uk = 0.10}, {.uk = 0.12}, {.uk = 0.05}}},
      .clock_13 = 1};
  std::array<Complex, 3> impedances;
  for (std::size_t side = 0; side < impedances.size(); ++side) {
    impedances[side] = 1.0 / compute_leg_model(transformer, side, transformer.sides[side].u, 110e3).series_admittance;
  }
  expect_near(impedances[0] + impedances[1], {0, 0.10 / 20});
  expect_near(impedances[0] + impedances[2], {0, 0.12 / 10});
  expect_near(impedances[1] + impedances[2], {0, 0.05 / 10});
  expect_near(compute_leg_model(transformer, 2, 10e3, 110e3).ratio, std::polar(1.0, -std::numbers::pi / 6));
}

TEST(BranchModelTest, LegWithZeroImpedanceHasFiniteAdmittance) {
  const TransformerSide side{.u = 10e3, .sn = 1e6};
  const ThreeWindingTransformer transformer{.sides = {side, side, side},
                                            .pairs = {{{.uk = 0.1}, {.uk = 0.1}, {.uk = 0.2}}}};
  EXPECT_EQ(compute_leg_model(transformer, 0, 10e3, 10e3).series_admittance, kLinkModel.series_admittance);
}

TEST(BranchModelTest, OpeningEndEqualsEliminatingItsVoltage) {
  const BranchModel model =
      compute_generic_branch_model({.r1 = 10, .x1 = 30, .g1 = 1e-3, .b1 = 4e-3, .k = 1.1, .theta = 0.3}, 10e3);
  const AdmittanceMatrix closed = compute_admittance_matrix(model, true, true);
  for (const std::size_t end : {0, 1}) {
    const std::size_t open_end = 1 - end;
    const AdmittanceMatrix matrix = compute_admittance_matrix(model, end == 0, end == 1);
    expect_near(matrix[end][end], closed[end][end] - closed[0][1] * closed[1][0] / closed[open_end][open_end]);
    EXPECT_THAT(matrix[open_end], testing::Each(Complex{}));
  }
  EXPECT_EQ(compute_admittance_matrix(model, false, false), AdmittanceMatrix{});
}

}  // namespace
}  // namespace gridse::grid
