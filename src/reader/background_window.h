#pragma once

// Decides when a background task may start. Its thread has a low priority, but on a saturated core the kernel can still
// give it most of the time (journal/gateway-cost.md). So once such a task has delayed the main thread, none starts
// between a snapshot's time and the usual delivery of its estimate. A response starts earlier if that delivery does.

#include "cluster/cluster.h"
#include "cluster/environment.h"
#include "cluster/future.h"

namespace gridse::protocol {

class BackgroundWindow {
 public:
  BackgroundWindow(Environment& environment, Duration period) : environment_(environment), period_(period) {}

  // Returns the time until a task may start. A large response must also have time to end before the next snapshot.
  [[nodiscard]] Duration compute_wait(bool is_response) const {
    const Duration delivery_time = std::min(period_ / 2, kLongestDeliveryTime);
    const Duration pause = delivery_time + (is_response ? delivery_time / 2 : Duration(0));
    const Duration wall_time(environment_.get_wall_time_ms());
    if (is_response && wall_time < Duration(delivered_snapshot_id_) + delivery_time) return Duration(0);
    const Duration wait = (delivery_time - (wall_time % period_) + period_) % period_;
    return environment_.get_monotonic_time() < restriction_end_ && wait <= pause ? wait : Duration(0);
  }

  void add_delivery_listener(Callback listener) { delivery_listeners_.push_back(std::move(listener)); }

  // The estimate of `snapshot_id` is published, and its standard responses are encoded.
  void record_delivery(SnapshotId snapshot_id) {
    delivered_snapshot_id_ = std::max(delivered_snapshot_id_, snapshot_id);
    for (const Callback& listener : delivery_listeners_) listener();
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
  static constexpr Duration kLongestDeliveryTime{1000};
  static constexpr int kRestrictedPeriodCount = 5;

  Environment& environment_;
  Duration period_;
  Duration restriction_end_{};  // monotonic
  SnapshotId delivered_snapshot_id_ = 0;
  std::vector<Callback> delivery_listeners_;
};

}  // namespace gridse::protocol
