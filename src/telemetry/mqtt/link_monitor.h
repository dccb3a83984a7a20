#pragma once

// Bounds how long the messages of one connection have waited, and detects that the broker may have dropped some. It has
// no clock and does no I/O.
//
// The client sends probes, and the broker's acknowledgements share one queue with its messages. So a message is newer
// than the last probe whose acknowledgement preceded it. A broker drops messages only when that queue is full, which
// loses acknowledgements too. Probes do not test the queue while the link is silent, so a backlog after a silence may
// have filled it as well. A backlog that arrives steadily is only late.

#include <deque>

#include "telemetry/source.h"

namespace gridse::telemetry::mqtt {

class LinkMonitor {
 public:
  using Time = std::chrono::steady_clock::time_point;

  static constexpr Milliseconds kProbeInterval{50};

  // `connect_time` precedes the session, and so all of its messages.
  explicit LinkMonitor(Time connect_time) : acknowledged_time_(connect_time), input_time_(connect_time) {}

  [[nodiscard]] Time get_next_probe_time() const { return probe_time_ + kProbeInterval; }
  void record_probe(int request_id, Time time);
  // Returns the probe's time, if it was one and all messages before it have arrived or has_gap() is true.
  std::optional<Time> record_acknowledgement(int request_id, Time time);
  // Call it after each wait for the socket, before reading.
  void record_poll(bool has_input, Time time);
  void record_message(std::size_t byte_count);
  void record_gap() { has_gap_ = true; }
  // Retained messages delay the acknowledgements for as long as the link needs, so only silence is a stall meanwhile.
  void begin_fetch();
  void end_fetch(Time time) { fetch_end_time_ = time; }

  // Returns how long a message that is read at `time` may have waited. 0 within the resolution of the probes.
  [[nodiscard]] Milliseconds get_max_delay(Time time) const;
  // Returns how long ago the broker may have received it. That also holds during a stall or a gap.
  [[nodiscard]] Milliseconds get_max_age(Time time) const {
    return std::chrono::ceil<Milliseconds>(time - acknowledged_time_);
  }
  // Returns when the newest acknowledged probe was sent.
  [[nodiscard]] Time get_acknowledged_time() const { return acknowledged_time_; }
  [[nodiscard]] bool is_stalled() const { return is_stalled_; }
  // Whether a message may have been lost since begin_fetch.
  [[nodiscard]] bool has_gap() const { return has_gap_; }
  // Whether the stall has outlasted so many probes that the connection should be replaced.
  [[nodiscard]] bool has_failed() const;

 private:
  struct Probe {
    int request_id = 0;
    Time time;
  };

  // The first round trip may itself have been stalled, so only a second one shows the link's latency.
  [[nodiscard]] bool has_second_round_trip() const;
  [[nodiscard]] Time::duration get_lag(Time time) const;

  std::deque<Probe> probes_;  // unacknowledged, oldest first
  Time probe_time_;
  Time acknowledged_time_;  // of the newest acknowledged probe
  Time input_time_;
  std::optional<Time> fetch_end_time_ = Time::max();  // until a later probe is acknowledged in time
  std::optional<Time::duration> min_round_trip_time_;
  std::optional<Time> first_acknowledgement_time_;
  std::optional<Time> silence_end_time_;  // until the backlog of that silence has been read
  std::size_t backlog_byte_count_ = 0;
  int stalled_probe_count_ = 0;
  bool is_stalled_ = false;
  bool has_gap_ = false;
};

}  // namespace gridse::telemetry::mqtt
