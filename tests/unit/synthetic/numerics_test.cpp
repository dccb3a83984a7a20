#include <gtest/gtest.h>

#include <Eigen/Core>

#include "synthetic/numerics/random.h"

namespace gridse::synthetic {
namespace {

TEST(PortableMath, AgreesWithTheStandardLibrary) {
  Random random(1, RandomPurpose::kNoise);
  for (int sample = 0; sample < 10'000; ++sample) {
    const double x = random.draw_uniform(-10, 10);
    ASSERT_NEAR(compute_exp(x) / std::exp(x), 1, 4e-15) << x;
    ASSERT_NEAR(compute_log(std::exp(x)), x, 4e-15) << x;
    ASSERT_NEAR(std::abs(make_unit_phasor(x) - std::polar(1.0, x)), 0, 4e-15) << x;
    ASSERT_NEAR(compute_angle(std::polar(3.0, x)), std::arg(std::polar(3.0, x)), 4e-15) << x;
  }
}

TEST(PortableMath, ComputesAnglesOnTheAxes) {
  for (const Complex phasor : {Complex(0, 0), Complex(1, 0), Complex(0, 1), Complex(-1, 0), Complex(0, -1)}) {
    EXPECT_EQ(compute_angle(phasor), std::arg(phasor));
  }
}

TEST(Random, DrawsIndependentNormalValuesFromConsecutiveKeys) {
  constexpr int kSampleCount = 400'000;
  Eigen::ArrayX4d samples(kSampleCount, 4);
  for (int element = 0; element < kSampleCount; ++element) {
    const auto draw_pair = [](int snapshot, int index) {
      return Random(1, RandomPurpose::kNoise, snapshot, index).draw_normal_pair();
    };
    samples.row(element) << draw_pair(0, element).real(), draw_pair(0, element).imag(), draw_pair(1, element).real(),
        draw_pair(0, element + 1).real();
  }
  const Eigen::Matrix4d covariance = samples.matrix().transpose() * samples.matrix() / kSampleCount;
  EXPECT_LT((covariance - Eigen::Matrix4d::Identity()).cwiseAbs().maxCoeff(), 0.01);
  EXPECT_NEAR(samples.mean(), 0, 0.005);
  EXPECT_NEAR((samples.abs() > 3).cast<double>().mean(), 0.0027, 0.0003);
}

}  // namespace
}  // namespace gridse::synthetic
