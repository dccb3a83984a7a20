#pragma once

// The standard deviations of a study. The same samples of the errors of powers, impedances, ratios and source voltages
// go through the power flows before and after the change. What they add to a bus's error adds to its estimated sigma.

#include "study/base_case.h"
#include "study/update.h"

namespace gridse::study {

// Per unit, of magnitudes.
struct ErrorBars {
  std::vector<double> voltage_sigmas;  // as BaseCase::buses
  // By port of a branch, after and before the change.
  std::vector<double> current_sigmas;
  std::vector<double> base_current_sigmas;
};

// `state` is the solution of `solver`, whose circuit is that of `base` after `update`.
ErrorBars compute_error_bars(const BaseCase& base, const Update& update, const power_flow::Solver& solver,
                             const power_flow::CircuitState& state);

}  // namespace gridse::study
