#include "telemetry/outstation/dating.h"

namespace gridse::telemetry::outstation {
namespace {

std::optional<std::int64_t> find_usable_tag_ms(const Message& message, const SourceConfig& config, TimeRange arrival) {
  const std::optional<std::int64_t>& tag_ms = message.time_ms;
  const bool is_usable = tag_ms && *tag_ms <= arrival.latest_ms &&
                         (config.time_source == TimeSource::kDevice || *tag_ms >= arrival.earliest_ms);
  return is_usable ? tag_ms : std::nullopt;
}

}  // namespace

void date_measurement(const Message& message, const SourceConfig& config, const Timing& timing, Delivery& delivery) {
  const std::optional<std::int64_t> tag_ms = find_usable_tag_ms(message, config, delivery.arrival);
  if (tag_ms) delivery.occurrence = {*tag_ms, *tag_ms};
  const std::int64_t oldest_time_ms = delivery.arrival.latest_ms - (message.round_trip + config.tolerance).count();
  delivery.oldest_snapshot_id =
      timing.get_next_snapshot_id(std::min(oldest_time_ms, message.poll_time_ms.value_or(oldest_time_ms)) - 1);
  const TimeRange time = tag_ms && config.time_source == TimeSource::kDevice ? *delivery.occurrence : delivery.arrival;
  const std::int64_t snapshot_id = timing.get_nearest_snapshot_id(time.latest_ms);
  const auto is_near = [&](std::int64_t time_ms) {
    return std::abs(time_ms - snapshot_id) <= config.tolerance.count();
  };
  if (is_near(time.earliest_ms) && is_near(time.latest_ms) && is_near(message.time_ms.value_or(snapshot_id))) {
    delivery.measured_snapshot_id = snapshot_id;
  }
}

void date_state(const Message& message, const SourceConfig& config, const Timing& timing, Delivery& delivery) {
  const auto [earliest_ms, arrival_ms] = delivery.arrival;
  const std::int64_t tolerance_ms = config.tolerance.count();
  const std::optional<std::int64_t> tag_ms = find_usable_tag_ms(message, config, delivery.arrival);
  if (tag_ms && config.time_source == TimeSource::kDevice) {
    delivery.occurrence = {*tag_ms, *tag_ms};
    return;
  }
  // The link's latency explains the age of such a tag, so the clock agrees with the cluster's.
  if (tag_ms && !message.has_fast_clock &&
      Milliseconds(arrival_ms - *tag_ms) <= message.round_trip + config.tolerance) {
    delivery.occurrence = {*tag_ms, arrival_ms};
    return;
  }
  // The switching applies to the first snapshot that it may precede by more than the tolerance. If that is published,
  // too_late_for names it.
  const std::int64_t snapshot_id = timing.get_next_snapshot_id(earliest_ms + tolerance_ms);
  const std::int64_t start_ms = std::max(earliest_ms, snapshot_id - timing.period.count() + 1);
  const std::int64_t time_ms = snapshot_id >= arrival_ms ? arrival_ms : start_ms;
  delivery.occurrence = {tag_ms >= start_ms && tag_ms <= snapshot_id ? *tag_ms : time_ms, arrival_ms};
  // The requests may take all of the round trip, so the switching may have occurred just before its arrival.
  const std::int64_t last_snapshot_id = timing.get_last_snapshot_id(arrival_ms - tolerance_ms - 1);
  if (snapshot_id <= last_snapshot_id) delivery.uncertain_snapshot_ids = {snapshot_id, last_snapshot_id};
}

}  // namespace gridse::telemetry::outstation
