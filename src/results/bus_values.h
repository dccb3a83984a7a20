#pragma once

// Which values of a bus are published. Those of a de-energized bus are, as 0.

#include "estimation/result.h"

namespace gridse::results {

// Covers u_pu and u_sigma_pu.
constexpr bool has_magnitude(const estimation::BusEstimate& bus) {
  return bus.status != estimation::BusStatus::kStale && bus.status != estimation::BusStatus::kUnobservable;
}

constexpr bool has_angle(const estimation::BusEstimate& bus) {
  using enum estimation::BusStatus;
  return bus.status == kEstimated || bus.status == kDeenergized ||
         (bus.status == kInferred && bus.reason == estimation::StatusReason::kNone);
}

}  // namespace gridse::results
