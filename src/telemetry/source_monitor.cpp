#include "telemetry/source_monitor.h"

namespace gridse::telemetry {
namespace {

constexpr int kMissedSnapshotLimit = 3;

}  // namespace

SourceMonitor::SourceMonitor(const TelemetryModel& model, const std::vector<SourceStatus>& statuses,
                             const SwitchTracker& tracker, Milliseconds period)
    : model_(model),
      statuses_(statuses),
      tracker_(tracker),
      period_(period),
      message_times_ms_(model.config.sources.size()) {
  for (const Point& point : model.map.points) states_.push_back({.is_measurement = point.is_measurement()});
}

bool SourceMonitor::record_measurement(Index point, std::int64_t time_ms, std::int64_t arrival_time_ms) {
  const std::optional<HoldRule>& hold = model_.map.points[point].hold;
  const std::int64_t expiry_time_ms =
      time_ms + std::max(kMissedSnapshotLimit * period_, hold ? hold->age_limit : Milliseconds(0)).count();
  if (expiry_time_ms < arrival_time_ms) return false;
  states_[point].expiry_time_ms = std::max(states_[point].expiry_time_ms, expiry_time_ms);
  states_[point].has_delivered = true;
  return true;
}

std::vector<SourceDelivery> SourceMonitor::summarize_sources(std::int64_t time_ms) const {
  std::vector<SourceDelivery> deliveries(statuses_.size());
  std::vector<std::size_t> measurement_counts(statuses_.size());
  for (Index point = 0; point < states_.size(); ++point) {
    const std::optional<Index> source = model_.point_sources[point];
    if (!source) continue;
    const State& state = states_[point];
    const SourceStatus& status = statuses_[*source];
    SourceDelivery& delivery = deliveries[*source];
    ++delivery.point_count;
    if (state.is_measurement) {
      ++measurement_counts[*source];
      if (!status.is_connected() || time_ms > state.expiry_time_ms) delivery.missing_points.push_back(point);
    } else if (const std::optional<DoubtfulSwitch> doubt = tracker_.find_doubt(point, time_ms)) {
      delivery.missing_points.push_back(point);
      (doubt->doubt == SwitchDoubt::kOverridden ? delivery.overridden_switches : delivery.unknown_switches)
          .push_back(*doubt);
    }
  }
  for (Index source = 0; source < deliveries.size(); ++source) {
    SourceDelivery& delivery = deliveries[source];
    const std::size_t missing_count = delivery.missing_points.size();
    const std::size_t switch_count = delivery.unknown_switches.size() + delivery.overridden_switches.size();
    delivery.is_silent = measurement_counts[source] > 0
                             ? missing_count - switch_count == measurement_counts[source]
                             : missing_count > 0 && delivery.unknown_switches.size() == delivery.point_count;
    if (message_times_ms_[source]) delivery.message_age = Milliseconds(time_ms - *message_times_ms_[source]);
  }
  return deliveries;
}

}  // namespace gridse::telemetry
