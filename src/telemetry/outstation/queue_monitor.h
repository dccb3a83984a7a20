#pragma once

// Decides what the events and the probes of one connection prove about the outstation's event queue. It has no clock
// and does no I/O.
//
// A poll's answer overtakes the queue, and so does the answer to a probe of IEC 104. An event from a backlog of unknown
// age can therefore be older than a polled value. The queue counts as current once the link has been silent, an exact
// probe has found it empty, or a time tag has followed the last poll. A lasting backlog ends that.

#include "telemetry/source.h"

namespace gridse::telemetry::outstation {

class QueueMonitor {
 public:
  // An outstation with an empty queue sends an event within this time, beyond the tolerance.
  static constexpr Milliseconds kMaxEventDelay{400};

  struct Probe {
    std::int64_t send_time_ms = 0;
    std::int64_t previous_send_time_ms = 0;
    bool has_backlog = false;
    bool overlaps_poll = false;  // whose answer may be that backlog
  };

  // `is_probe_exact` is the opposite of Session::can_probe_overtake_events.
  QueueMonitor(bool is_probe_exact, Milliseconds tolerance) : is_probe_exact_(is_probe_exact), tolerance_(tolerance) {}

  // The queue may have old events from `time_ms` on.
  void reset_state(std::int64_t time_ms);
  void record_polled_value(std::int64_t time_ms) { activity_time_ms_ = time_ms; }
  // Returns whether the event can be applied. `poll_time_ms` is when the last poll was sent.
  bool record_event(bool is_state, std::optional<std::int64_t> time_tag_ms, std::int64_t poll_time_ms,
                    std::int64_t time_ms);
  // Returns the time up to which all events have arrived, if the answer proves one.
  std::optional<std::int64_t> record_answer(const Probe& probe, std::int64_t time_ms);

  // Such a clock makes an event that has waited look timely.
  [[nodiscard]] bool has_fast_clock(std::int64_t time_ms) const { return time_ms < fast_clock_end_time_ms_; }
  // The shorter of the last two, so that one stall does not count.
  [[nodiscard]] Milliseconds get_round_trip() const { return std::min(round_trips_[0], round_trips_[1]); }

 private:
  [[nodiscard]] Milliseconds get_max_delay() const { return kMaxEventDelay + tolerance_; }
  [[nodiscard]] bool has_lasting_backlog() const { return backlog_duration_ > get_max_delay() + 2 * get_round_trip(); }

  bool is_probe_exact_;
  Milliseconds tolerance_;
  bool is_current_ = false;
  std::array<Milliseconds, 2> round_trips_{};
  std::int64_t activity_time_ms_ = 0;  // of the last value
  Milliseconds backlog_duration_{};    // since the last answer that proved a time
  std::int64_t fast_clock_end_time_ms_ = 0;
  // A lag is an event's arrival minus its tag. That of an event that has not waited includes the error of the clock.
  std::optional<Milliseconds> min_lag_;
  std::optional<Milliseconds> late_lag_;   // of the last event, if that has waited
  std::int64_t timely_event_time_ms_ = 0;  // the arrival of the last event whose tag shows that it has not
};

}  // namespace gridse::telemetry::outstation
