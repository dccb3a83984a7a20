#pragma once

// What the state machines behind the Collector know of a message, whatever its protocol.

#include "telemetry/points/point.h"

namespace gridse::telemetry {

// The times between which something happened.
struct TimeRange {
  std::int64_t earliest_ms = 0;
  std::int64_t latest_ms = 0;
};

struct PointSample {
  Index point = 0;
  std::optional<PointValue> value;      // empty if its quality is bad, or it cannot be read
  std::optional<std::int64_t> time_ms;  // the device's; empty if the arrival applies
  bool is_heartbeat = false;            // it has no value, and states that the last one is unchanged
  std::int64_t message_time_ms = 0;     // of a fetched message that has one; time_ms may be that of the last change

  [[nodiscard]] std::optional<double> get_number() const { return value ? std::optional(value->value) : std::nullopt; }
};

struct Delivery {
  // When the message would have arrived at the earliest if it had not waited, and when it did.
  TimeRange arrival;
  bool is_fetched = false;         // see Message::is_retained
  bool is_unsynchronized = false;  // as in Message
  bool is_audited = false;         // likewise
  bool repeats_payload = false;    // likewise
  // Only for an outstation's value, which has no time_ms: when it came to be, if more is known than `arrival`, and the
  // snapshot for which it is measured.
  std::optional<TimeRange> occurrence;
  std::int64_t measured_snapshot_id = 0;
  // The first snapshot that its poll precedes, or that its arrival follows by at most a round trip and the tolerance.
  std::int64_t oldest_snapshot_id = 0;
  // Only for an outstation's state: the first and the last snapshot to which the switching applies although it may have
  // followed them by more than the tolerance.
  std::optional<TimeRange> uncertain_snapshot_ids;
  std::int64_t sent_after_ms = 0;  // 0 if unknown. Unlike the source's progress, it advances within a backlog
  bool has_deadband = false;       // as in Message

  [[nodiscard]] TimeRange get_time_range(const PointSample& sample) const {
    return sample.time_ms ? TimeRange{*sample.time_ms, *sample.time_ms} : occurrence.value_or(arrival);
  }
};

}  // namespace gridse::telemetry
