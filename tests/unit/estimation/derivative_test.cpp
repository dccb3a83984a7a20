#include <gtest/gtest.h>

#include <functional>

#include "estimation/level/frame_alignment.h"
#include "estimation/measurement.h"

namespace gridse::estimation {
namespace {

using Voltages = std::array<Complex, 2>;
using Rows = std::array<double, 10>;

// Compares the Jacobian of two rows on two buses with central differences of their residuals.
void expect_exact_jacobian(const std::function<Rows(const Voltages&)>& linearize) {
  const Voltages voltages{std::polar(1.03, 2.1), std::polar(0.97, 2.0)};
  const Rows rows = linearize(voltages);
  for (std::size_t column = 0; column < 4; ++column) {
    const auto linearize_after_step = [&](double step) {
      Voltages moved = voltages;
      moved[column / 2] *= column % 2 == 0 ? Complex(1 + step, 0) : Complex(1, step);
      return linearize(moved);
    };
    for (const std::size_t row : {0, 5}) {
      const double derivative = (linearize_after_step(-1e-6)[row + 4] - linearize_after_step(1e-6)[row + 4]) / 2e-6;
      EXPECT_NEAR(rows[row + column], derivative, 1e-6) << "column " << column;
    }
  }
}

TEST(Measurement, JacobianOfEveryKindMatchesFiniteDifferences) {
  using enum MeasurementKind;
  for (const MeasurementKind kind : {kMagnitude, kAngle, kPower, kLocalCurrent, kGlobalCurrent, kZeroInjection}) {
    SCOPED_TRACE(static_cast<int>(kind));
    const Measurement item{.kind = kind, .value = 1.5, .weights = {2, 3}};
    const std::array terms{Term{0, {4, -7}}, Term{1, {-3.9, 7.2}}};
    expect_exact_jacobian([&](const Voltages& voltages) {
      Rows rows{};
      const std::size_t count = item.get_row_count();
      linearize_measurement(item, std::span(terms).first(count), voltages, Linearization::kExact,
                            {rows.data(), count, (2 * count) + 1});
      if (count == 1) std::swap(rows[2], rows[4]);
      return rows;
    });
  }
}

TEST(Measurement, AngleMatchesTheStandardLibrary) {
  for (int step = -31415; step <= 31415; ++step) {
    const Complex value = std::polar(1.05, 1e-4 * step);
    ASSERT_NEAR(compute_angle(value), std::arg(value), 5e-16);
  }
  EXPECT_EQ(compute_angle({0, 0}), 0);
  EXPECT_EQ(compute_angle({-1, 0}), std::arg(Complex(-1, 0)));
}

BorderFactor make_factor() {
  return {.bus_ids = {7, 8},
          .voltages = {std::polar(1.0, -0.4), std::polar(1.01, -0.45)},
          .bus_fragments = {0, 0},
          .bus_parts = {0, 0},
          .parts = {{}},
          .fragments = {{}},
          .rows = {1, 2, 3, 4, 5, 0, -2, 7, 1, 3}};
}

constexpr std::array<Index, 2> kBuses{0, 1};

TEST(FrameAlignment, JacobianMatchesFiniteDifferences) {
  const BorderFactor factor = make_factor();
  expect_exact_jacobian([&](const Voltages& voltages) {
    Rows rows{};
    FrameAlignment(factor, kBuses, voltages, Linearization::kExact)
        .linearize_factor(factor.get_rows(), {rows.data(), 2, 5});
    return rows;
  });
}

TEST(FrameAlignment, MapsAnyRotationToAnAngleStep) {
  const BorderFactor factor = make_factor();
  const Voltages rotated{factor.voltages[0] * std::polar(1.0, 3.0), factor.voltages[1] * std::polar(1.0, 3.0)};
  std::array steps{0.0, 0.5, 0.0, 0.5};
  FrameAlignment(factor, kBuses, rotated, Linearization::kExact).transform_step(steps);
  for (std::size_t column = 0; column < 4; ++column) EXPECT_NEAR(steps[column], column % 2 == 0 ? 0 : 3.5, 1e-14);
}

TEST(FrameAlignment, PolarFactorsKeepTheAngleOfOneBusOutOfAllMagnitudes) {
  const BorderFactor factor = make_factor();
  const Voltages turned{factor.voltages[0] * std::polar(1.05, 0.1), factor.voltages[1]};
  std::array direction{0.0, 100.0, 0.0, 0.0};
  FrameAlignment(factor, kBuses, turned, Linearization::kPolarFactors).transform_directions({direction.data(), 4, 1});
  EXPECT_EQ(direction, (std::array{0.0, 100.0, 0.0, 0.0}));
}

}  // namespace
}  // namespace gridse::estimation
