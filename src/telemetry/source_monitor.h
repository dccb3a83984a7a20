#pragma once

// Tracks which points have a current value. It has no clock and does no I/O.
//
// A measurement is current for three periods, or for its hold_s if that is longer. A switch state or a tap is current
// while its source confirms the logged one.

#include "cluster/schema/node_report.pb.h"
#include "telemetry/substitutes.h"
#include "telemetry/switch_tracker.h"

namespace gridse::telemetry {

// Only a detailed report has the counters.
protocol::TelemetryReport::Source describe_status(const SourceStatus& status, bool is_detailed);

class SourceMonitor {
 public:
  // The references must outlive this object.
  SourceMonitor(const TelemetryModel& model, const std::vector<SourceStatus>& statuses, const SwitchTracker& tracker,
                const Substitutes& substitutes, Milliseconds period)
      : model_(model), statuses_(statuses), tracker_(tracker), substitutes_(substitutes), period_(period) {}

  void prefetch_point(Index point) const { __builtin_prefetch(&states_[point]); }
  void record_message(Index source, std::int64_t arrival_time_ms) { message_times_ms_[source] = arrival_time_ms; }
  // Returns false if the measurement had expired when it arrived.
  bool record_measurement(Index point, std::int64_t time_ms, std::int64_t arrival_time_ms);
  void record_invalid_value(Index point) { states_[point].time_ms = 0; }

  // Whether the point has ever had a current value.
  [[nodiscard]] bool has_delivered(Index point) const {
    return model_.map.points[point].is_measurement() ? states_[point].has_delivered : tracker_.has_reported(point);
  }
  // A detailed report also has longer lists.
  [[nodiscard]] protocol::TelemetryReport describe_sources(std::int64_t time_ms, bool is_detailed) const;

 private:
  struct State {
    std::int64_t time_ms = 0;  // of the newest value; that of a held point is in its register
    bool has_delivered = false;
  };

  [[nodiscard]] bool has_expired(Index point, std::int64_t value_time_ms, std::int64_t time_ms) const;
  void add_point(Index index, std::int64_t time_ms, int address_limit, protocol::TelemetryReport::Source& source) const;

  const TelemetryModel& model_;
  const std::vector<SourceStatus>& statuses_;
  const SwitchTracker& tracker_;
  const Substitutes& substitutes_;
  Milliseconds period_;
  std::vector<State> states_ = std::vector<State>(model_.map.points.size());
  std::vector<std::int64_t> message_times_ms_ = std::vector<std::int64_t>(model_.config.sources.size());
};

}  // namespace gridse::telemetry
