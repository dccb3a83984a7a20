#pragma once

// Tests calibrations on a window of snapshots that they were not fitted to.

#include "calibration/history.h"

namespace gridse::calibration {

// How well a model predicts the mean readings of a window.
struct Misfit {
  double chi_square = 0;
  double degrees_of_freedom = 0;
  // Ascending: the taps and shunts that the window contradicts. A pass absorbs those, so they move no residual.
  std::vector<Id> contradicted_ids;
};

struct Validation {
  Misfit misfit;  // of the better calibration
  // The parts of the candidate that have won, with the rest of the calibration in force. Empty if nothing has won.
  std::optional<Proposal> proposal;
};

// Returns, ascending, the taps and shunts whose state in `plan`, the calibrated plan of `sample`, that sample rejects.
std::vector<Id> list_contradicted_states(const grid::FeederPlan& plan, const Sample& sample);

// `plan` has the calibration in force.
Validation validate_candidate(const Layout& layout, const History& history, const grid::FeederPlan& plan,
                              const std::optional<Proposal>& candidate, const grid::Tolerances& tolerances);

}  // namespace gridse::calibration
