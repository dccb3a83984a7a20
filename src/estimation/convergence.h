#pragma once

// Repeats the pass for `--converge`. All levels share one linearization point and keep the first pass's rejections, so
// each pass is exactly one Gauss-Newton step of the centralized problem.

#include "estimation/feeder_step.h"

namespace gridse::estimation {

// A pass before its way down.
struct NetworkPass {
  std::vector<std::shared_ptr<const FeederPass>> feeders;
  std::vector<Correction> corrections;
};

// Returns a pass that is linearized at the optimum. Noise can put that at absurd flows, where the Jacobian is singular
// and standard deviations mean nothing. Barely determined directions then stay near `first`.
NetworkPass repeat_until_converged(NetworkPass first, const EstimatorOptions& options, unsigned thread_count);

}  // namespace gridse::estimation
