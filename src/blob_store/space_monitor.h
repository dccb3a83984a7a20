#pragma once

// Forecasts when a store's disk will be full, and logs a warning well before that.
//
// Expiry frees ten minutes of snapshots at a time, so the available space oscillates. The forecast therefore
// extrapolates its minimum per ten minutes, over the last hour.

#include <deque>
#include <optional>
#include <string>

#include "blob_store/blob_disk.h"
#include "cluster/environment.h"

namespace gridse::protocol {

class SpaceMonitor {
 public:
  void add_sample(Duration monotonic_time, const DiskHealth& health);
  void fill_status(StoreStatus& status) const;

 private:
  struct Interval {
    Duration start_time{};
    std::uint64_t min_available_bytes = 0;
  };

  [[nodiscard]] std::optional<double> estimate_seconds_until_full() const;
  [[nodiscard]] std::optional<std::string> find_warning() const;

  DiskHealth health_;
  std::deque<Interval> intervals_;  // The last is incomplete.
  std::optional<Duration> last_log_time_;
};

}  // namespace gridse::protocol
