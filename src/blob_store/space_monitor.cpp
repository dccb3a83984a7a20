#include "blob_store/space_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace gridse::protocol {
namespace {

constexpr Duration kIntervalDuration = std::chrono::minutes(10);
constexpr std::size_t kMaxIntervalCount = 8;
constexpr double kSecondsPerHour = 3600;
constexpr double kWarningHours = 72;
constexpr std::uint64_t kWarningPercent = 10;

}  // namespace

void SpaceMonitor::add_sample(Duration monotonic_time, const DiskHealth& health) {
  health_ = health;
  if (intervals_.empty() || monotonic_time >= intervals_.back().start_time + kIntervalDuration) {
    intervals_.push_back({monotonic_time, health.available_bytes});
  }
  if (intervals_.size() > kMaxIntervalCount) {
    intervals_.pop_front();
  }
  intervals_.back().min_available_bytes = std::min(intervals_.back().min_available_bytes, health.available_bytes);

  const std::optional<std::string> warning = find_warning();
  if (warning && (!last_log_time_ || monotonic_time >= *last_log_time_ + kIntervalDuration)) {
    last_log_time_ = monotonic_time;
    spdlog::warn("{}; add disk space or shorten the retention", *warning);
  }
}

void SpaceMonitor::fill_status(StoreStatus& status) const {
  status.set_available_bytes(health_.available_bytes);
  status.set_capacity_bytes(health_.capacity_bytes);
  if (const std::optional<double> seconds = estimate_seconds_until_full()) {
    status.set_seconds_until_full(*seconds);
  }
  status.set_space_warning(find_warning().value_or(""));
}

std::optional<double> SpaceMonitor::estimate_seconds_until_full() const {
  if (intervals_.size() < 2) {
    return std::nullopt;
  }
  const Interval& oldest = intervals_.front();
  const Interval& newest = intervals_[intervals_.size() - 2];
  if (newest.min_available_bytes >= oldest.min_available_bytes) {
    return std::nullopt;
  }
  const std::chrono::duration<double> elapsed_time = newest.start_time - oldest.start_time;
  return elapsed_time.count() * static_cast<double>(health_.available_bytes) /
         static_cast<double>(oldest.min_available_bytes - newest.min_available_bytes);
}

std::optional<std::string> SpaceMonitor::find_warning() const {
  const double available_gb = static_cast<double>(health_.available_bytes) / 1e9;
  if (const auto seconds = estimate_seconds_until_full(); seconds && *seconds < kWarningHours * kSecondsPerHour) {
    return fmt::format("the disk has {:.1f} GB available and will be full in {:.1f} h", available_gb,
                       *seconds / kSecondsPerHour);
  }
  if (health_.available_bytes < health_.capacity_bytes / 100 * kWarningPercent) {
    return fmt::format("the disk has {:.1f} GB available, less than {}% of its capacity", available_gb,
                       kWarningPercent);
  }
  return std::nullopt;
}

}  // namespace gridse::protocol
