#pragma once

// Limits how often new cost estimates change the placement. Among hundreds of workers some estimate is always outside
// its deadband, so a better placement seems to exist at every check (journal/placement.md).

#include <algorithm>

#include "cluster/environment.h"

namespace gridse::protocol {

class RebalanceBackoff {
 public:
  explicit RebalanceBackoff(Duration period) : period_(period) {}

  [[nodiscard]] bool is_due(Duration time) const { return time >= due_time_; }

  // The delay grows while every check moves feeders, and shrinks again while none does.
  void record_check(Duration time, bool has_moved_feeders) {
    delay_ = has_moved_feeders
                 ? std::clamp(kGrowthFactor * delay_, kMinPeriodCount * period_, kMaxPeriodCount * period_)
                 : delay_ / 2;
    due_time_ = time + delay_;
  }

 private:
  static constexpr int kGrowthFactor = 4;
  static constexpr int kMinPeriodCount = 5;
  static constexpr int kMaxPeriodCount = 320;

  Duration period_;
  Duration delay_{};
  Duration due_time_ = Duration::min();
};

}  // namespace gridse::protocol
