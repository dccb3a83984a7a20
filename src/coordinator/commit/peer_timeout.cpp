#include "coordinator/commit/peer_timeout.h"

namespace gridse::protocol {

// A barrier that takes less than half of kResendDelay adds no delay.
bool PeerTimeout::check_ended(std::int64_t end_time_ms) {
  if (end_time_ms <= covered_time_ms_) {
    return context_.check_time_reached(end_time_ms);
  }
  if (!is_barrier_pending_ && context_.check_time_reached(end_time_ms - kResendDelay.count())) {
    start_barrier();
  }
  return false;
}

void PeerTimeout::start_barrier() {
  is_barrier_pending_ = true;
  const std::int64_t end_time_ms = context_.get_time_ms() + kResendDelay.count();
  context_.view.get_log_reader().read_heads([this, end_time_ms](const std::optional<LogHeads>& heads) {
    context_.environment.set_timer(kResendDelay / 2, [this, time_ms = heads ? end_time_ms : covered_time_ms_] {
      covered_time_ms_ = time_ms;
      is_barrier_pending_ = false;
      context_.trigger.schedule_run();
    });
  });
}

}  // namespace gridse::protocol
