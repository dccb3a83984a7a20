#include <gtest/gtest.h>

#include <Eigen/Core>

#include "synthetic/numerics/random.h"
#include "synthetic/numerics/sparse_lu.h"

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

TEST(SparseLu, SolvesAMeshWithAsymmetricValues) {
  constexpr Index kSize = 60;
  Random random(2, RandomPurpose::kNoise);
  std::vector<std::array<Index, 2>> edges(2 * kSize);
  for (auto& edge : edges) edge = {random.draw_index(kSize), random.draw_index(kSize)};
  SparseLu sparse(kSize, edges);

  for (int factorization = 0; factorization < 2; ++factorization) {
    Eigen::MatrixXcd dense = Eigen::MatrixXcd::Zero(kSize, kSize);
    const auto add_to_entry = [&](Index row, Index column, Complex value) {
      sparse.add_to_entry(row, column, value);
      dense(row, column) += value;
    };
    sparse.clear_entries();
    std::vector<Complex> right_side;
    for (Index row = 0; row < kSize; ++row) {
      add_to_entry(row, row, 20);
      right_side.push_back(random.draw_normal_pair());
    }
    for (const auto [first, second] : edges) {
      add_to_entry(first, second, random.draw_normal_pair());
      add_to_entry(second, first, random.draw_normal_pair());
    }
    sparse.factorize_matrix();
    const std::vector<Complex> solution = sparse.solve_system(right_side);
    EXPECT_LT((dense * Eigen::VectorXcd::Map(solution.data(), kSize) - Eigen::VectorXcd::Map(right_side.data(), kSize))
                  .norm(),
              1e-13);
  }
}

}  // namespace
}  // namespace gridse::synthetic
