#include "ingest/delivery_monitor.h"

namespace gridse::ingest {
namespace {

constexpr int kMissedSnapshotLimit = 3;

}  // namespace

DeliveryMonitor::DeliveryMonitor(const TelemetryModel& model, const std::vector<SourceStatus>& statuses,
                                 Milliseconds period)
    : model_(model), statuses_(statuses), period_(period), message_times_ms_(model.config.sources.size()) {
  for (const Point& point : model.map.points) states_.push_back({.is_measurement = point.is_measurement()});
}

bool DeliveryMonitor::record_measurement(Index point, std::int64_t time_ms, std::int64_t arrival_time_ms) {
  const std::optional<HoldRule>& hold = model_.map.points[point].hold;
  const std::int64_t expiry_time_ms =
      time_ms + std::max(kMissedSnapshotLimit * period_, hold ? hold->age_limit : Milliseconds(0)).count();
  if (expiry_time_ms < arrival_time_ms) return false;
  states_[point].expiry_time_ms = std::max(states_[point].expiry_time_ms, expiry_time_ms);
  states_[point].has_delivered = true;
  return true;
}

void DeliveryMonitor::record_switch_state(Index point, std::int64_t arrival_time_ms) {
  const Index source = *model_.point_sources[point];
  const bool is_repeated = std::holds_alternative<c37118::ClientOptions>(model_.config.sources[source].options);
  states_[point] = {.expiry_time_ms = is_repeated ? arrival_time_ms + kMissedSnapshotLimit * period_.count()
                                                  : std::numeric_limits<std::int64_t>::max(),
                    .interruption_count = statuses_[source].get_interruption_count(),
                    .has_delivered = true};
}

std::vector<SourceDelivery> DeliveryMonitor::summarize_sources(std::int64_t time_ms) const {
  std::vector<SourceDelivery> deliveries(statuses_.size());
  std::vector<std::size_t> measurement_counts(statuses_.size());
  for (Index point = 0; point < states_.size(); ++point) {
    const std::optional<Index> source = model_.point_sources[point];
    if (!source) continue;
    const State& state = states_[point];
    const SourceStatus& status = statuses_[*source];
    SourceDelivery& delivery = deliveries[*source];
    ++delivery.point_count;
    if (state.is_measurement) ++measurement_counts[*source];
    if (status.is_connected() && time_ms <= state.expiry_time_ms &&
        (state.is_measurement ||
         (status.is_delivering() && state.interruption_count == status.get_interruption_count() &&
          !is_unapplied(point)))) {
      continue;
    }
    delivery.missing_points.push_back(point);
    if (!state.is_measurement) ++delivery.unknown_switch_count;
  }
  for (Index source = 0; source < deliveries.size(); ++source) {
    SourceDelivery& delivery = deliveries[source];
    const std::size_t missing_count = delivery.missing_points.size();
    delivery.is_silent = measurement_counts[source] > 0
                             ? missing_count - delivery.unknown_switch_count == measurement_counts[source]
                             : missing_count > 0 && missing_count == delivery.point_count;
    if (message_times_ms_[source]) delivery.message_age = Milliseconds(time_ms - *message_times_ms_[source]);
  }
  return deliveries;
}

}  // namespace gridse::ingest
