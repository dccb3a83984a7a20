#pragma once

// Tracks which points have a current value. It has no clock and does no I/O.
//
// A measurement is current for three periods, or for its hold_s if that is longer. A switch state or a tap is current
// while its source confirms the logged one.

#include "telemetry/switch_tracker.h"

namespace gridse::telemetry {

struct SourceDelivery {
  std::size_t point_count = 0;
  std::vector<Index> missing_points;
  // The missing points that are statuses or taps.
  std::vector<DoubtfulSwitch> unknown_switches;
  std::vector<DoubtfulSwitch> overridden_switches;
  // None of its measurements is current or, if it has none, none of its other points.
  bool is_silent = false;
  std::optional<Milliseconds> message_age;
};

class SourceMonitor {
 public:
  // The first three arguments must outlive this object.
  SourceMonitor(const TelemetryModel& model, const std::vector<SourceStatus>& statuses, const SwitchTracker& tracker,
                Milliseconds period);

  void prefetch_point(Index point) const { __builtin_prefetch(&states_[point]); }
  void record_message(Index source, std::int64_t arrival_time_ms) { message_times_ms_[source] = arrival_time_ms; }
  // Returns false if the measurement had expired when it arrived.
  bool record_measurement(Index point, std::int64_t time_ms, std::int64_t arrival_time_ms);
  void record_invalid_value(Index point) { states_[point].expiry_time_ms = 0; }

  // Whether the point has ever had a current value.
  [[nodiscard]] bool has_delivered(Index point) const {
    return states_[point].is_measurement ? states_[point].has_delivered : tracker_.has_reported(point);
  }
  // By source index.
  [[nodiscard]] std::vector<SourceDelivery> summarize_sources(std::int64_t time_ms) const;

 private:
  struct State {
    std::int64_t expiry_time_ms = 0;
    bool is_measurement = false;
    bool has_delivered = false;
  };

  const TelemetryModel& model_;
  const std::vector<SourceStatus>& statuses_;
  const SwitchTracker& tracker_;
  Milliseconds period_;
  std::vector<State> states_;
  std::vector<std::optional<std::int64_t>> message_times_ms_;
};

}  // namespace gridse::telemetry
