#pragma once

// The cluster's pass in one process.

#include "estimation/feeder_estimator.h"
#include "estimation/reduction_tree.h"

namespace gridse::estimation {

struct NetworkPass;

class NetworkEstimator {
 public:
  NetworkEstimator(const std::vector<std::shared_ptr<const grid::FeederPlan>>& plans, const EstimatorOptions& options,
                   unsigned thread_count);

  // Keeps the compiled state of the feeders whose plan pointer is unchanged.
  void update_plans(const std::vector<std::shared_ptr<const grid::FeederPlan>>& plans);

  // readings[i] belongs to plans[i]. The result does not depend on thread_count.
  [[nodiscard]] std::vector<FeederResult> estimate(std::span<const std::vector<grid::Reading>> readings,
                                                   const grid::Tolerances& tolerances = {},
                                                   const AreaLayout& layout = {}) const;

  // Repeats the pass, with the weights that the first one gave its zones, until it reaches the centralized optimum.
  // The zones of a feeder that has not reached it after the last pass are suspect.
  [[nodiscard]] std::vector<FeederResult> estimate_until_converged(std::span<const std::vector<grid::Reading>> readings,
                                                                   const grid::Tolerances& tolerances = {}) const;

 private:
  [[nodiscard]] NetworkPass run_pass(std::span<const std::vector<grid::Reading>> readings,
                                     const grid::Tolerances& tolerances, const AreaLayout& layout = {}) const;
  [[nodiscard]] std::vector<FeederResult> apply_corrections(NetworkPass pass) const;

  std::vector<FeederEstimator> feeders_;
  EstimatorOptions options_;
  unsigned thread_count_;
};

}  // namespace gridse::estimation
