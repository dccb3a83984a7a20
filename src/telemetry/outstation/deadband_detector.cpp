#include "telemetry/outstation/deadband_detector.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace gridse::telemetry::outstation {
namespace {

// Without a deadband, a tenth of normally distributed steps are below their geometric mean divided by this.
constexpr double kUsualStepFactor = 4;
constexpr double kStepWeight = 0.125;

}  // namespace

void DeadbandDetector::record_value(std::optional<double> value, bool is_polled, std::uint64_t gap_count) {
  if (std::exchange(gap_count_, gap_count) != gap_count || !value || !std::isfinite(*value)) {
    last_value_ = last_event_value_ = std::nullopt;
    has_polled_change_ = false;
  }
  if (!value || !std::isfinite(*value)) return;
  const std::optional<double> previous_value = std::exchange(last_value_, value);
  if (is_polled) {
    are_polls_sampled_ |= std::exchange(has_polled_change_, previous_value && previous_value != value);
    return;
  }
  has_polled_change_ = false;
  if (const std::optional<double> previous = std::exchange(last_event_value_, value); previous && previous != value) {
    record_step(std::abs(*value - *previous));
  }
}

void DeadbandDetector::record_step(double step) {
  smallest_step_ = std::min(smallest_step_, step);
  mean_log_step_ = std::lerp(mean_log_step_.value_or(std::log(step)), std::log(step), kStepWeight);
}

bool DeadbandDetector::has_deadband() const {
  return !are_polls_sampled_ && (!mean_log_step_ || *mean_log_step_ < std::log(kUsualStepFactor * smallest_step_));
}

}  // namespace gridse::telemetry::outstation
