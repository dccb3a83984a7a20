#pragma once

// What a Master needs from a protocol. A session lasts for one connection, has no clock and does no I/O. It offers no
// way to send a control command or to set a clock.

#include "telemetry/source.h"

namespace gridse::telemetry::outstation {

struct Value {
  std::string address;  // without the source's name
  SampleKind kind = SampleKind::kScalar;
  std::optional<double> number;             // empty if its quality is bad
  std::optional<std::int64_t> time_tag_ms;  // a local time, as in TimeZone
  bool is_polled = false;                   // otherwise it is an event
};

class SessionListener {
 public:
  virtual ~SessionListener() = default;

  virtual void send_bytes(std::string bytes) = 0;
  // The outstation has accepted this master.
  virtual void handle_start() = 0;
  virtual void handle_value(Value value) = 0;
  // A request of the poll is sent now. It may have waited for the answer to another.
  virtual void handle_poll_request() = 0;
  // A long response is still arriving.
  virtual void handle_response_part() = 0;
  // With `has_backlog`, the outstation may have further events from before the probe.
  virtual void handle_probe_answer(bool has_backlog) = 0;
  // The outstation has refused all or a part of a poll or a probe, whose end still follows.
  virtual void handle_refusal(std::string_view reason) = 0;
  virtual void handle_poll_end() = 0;
  // Events may have been lost.
  virtual void handle_gap(std::string_view reason) = 0;
};

// Sends its first request on construction. At most one probe and one poll are unanswered.
class Session {
 public:
  virtual ~Session() = default;

  // Throws InputError if the connection cannot continue.
  virtual void handle_bytes(std::string_view bytes) = 0;
  virtual void send_probe() = 0;
  // Requests all present values.
  virtual void send_poll() = 0;
  // A request is overdue, which a lost confirmation can cause. A confirmation is repeated at most once.
  virtual void repeat_confirmation() {}
  // If so, an answer without a backlog covers only the events up to the previous probe.
  [[nodiscard]] virtual bool can_probe_overtake_events() const = 0;
  // Whether the outstation's last response states that it is losing events, or refuses to send them.
  [[nodiscard]] virtual bool is_losing_events() const { return false; }
  // Names the likely cause of a silence at the start.
  [[nodiscard]] virtual std::string describe_start() const = 0;
};

}  // namespace gridse::telemetry::outstation
