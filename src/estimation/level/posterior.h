#pragma once

// The solution of a level's linearized problem with its covariance, and the residual statistics that follow from them.

#include <Eigen/Core>

#include "estimation/level/level.h"

namespace gridse::estimation {

// A test that makes a zone suspect fails with the probability of a normal deviate above this, 3e-6, on clean data.
inline constexpr double kSuspectSigmaCount = 4.5;

// Keeps a published statistic finite.
inline double limit_statistic(double value) { return std::fmax(std::fmin(value, 1e30), 0); }

// A statistic with a chi-square distribution if all readings and the model are right.
struct ChiSquare {
  double value = 0;
  double degrees_of_freedom = 0;

  // Whether the value is less likely than a normal deviate above `sigma_count` (Wilson-Hilferty approximation).
  [[nodiscard]] bool exceeds(double sigma_count) const;
};

// A measurement's weighted residuals and their covariance. A row that it lacks has residual 0 and variance 1.
struct ResidualStatistics {
  Eigen::Vector2d residuals;
  Eigen::Matrix2d covariance;

  // The decrease of the total cost when an active measurement is removed, or the increase when another is added.
  [[nodiscard]] double compute_chi_square() const;
};

class Posterior {
 public:
  // Given the border's solution from the level above.
  Posterior(const Level& level, const LinearSolution& border);

  // Given only that the border voltages are physically possible.
  static Posterior solve_locally(const Level& level);

  [[nodiscard]] const std::vector<double>& get_steps() const { return steps_; }
  [[nodiscard]] std::vector<double> compute_sigmas() const;
  [[nodiscard]] ResidualStatistics compute_residual_statistics(std::size_t measurement) const;
  // How far a child's factor is from what all other rows say about its buses.
  [[nodiscard]] ChiSquare compute_child_disagreement(std::size_t child) const;
  // Returns the solution on a child's buses, in its unknowns.
  [[nodiscard]] LinearSolution select_child_solution(std::size_t child) const;

  // The same in this level's unknowns.
  [[nodiscard]] LinearSolution select_block_solution(std::size_t block) const;

 private:
  [[nodiscard]] MatrixView<const double> get_root(Index front) const;

  const Level* level_;
  std::vector<double> steps_;
  MatrixList<double> roots_;
};

// How far a factor is from what the rest of the network says about its buses, given the solution that includes it.
ChiSquare compute_disagreement(MatrixView<const double> factor_rows, const LinearSolution& solution);

}  // namespace gridse::estimation
