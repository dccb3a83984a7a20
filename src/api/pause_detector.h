#pragma once

// A request has no time of its own, and may have waited in its socket while the process was paused. This remembers the
// last pause for as long as such requests may still be read.

#include "cluster/scheduling.h"

namespace gridse::api {

struct Pause {
  std::int64_t start_ms = 0;
  std::int64_t end_ms = 0;

  [[nodiscard]] bool contains(std::int64_t time_ms) const { return start_ms < time_ms && time_ms < end_ms; }
};

class PauseDetector {
 public:
  // `read_clock` returns a time that also advances during a pause of the whole machine.
  PauseDetector(protocol::Environment& environment, std::function<std::int64_t()> read_clock)
      : read_clock_(std::move(read_clock)) {
    protocol::run_periodically(environment, kTickInterval, [this] {
      remaining_tick_count_ = std::max(remaining_tick_count_ - 1, 0);
      read_time_ms();
    });
  }

  // The process counts as running at the returned time.
  std::int64_t read_time_ms() {
    const std::int64_t time_ms = read_clock_();
    if (last_time_ms_ && time_ms - *last_time_ms_ > kShortestPause.count()) {
      last_pause_ = {remaining_tick_count_ > 0 ? last_pause_.start_ms : *last_time_ms_, time_ms};
      remaining_tick_count_ = kDrainTickCount;
    }
    return last_time_ms_.emplace(time_ms);
  }

  // Returns the pause that a request that is read now may have waited through, or an empty one.
  Pause read_recent_pause() {
    read_time_ms();
    return remaining_tick_count_ > 0 ? last_pause_ : Pause();
  }

 private:
  static constexpr protocol::Duration kTickInterval{100};
  static constexpr protocol::Duration kShortestPause = 3 * kTickInterval;
  // A resumed gateway reads its sockets within this many ticks.
  static constexpr int kDrainTickCount = 20;

  std::function<std::int64_t()> read_clock_;
  std::optional<std::int64_t> last_time_ms_;
  Pause last_pause_;
  int remaining_tick_count_ = 0;
};

}  // namespace gridse::api
