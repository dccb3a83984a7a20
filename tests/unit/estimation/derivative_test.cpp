#include <gtest/gtest.h>

#include <numbers>
#include <random>

#include "estimation/level/frame_alignment.h"

namespace gridse::estimation {
namespace {

constexpr double kStep = 1e-7;

TEST(Row, JacobianOfEveryKindMatchesFiniteDifferences) {
  const std::vector<Complex> values{std::polar(1.03, 2.5), std::polar(0.98, 2.4), std::polar(0.4, -1.0)};
  for (int kind = 0; kind <= static_cast<int>(RowKind::kDrop); ++kind) {
    const Row row{.value = {0.9, 2.3}, .variance = {1, 1}, .kind = static_cast<RowKind>(kind)};
    std::vector<Term> terms{{0, {}, {0.1, 0.2}}, {1, {}, {-0.5, 0.3}}, {2, {}, {0.7, -0.1}}};
    if (row.kind == RowKind::kVoltage) terms.resize(1);
    // The factor conj(V) of a drop is a constant, which is exact where the drop holds.
    if (row.kind == RowKind::kDrop) terms[2].coefficient -= sum_terms(terms, values) / values[2];
    const Linearization linearization = linearize_row(row, terms, values);
    for (std::size_t index = 0; index < terms.size(); ++index) {
      for (const Complex direction : {Complex(1, 0), Complex(0, 1)}) {
        std::vector<Complex> moved = values;
        moved[index] += kStep * direction;
        const Vector2 expected = (linearization.residual - linearize_row(row, terms, moved).residual) / kStep;
        const Vector2 actual = linearization.differentiate(terms, index) * to_vector(direction);
        EXPECT_LT(std::abs(to_complex(actual - expected)), 1e-6) << "kind " << kind << ", term " << index;
      }
    }
  }
}

TEST(Problem, JacobianOfADropIncludesTheSharedResistanceError) {
  const std::vector<Term> terms{{0, {}, 1}, {1, {}, -1}, {2, {}, {0.03, 0.02}}};
  Problem problem{.values = {{1, 0.1}, {1.01, 0.1}, {0.5, 0.2}}, .terms = std::make_shared<std::vector<Term>>(terms)};
  problem.settings.tolerances.values[static_cast<std::size_t>(grid::Tolerance::kResistance)] = 0.1;
  const Row row{.variance = {1, 1}, .kind = RowKind::kDrop, .term_count = 3};
  const Linearization linearization = problem.linearize(row);
  problem.values[2] += 1;
  const Complex expected = std::conj(problem.values[0]) * Complex(0.033, 0.02);
  EXPECT_LT(std::abs(to_complex(linearization.residual - problem.linearize(row).residual) - expected), 1e-12);
  EXPECT_LT(std::abs(to_complex(linearization.differentiate(terms, 2) * Vector2{1, 0}) - expected), 1e-12);
}

TEST(Problem, JacobianOfACoupledDropMatchesFiniteDifferences) {
  const std::vector<Term> terms{{0, {}, 1}, {1, {}, -1}, {2, {}, {0.03, 0.02}}, {3, {}, {0.01, 0.01}}, {4, {}, 0.5}};
  Problem problem{.values = {{1, 0.1}, {1.01, 0.1}, {0.5, 0.2}, {-0.3, 0.1}, {-0.5, 0.8}},
                  .terms = std::make_shared<std::vector<Term>>(terms)};
  problem.settings.tolerances.values[static_cast<std::size_t>(grid::Tolerance::kResistance)] = 0.1;
  for (const bool is_neutral : {false, true}) {
    const Row row{.variance = {1, 1},
                  .kind = RowKind::kDrop,
                  .term_count = 3,
                  .coupling_count = 2,
                  .mutual_count = 1,
                  .is_neutral = is_neutral};
    for (std::size_t index = 1; index < terms.size(); ++index) {
      const Linearization linearization = problem.linearize(row);
      problem.values[index] += 1;
      const Vector2 expected = linearization.residual - problem.linearize(row).residual;
      EXPECT_LT(std::abs(to_complex((linearization.differentiate(terms, index) * Vector2{1, 0}) - expected)), 1e-12)
          << index;
    }
  }
}

TEST(ComplexMath, AngleMatchesTheStandardLibrary) {
  for (int step = -31415; step <= 31415; ++step) {
    const Complex value = std::polar(1.05, 1e-4 * step);
    ASSERT_NEAR(compute_angle(value), std::arg(value), 5e-16);
  }
  EXPECT_EQ(compute_angle({0, 0}), 0);
  EXPECT_EQ(compute_angle({-1, 0}), std::arg(Complex(-1, 0)));
}

TEST(ComplexMath, RotorMatchesTheStandardLibrary) {
  for (int step = -100; step <= 100; ++step)
    EXPECT_LT(std::abs(create_rotor(0.1 * step) - std::polar(1.0, 0.1 * step)), 1e-14);
}

// The parameter is Fragment::has_level.
class FrameAlignmentTest : public testing::TestWithParam<bool> {
 protected:
  static constexpr std::size_t kColumnCount = 7;

  [[nodiscard]] std::array<double, kColumnCount> linearize_factor(std::span<const Complex> values) const {
    std::array<double, kColumnCount> row{};
    FrameAlignment({&factor_, {0, 1, 2}}, values).linearize_factor({row.data(), 1, kColumnCount});
    return row;
  }

  BorderFactor factor_{.variables = {{1}, {2}, {3, VariableKind::kBranchCurrent}},
                       .values = {std::polar(1.0, 0.3), std::polar(0.97, 0.25), std::polar(0.5, -0.2)},
                       .fragments = {{.has_level = GetParam()}},
                       .column_count = 3,
                       .matrix = {1, 2, -3, 4, 5, -6, 7},
                       .rows = {{.fallback = Vector2{0.2, 0.1}, .kind = RowKind::kBoundary, .term_count = 2}},
                       .terms = {{0}, {2, {}, -1}}};
  std::vector<Complex> values_{std::polar(0.9, 2.9), std::polar(0.95, 2.8), std::polar(0.8, 2.0)};
};

TEST_P(FrameAlignmentTest, JacobianMatchesFiniteDifferences) {
  const auto row = linearize_factor(values_);
  for (std::size_t column = 0; column + 1 < kColumnCount; ++column) {
    std::vector<Complex> moved = values_;
    moved[column / 2] += column % 2 == 0 ? Complex(kStep, 0) : Complex(0, kStep);
    EXPECT_NEAR((row.back() - linearize_factor(moved).back()) / kStep, row[column], 1e-5) << "column " << column;
  }
}

TEST_P(FrameAlignmentTest, CommonRotationChangesNoResidual) {
  const double expected = linearize_factor(values_).back();
  for (Complex& value : values_) value *= std::polar(1.0, 1.7);
  EXPECT_NEAR(linearize_factor(values_).back(), expected, 1e-13);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutLevel, FrameAlignmentTest, testing::Bool());

}  // namespace
}  // namespace gridse::estimation
