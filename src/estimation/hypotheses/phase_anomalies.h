#pragma once

// The anomalies of a per-phase table that act on several of its trees: a joint or a tap that is wrong in all wires of
// its branch, and a lateral that is on another phase than its wiring says.

#include "estimation/hypotheses/table.h"

namespace gridse::estimation {

// Returns those whose gain beside `fit` is about `min_gain` or more. `joints` is the result of list_supported_joints.
std::vector<Hypothesis> screen_phase_anomalies(const HypothesisTable& table, std::span<const Anomaly> joints,
                                               const Fit& fit, double min_gain);

}  // namespace gridse::estimation
