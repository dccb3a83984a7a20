#pragma once

// Tracks which points have a current value. It has no clock and does no I/O.
//
// A measurement is current for three periods, or for its hold_s if that is longer. A switch state or a tap is current
// until its device reports an unknown one or its source may have lost a message, unless the topology log overrides
// it. A phasor unit repeats its states, so they also expire like measurements.

#include "ingest/model.h"

namespace gridse::ingest {

struct SourceDelivery {
  std::size_t point_count = 0;
  std::vector<Index> missing_points;
  std::size_t unknown_switch_count = 0;  // the missing points that are statuses or taps
  // None of its measurements is current or, if it has none, none of its other points.
  bool is_silent = false;
  std::optional<Milliseconds> message_age;
};

class DeliveryMonitor {
 public:
  // The first two arguments must outlive this object.
  DeliveryMonitor(const TelemetryModel& model, const std::vector<SourceStatus>& statuses, Milliseconds period);

  void prefetch_point(Index point) const { __builtin_prefetch(&states_[point]); }
  void record_message(Index source, std::int64_t arrival_time_ms) { message_times_ms_[source] = arrival_time_ms; }
  // Returns false if the measurement had expired when it arrived.
  bool record_measurement(Index point, std::int64_t time_ms, std::int64_t arrival_time_ms);
  void record_switch_state(Index point, std::int64_t arrival_time_ms);
  void record_invalid_value(Index point) { states_[point].expiry_time_ms = 0; }
  void set_unapplied_points(const std::set<Index>& points) { unapplied_points_ = points; }

  [[nodiscard]] bool is_unapplied(Index point) const { return unapplied_points_.contains(point); }
  // Whether the point has ever had a current value.
  [[nodiscard]] bool has_delivered(Index point) const { return states_[point].has_delivered; }
  // By source index.
  [[nodiscard]] std::vector<SourceDelivery> summarize_sources(std::int64_t time_ms) const;

 private:
  struct State {
    std::int64_t expiry_time_ms = 0;
    std::uint32_t interruption_count = 0;  // of its source, when a switch state arrived
    bool is_measurement = false;
    bool has_delivered = false;
  };

  const TelemetryModel& model_;
  const std::vector<SourceStatus>& statuses_;
  Milliseconds period_;
  std::vector<State> states_;
  std::set<Index> unapplied_points_;
  std::vector<std::optional<std::int64_t>> message_times_ms_;
};

}  // namespace gridse::ingest
