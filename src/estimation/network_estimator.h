#pragma once

// The cluster's pass in one process.

#include <functional>

#include "estimation/feeder_estimator.h"

namespace gridse::estimation {

class NetworkEstimator {
 public:
  NetworkEstimator(const std::vector<std::shared_ptr<const grid::FeederPlan>>& plans, const EstimatorOptions& options,
                   unsigned thread_count);

  // Keeps the compiled state of the feeders whose plan pointer is unchanged.
  void update_plans(const std::vector<std::shared_ptr<const grid::FeederPlan>>& plans);

  // readings[i] belongs to plans[i]. The result does not depend on thread_count.
  [[nodiscard]] std::vector<FeederResult> estimate(std::span<const std::vector<grid::Reading>> readings) const;

  // Repeats the pass, without the readings that the first one rejected, until it reaches the centralized optimum.
  [[nodiscard]] std::vector<FeederResult> estimate_until_converged(
      std::span<const std::vector<grid::Reading>> readings) const;

 private:
  struct Pass {
    std::vector<std::shared_ptr<const FeederPass>> feeders;
    std::vector<Correction> corrections;
  };

  // Both stop before the way down.
  [[nodiscard]] Pass run_pass(const std::function<std::shared_ptr<const FeederPass>(std::size_t)>& run_feeder,
                              std::optional<double> damping_scale = {}) const;
  [[nodiscard]] Pass run_first_pass(std::span<const std::vector<grid::Reading>> readings) const;
  [[nodiscard]] std::vector<FeederResult> apply_corrections(Pass pass) const;

  std::vector<FeederEstimator> feeders_;
  EstimatorOptions options_;
  unsigned thread_count_;
};

}  // namespace gridse::estimation
