#pragma once

// How long a worker must be silent to lose its feeders. Heartbeats come from its main thread, so a busy worker looks
// dead. Its eviction makes the others load and compile its plans, which can silence them in turn. So each silence that
// ends without a restart lengthens the timeout of all workers, which usually share its cause. That costs nothing
// while a twin covers the silent worker's feeders.

#include <algorithm>

#include "cluster/timeouts.h"

namespace gridse::protocol {

class EvictionTimeout {
 public:
  // In heartbeat intervals, like the other counts.
  static constexpr int kMaxLimit = 4 * kMissedHeartbeatLimit;

  // The feeders of a worker that is not `is_covered` are stale. It then has the longer timeout only if another worker
  // has returned during its silence.
  [[nodiscard]] bool is_expired(int missed_count, bool is_covered) const {
    const bool is_extended = is_covered || intervals_since_return_ < missed_count;
    return missed_count > (is_extended ? missed_count_limit_ : kMissedHeartbeatLimit);
  }

  // No timeout would have outlasted a silence beyond kMaxLimit.
  void record_silence(int missed_count) {
    if (missed_count <= kMaxLimit && 2 * missed_count > std::max(kMissedHeartbeatLimit, missed_count_limit_ / 2)) {
      missed_count_limit_ = std::clamp(2 * missed_count, missed_count_limit_, kMaxLimit);
      remaining_interval_count_ = kDecayIntervalCount;
      intervals_since_return_ = 0;
    }
  }

  void start_interval() {
    intervals_since_return_ = std::min(intervals_since_return_ + 1, kMaxLimit);
    if (--remaining_interval_count_ == 0) {
      missed_count_limit_ = std::max(missed_count_limit_ / 2, kMissedHeartbeatLimit);
      remaining_interval_count_ = kDecayIntervalCount;
    }
  }

 private:
  static constexpr int kDecayIntervalCount = std::chrono::minutes(1) / kHeartbeatInterval;

  int missed_count_limit_ = kMissedHeartbeatLimit;
  int remaining_interval_count_ = kDecayIntervalCount;
  int intervals_since_return_ = kMaxLimit;
};

}  // namespace gridse::protocol
