#include <gtest/gtest.h>

#include <Eigen/QR>
#include <numeric>
#include <random>

#include "common/input_error.h"
#include "estimation/factor_codec.h"
#include "estimation/level/error_regions.h"
#include "estimation/level/posterior.h"
#include "estimation/median.h"

namespace gridse::estimation {
namespace {

constexpr Index kBusCount = 40;

// Returns a random tree with every kind of measurement. Two of its branches are borders, and every 13th reading is
// rejected.
Problem create_radial_problem(unsigned seed) {
  using enum MeasurementKind;
  std::mt19937 random(seed);
  const auto draw_complex = [&](double scale) {
    std::uniform_real_distribution distribution(scale / 10, scale);
    return Complex{distribution(random), -distribution(random)};
  };
  Problem problem{.bus_ids = std::vector<Id>(kBusCount),
                  .is_border = std::vector<bool>(kBusCount),
                  .bus_fragments = std::vector<Index>(kBusCount)};
  std::iota(problem.bus_ids.begin(), problem.bus_ids.end(), 1);
  const auto append_reading = [&](Measurement item, std::span<const Term> terms) {
    if (!item.is_constraint() && problem.measurements.items.size() % 13 == 0) item.state = MeasurementState::kRejected;
    problem.measurements.append_measurement(item, terms, {});
  };
  std::vector<std::vector<Term>> injections;
  for (Index bus = 0; bus < kBusCount; ++bus) {
    problem.voltages.push_back(1.0 + draw_complex(1e-4));
    injections.push_back({{bus, draw_complex(1e-3)}});
    append_reading({.kind = kMagnitude, .value = 1 + draw_complex(0.01).real(), .weights = {300, 0}}, injections[bus]);
    append_reading({.kind = kAngle, .value = draw_complex(0.01).real(), .weights = {200, 0}}, injections[bus]);
    if (bus == 0) continue;
    const auto parent = static_cast<Index>(random() % bus);
    const Complex admittance = draw_complex(300);
    for (const auto& [near, far] : {std::pair(bus, parent), std::pair(parent, bus)}) {
      injections[near][0].admittance += admittance;
      injections[near].push_back({far, -admittance});
      if (random() % 6 != 0) continue;
      append_reading({.kind = std::array{kPower, kLocalCurrent, kGlobalCurrent}[bus % 3],
                      .value = draw_complex(0.1),
                      .weights = {70, 90}},
                     std::array{Term{near, admittance}, Term{far, -admittance}});
    }
    if (bus == 1 || bus == kBusCount - 1) problem.is_border[bus] = problem.is_border[parent] = true;
  }
  for (const std::vector<Term>& terms : injections) {
    append_reading(
        random() % 4 == 0
            ? Measurement{.kind = kZeroInjection, .weights = {1e6, 1e6}}
            : Measurement{.kind = kPower, .value = draw_complex(0.05), .weights = {500, 800}, .path_impedance = 0.01},
        terms);
  }
  return problem;
}

// Returns [A | r], with two rows.
Eigen::MatrixXd linearize_densely(const Problem& problem, const Measurement& item) {
  const auto terms = problem.measurements.get_terms(item);
  Eigen::Matrix<double, 2, Eigen::Dynamic, Eigen::RowMajor> block =
      Eigen::MatrixXd::Zero(2, (2 * std::ssize(terms)) + 1);
  linearize_measurement(item, terms, problem.voltages, Linearization::kExact,
                        {block.data(), item.get_row_count(), (2 * terms.size()) + 1});
  Eigen::MatrixXd rows = Eigen::MatrixXd::Zero(2, (2 * kBusCount) + 1);
  for (Eigen::Index position = 0; const Term& term : terms)
    rows.middleCols(2L * term.bus, 2) = block.middleCols(2 * position++, 2);
  rows.rightCols(1) = block.rightCols(1);
  return rows;
}

// Returns [R | d] for the active measurements and the priors of a local solution.
Eigen::MatrixXd factorize_densely(const Problem& problem) {
  constexpr Eigen::Index kSize = 2L * kBusCount;
  Eigen::MatrixXd rows = Eigen::MatrixXd::Zero(kSize + (2 * std::ssize(problem.measurements.items)), kSize + 1);
  for (Eigen::Index unknown = 0; unknown < kSize; ++unknown)
    rows(unknown, unknown) = problem.is_border[unknown / 2] ? 5 : 0;
  for (Eigen::Index index = kBusCount; const Measurement& item : problem.measurements.items) {
    if (item.is_active()) rows.middleRows(2 * index++, 2) = linearize_densely(problem, item);
  }
  return rows.householderQr().matrixQR().topRows(kSize).triangularView<Eigen::Upper>();
}

Level eliminate_radial_problem(unsigned seed) {
  StructureCache cache;
  Level level(create_radial_problem(seed), cache);
  level.eliminate_undamped();
  level.remove_injection_priors();
  return level;
}

TEST(LateralElimination, MatchesDenseLeastSquaresAndResidualCovariances) {
  for (unsigned seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    const Level level = eliminate_radial_problem(seed);
    ASSERT_GT(level.get_partition().lateral_buses.size(), kBusCount / 3);
    const Posterior posterior = Posterior::solve_locally(level);
    const Eigen::MatrixXd factor = factorize_densely(level.get_problem());
    const Eigen::Index size = factor.rows();
    const Eigen::MatrixXd root =
        factor.leftCols(size).triangularView<Eigen::Upper>().solve(Eigen::MatrixXd::Identity(size, size));
    const Eigen::VectorXd steps = root * factor.rightCols(1);
    EXPECT_TRUE(steps.isApprox(Eigen::VectorXd::Map(posterior.get_steps().data(), size), 1e-6));
    EXPECT_TRUE(
        root.rowwise().squaredNorm().isApprox(Eigen::VectorXd::Map(posterior.get_variances().data(), size), 1e-6));
    for (std::size_t index = 0; const Measurement& item : level.get_problem().measurements.items) {
      const ResidualStatistics& statistics = posterior.get_residual_statistics(index++);
      if (item.is_constraint()) continue;
      const Eigen::MatrixXd rows = linearize_densely(level.get_problem(), item);
      const Eigen::MatrixXd responses = rows.leftCols(size) * root;
      const Eigen::Matrix2d covariance =
          Eigen::Matrix2d::Identity() + (item.is_active() ? -1 : 1) * responses * responses.transpose();
      EXPECT_LT((statistics.residuals - rows.rightCols(1) + rows.leftCols(size) * steps).norm(),
                1e-5 * (1 + statistics.residuals.norm()))
          << index;
      EXPECT_LT((statistics.covariance - covariance).norm(), 1e-8 + (1e-5 * covariance.norm())) << index;
    }
  }
}

TEST(LateralElimination, InjectionPriorsHardlyChangeTheResidualTests) {
  for (unsigned seed = 0; seed < 30; ++seed) {
    StructureCache cache;
    Level level(create_radial_problem(seed), cache);
    level.eliminate_undamped();
    const Level exact_level = eliminate_radial_problem(seed);
    const Posterior actual = Posterior::solve_locally(level);
    const Posterior expected = Posterior::solve_locally(exact_level);
    for (std::size_t index = 0; index < level.get_problem().measurements.items.size(); ++index) {
      const double chi_square = expected.get_residual_statistics(index).compute_chi_square();
      if (level.get_problem().measurements.items[index].is_constraint()) continue;
      EXPECT_NEAR(actual.get_residual_statistics(index).compute_chi_square(), chi_square, 0.1 + (0.02 * chi_square));
    }
  }
}

TEST(LateralElimination, GivesTheSameBitsAtEverySimdWidth) {
  const auto solve_problem = [](unsigned seed, std::size_t lane_count) {
    lane_count_limit = lane_count;
    const Level level = eliminate_radial_problem(seed);
    const Posterior posterior = Posterior::solve_locally(level);
    std::vector<double> values = level.get_elimination().get_border_rows();
    values.insert(values.end(), posterior.get_steps().begin(), posterior.get_steps().end());
    values.insert(values.end(), posterior.get_variances().begin(), posterior.get_variances().end());
    for (std::size_t index = 0; index < level.get_problem().measurements.items.size(); ++index) {
      values.push_back(posterior.get_residual_statistics(index).compute_chi_square());
    }
    return values;
  };
  for (unsigned seed = 0; seed < 30; ++seed) {
    const std::vector<double> expected = solve_problem(seed, 2);
    for (const std::size_t lane_count : {4, 8}) EXPECT_EQ(solve_problem(seed, lane_count), expected) << "seed " << seed;
  }
}

TEST(ErrorRegions, SeparatesOnlyDistantMaxima) {
  Problem chain{.bus_ids = std::vector<Id>(14)};
  for (Index bus = 0; bus < 13; ++bus) chain.children.push_back({.buses = {bus, bus + 1}});
  // The third score is near a larger one, and the last is below 1% of the largest.
  const std::vector<double> scores{9000, 0, 8000, 0, 0, 0, 0, 500, 0, 0, 0, 0, 60};
  const std::vector<std::vector<Index>> expected{{0, 1, 2, 3}, {4, 5, 6, 7, 8, 9, 10, 11, 12}};
  EXPECT_EQ(find_error_regions(chain, scores), expected);
  EXPECT_TRUE(find_error_regions(chain, std::vector<double>(scores.size())).empty());
}

TEST(FactorCodec, RefusesSizesThatDoNotMatchTheBuses) {
  const auto decode_root = [](std::vector<double> root) {
    const LinearSolution solution{{0, 0}, std::move(root)};
    return decode_correction(encode_correction({{BusSolution{}}, solution, solution})).exact.covariance_root;
  };
  EXPECT_EQ(decode_root({1, 2, 0, 0}), (std::vector<double>{1, 2, 0, 0}));
  EXPECT_THROW(decode_root({1, 2}), InputError);
  EXPECT_THROW(decode_factor(encode_factor({.is_bus_suspect = {true}})), InputError);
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
