#include "telemetry/outstation/dating.h"

namespace gridse::telemetry::outstation {

void date_value(const Point& point, std::optional<std::int64_t> time_tag_ms, const SourceConfig& config,
                const Timing& timing, Delivery& delivery) {
  const auto [earliest_ms, arrival_ms] = delivery.arrival;
  const std::int64_t tolerance_ms = config.tolerance.count();
  if (config.time_source == TimeSource::kArrival) time_tag_ms.reset();
  const bool is_declared = config.time_source == TimeSource::kDevice;
  const bool is_tag_used = time_tag_ms && *time_tag_ms <= arrival_ms && (is_declared || *time_tag_ms >= earliest_ms);
  if (is_tag_used) {
    delivery.occurrence = {*time_tag_ms, *time_tag_ms};
  } else if (!point.is_measurement() && timing.get_next_snapshot_id(earliest_ms - 1) + tolerance_ms >= arrival_ms) {
    // No snapshot can depend on the uncertainty.
    delivery.occurrence = {arrival_ms, arrival_ms};
  }
  const TimeRange time = is_tag_used && is_declared ? *delivery.occurrence : delivery.arrival;
  const std::int64_t snapshot_id = timing.get_nearest_snapshot_id(time.latest_ms);
  const auto is_near = [&](std::int64_t time_ms) { return std::abs(time_ms - snapshot_id) <= tolerance_ms; };
  if (is_near(time.earliest_ms) && is_near(time.latest_ms) && is_near(time_tag_ms.value_or(snapshot_id))) {
    delivery.measured_snapshot_id = snapshot_id;
  }
}

}  // namespace gridse::telemetry::outstation
