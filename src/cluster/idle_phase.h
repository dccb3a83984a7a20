#pragma once

// The idle phase is the part of each period in which normally no snapshot is in flight. Recovery and maintenance start
// only then, so that they take no core, disk or link from a snapshot (journal/machine-failure.md). A wrong clock only
// shifts that work.

#include <algorithm>

#include "cluster/cluster.h"

namespace gridse::protocol {

// At a period of 2 s, short work starts 500 to 1,750 ms after a snapshot's time, and long work 500 to 1,000 ms after
// it.
enum class WorkLength : std::uint8_t { kShort, kLong };

// Returns the time from the Unix time `time_ms` until work of `length` may start, which is less than the default
// period.
inline Duration compute_idle_phase_delay(std::int64_t time_ms, Duration period, WorkLength length) {
  const Duration scale = std::min(period, kDefaultPeriod);
  const Duration lead = scale / (length == WorkLength::kShort ? 8 : 2);
  return std::max(Duration(0), lead + (scale / 4) - ((Duration(time_ms) + lead) % period));
}

inline bool is_in_idle_phase(const Environment& environment, Duration period, WorkLength length) {
  return compute_idle_phase_delay(environment.get_wall_time_ms(), period, length) == Duration(0);
}

// Runs the short work `callback` in the idle phase, no earlier than `delay` from now.
inline void set_idle_phase_timer(Environment& environment, Duration period, Duration delay, Callback callback) {
  delay += compute_idle_phase_delay(environment.get_wall_time_ms() + delay.count(), period, WorkLength::kShort);
  environment.set_timer(delay, std::move(callback));
}

}  // namespace gridse::protocol
