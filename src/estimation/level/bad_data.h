#pragma once

// A level's local estimate with the largest-normalized-residual test, by measurement rather than by row.

#include "estimation/level/posterior.h"

namespace gridse::estimation {

enum class RejectionPolicy : std::uint8_t {
  kNone,
  // Rejects only what is identified beyond doubt, because a level with more information can still decide the rest.
  kCertain,
  // Rejects the most likely cause, and marks it as ambiguous if it has a close rival.
  kMostLikely,
};

enum class Consistency : std::uint8_t {
  kConsistent,  // or not tested, under RejectionPolicy::kNone
  kInconsistent,
  kDiverged,  // no plausible voltages fit; the level is linearized at its start point
};

// The chi-square above which a measurement fails. A good one exceeds it with a probability of 2e-5.
double get_rejection_threshold(const Measurement& item);

struct LocalEstimate {
  Consistency consistency = Consistency::kConsistent;
  Posterior posterior;
};

// Finds the linearization point, rejects bad data, and leaves the level eliminated without damping.
LocalEstimate estimate_level(Level& level, RejectionPolicy policy);

}  // namespace gridse::estimation
