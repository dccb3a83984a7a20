#pragma once

// Decides whether a poll that repeats a point's value is evidence of a stopped sensor. It has no clock and does no I/O.
//
// A concentrator answers a poll with the last reported value, which a working sensor keeps while it stays within its
// deadband. So a point counts as having a deadband until it shows otherwise: a polled value changes without an event,
// or its usual step is several times its smallest, which bounds the deadband.

#include <cstdint>
#include <limits>
#include <optional>

namespace gridse::telemetry::outstation {

class DeadbandDetector {
 public:
  // `gap_count` changes whenever an event may have been lost or discarded. `value` is empty if it is invalid.
  void record_value(std::optional<double> value, bool is_polled, std::uint64_t gap_count);
  [[nodiscard]] bool has_deadband() const;

 private:
  void record_step(double step);

  std::uint64_t gap_count_ = 0;
  // Both since the last gap or invalid value.
  std::optional<double> last_value_;
  std::optional<double> last_event_value_;
  // The last poll has changed the value. It may have overtaken that event.
  bool has_polled_change_ = false;
  bool are_polls_sampled_ = false;
  double smallest_step_ = std::numeric_limits<double>::infinity();
  // Of the recent steps between events. Its logarithm keeps a single jump from dominating.
  std::optional<double> mean_log_step_;
};

}  // namespace gridse::telemetry::outstation
