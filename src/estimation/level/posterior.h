#pragma once

// The solution of a level's linearized problem with its covariance, and the residual statistics that follow from them.

#include <Eigen/Core>

#include "estimation/level/disagreement.h"
#include "estimation/level/level.h"

namespace gridse::estimation {

// A measurement's weighted residuals and their covariance. A row that it lacks has residual 0 and variance 1.
struct ResidualStatistics {
  Eigen::Vector2d residuals;
  Eigen::Matrix2d covariance;

  // The decrease of the total cost when an active measurement is removed, or the increase when another is added.
  [[nodiscard]] double compute_chi_square() const {
    return ((residuals[0] * residuals[0] * covariance(1, 1)) + (residuals[1] * residuals[1] * covariance(0, 0)) -
            (2 * residuals[0] * residuals[1] * covariance(0, 1))) /
           ((covariance(0, 0) * covariance(1, 1)) - (covariance(0, 1) * covariance(0, 1)));
  }
};

class Covariance;

class Posterior {
 public:
  // Given the border's solution from the level above.
  Posterior(const Level& level, const LinearSolution& border);

  // Given only that the border voltages are physically possible.
  static Posterior solve_locally(const Level& level);

  [[nodiscard]] std::span<const double> get_steps() const { return steps_; }
  [[nodiscard]] std::span<const double> get_variances() const { return variances_; }
  [[nodiscard]] const ResidualStatistics& get_residual_statistics(std::size_t measurement) const {
    return statistics_[measurement];
  }
  // How far a child's factor is from what all other rows say about its buses.
  [[nodiscard]] ChiSquare compute_child_disagreement(std::size_t child) const;
  // Returns the solution on a child's buses, in its unknowns.
  [[nodiscard]] LinearSolution select_child_solution(std::size_t child) const;

 private:
  void solve_trunk(Covariance& covariance);
  void solve_laterals(const Covariance& covariance, std::span<const NodeSolution> nodes);
  // Also sets the statistics of its measurement.
  NodeCovariance solve_junction(const Covariance& covariance, std::size_t junction);
  void test_voltage_readings();

  const Level* level_;
  ScratchVector<double> steps_;
  ScratchVector<double> variances_;
  ScratchVector<ResidualStatistics> statistics_;
  std::vector<LinearSolution> child_solutions_;  // in this level's unknowns
};

}  // namespace gridse::estimation
