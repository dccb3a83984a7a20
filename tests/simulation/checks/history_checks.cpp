#include "simulation/checks/history_checks.h"

namespace gridse::simulation {
namespace {

// The longest wait while all frames are punctual.
constexpr Duration kMaximumWait{750};
// Otherwise a subscriber must hold the estimate this long after the commit cutoff: 1.5 s at the default period.
constexpr Duration kDeliveryTime{100};

void check_hit(std::string_view property, SnapshotId snapshot_id, const History& history, Duration maximum_wait) {
  check_property(history.outcomes.contains(snapshot_id), property, "snapshot {} has no outcome", snapshot_id);
  const Outcome& outcome = history.outcomes.at(snapshot_id);
  check_property(outcome.estimate.has_value(), property, "snapshot {} is skipped: {}", snapshot_id,
                 outcome.skip_reason);
  check_property(outcome.estimate->stale_zone_count == 0, property, "snapshot {} has {} stale zones", snapshot_id,
                 outcome.estimate->stale_zone_count);
  for (const std::string& stream : history.sent_snapshots.at(snapshot_id).punctual_streams) {
    check_property(!outcome.estimate->missing_streams.contains(stream), property,
                   "snapshot {} lacks the punctual frame of {}", snapshot_id, stream);
  }
  check_property(outcome.delivery_time_ms.has_value(), property, "snapshot {} reached no subscriber", snapshot_id);
  check_property(*outcome.delivery_time_ms - snapshot_id <= maximum_wait.count(), property,
                 "snapshot {} has a wait of {} ms, expected at most {} ms", snapshot_id,
                 *outcome.delivery_time_ms - snapshot_id, maximum_wait.count());
}

}  // namespace

void check_availability(Context& context, const History& history) {
  const Scenario& scenario = context.scenario;
  for (const auto& [snapshot_id, sent] : history.sent_snapshots) {
    const grid::SensorCatalog& catalog = context.models[history.get_model_index(snapshot_id)].catalog;
    const bool lacks_added_stream = std::ranges::any_of(sent.premature_streams, [&catalog](const std::string& stream) {
      return catalog.find_stream(stream).has_value();
    });
    if (snapshot_id >= scenario.recovery_time_ms) {
      check_hit(kRecovery, snapshot_id, history, kMaximumWait);
      context.log.increment_counter("hit: required after recovery");
    } else if (scenario.fault_mode == FaultMode::kOverlapping || sent.punctual_streams.empty()) {
      continue;
    } else if (scenario.late_frame_probability == 0 && !lacks_added_stream) {
      check_hit(kAvailability, snapshot_id, history, kMaximumWait);
      context.log.increment_counter("hit: required with punctual frames");
    } else if (scenario.late_frame_probability == 0) {
      check_hit(kAvailability, snapshot_id, history, scenario.cluster.cutoffs.commit + kDeliveryTime);
      context.log.increment_counter("hit: required without an added stream");
    } else if (sent.punctual_streams.size() == catalog.get_stream_names().size() ||
               !history.outcomes.at(snapshot_id).has_switch_in_flight) {
      // A switch may abort a snapshot that has spent its time waiting for a frame.
      check_hit(kAvailability, snapshot_id, history, scenario.cluster.cutoffs.commit + kDeliveryTime);
      context.log.increment_counter("hit: required with late frames");
    }
  }
}

void check_topology_changes(const History& history) {
  for (const auto& [request_id, change] : history.sent_changes) {
    check_property(change.is_acknowledged, kRecovery, "topology change \"{}\" is not acknowledged", request_id);
  }
  for (const auto& [version, record] : history.versions) {
    if (version == protocol::kInitialTopologyVersion) {
      continue;
    }
    const SnapshotId effective_id = record.effective_snapshot_id();
    const std::int64_t time_ms = history.sent_changes.at(record.request_id()).effective_time_ms.value_or(effective_id);
    const protocol::SnapshotRange& range = record.too_late_for();
    for (const auto& [snapshot_id, outcome] : history.outcomes) {
      const bool is_missed = outcome.estimate && time_ms <= snapshot_id && snapshot_id < effective_id;
      check_property(
          !is_missed || (range.first_snapshot_id() <= snapshot_id && snapshot_id <= range.last_snapshot_id()),
          kTopologyLog, "snapshot {} lacks version {}, whose too_late_for omits it", snapshot_id, version);
    }
  }
}

}  // namespace gridse::simulation
