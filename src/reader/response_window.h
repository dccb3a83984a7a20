#pragma once

// Decides when a response without a deadline may be encoded. Its thread has a low priority, but on a saturated core the
// kernel can still give it most of the time (journal/gateway-cost.md). So once such a task has delayed the main thread,
// they start only in the part of each period that follows the delivery of its estimate.

#include "cluster/environment.h"
#include "cluster/future.h"

namespace gridse::protocol {

class ResponseWindow {
 public:
  ResponseWindow(Environment& environment, Duration period) : environment_(environment), period_(period) {}

  // Returns the time until a task may start.
  [[nodiscard]] Duration compute_wait() const {
    const Duration phase = (Duration(environment_.get_wall_time_ms()) + (period_ / 2)) % period_;
    const bool is_restricted = environment_.get_monotonic_time() < restriction_end_;
    return is_restricted && phase >= period_ / 4 ? period_ - phase : Duration(0);
  }

  // Measures the delay of the main thread until `completion` is ready.
  void watch_task(const Future<std::monostate>& completion) {
    const Duration due_time = environment_.get_monotonic_time() + kProbeInterval;
    environment_.set_timer(kProbeInterval, [this, completion, due_time] {
      if (const Duration now = environment_.get_monotonic_time(); now - due_time > kProbeInterval) {
        restriction_end_ = now + (kRestrictedPeriodCount * period_);
      }
      if (!completion.is_ready()) {
        watch_task(completion);
      }
    });
  }

 private:
  static constexpr Duration kProbeInterval{50};
  static constexpr int kRestrictedPeriodCount = 5;

  Environment& environment_;
  Duration period_;
  Duration restriction_end_{};  // monotonic
};

}  // namespace gridse::protocol
