#include "simulation/checks/history_checks.h"

#include <ranges>

#include "cluster/tolerance_record.h"

namespace gridse::simulation {
namespace {

// The longest wait while all frames are punctual.
constexpr Duration kMaximumLocalWait{750};
// A snapshot's stages take this many round trips between sites in addition.
constexpr int kRoundTripCount = 7;
// Otherwise a subscriber must hold the estimate this long after the commit cutoff: 1.5 s at the default period.
constexpr Duration kDeliveryTime{100};

// A stream that this many consecutive estimates lacked is silent.
constexpr std::ptrdiff_t kSilentEstimateCount = 3;

auto list_estimates(const History& history, std::int64_t first_time_ms, std::int64_t last_time_ms) {
  return std::ranges::subrange(history.outcomes.lower_bound(std::min(first_time_ms, last_time_ms + 1)),
                               history.outcomes.upper_bound(last_time_ms)) |
         std::views::filter([](const auto& entry) { return entry.second.estimate.has_value(); });
}

// Returns the newest snapshot before `snapshot_id` whose punctual frame of `stream` every host of its areas must have
// noticed. A faulty host may miss any frame, and still publish first.
SnapshotId find_noticed_frame(const Scenario& scenario, const History& history, SnapshotId snapshot_id,
                              const std::string& stream) {
  const bool has_faulty_host = std::ranges::any_of(scenario.cluster.nodes, [&](const auto& node) {
    return (node.role == NodeRole::kCoordinator || node.role == NodeRole::kArea) &&
           (scenario.fault_mode == FaultMode::kOverlapping || scenario.faulty_machines.contains(node.machine));
  });
  SnapshotId noticed_id = 0;
  for (const auto& [sent_id, sent] : history.sent_snapshots) {
    if (sent_id + scenario.cluster.cutoffs.inputs.count() <= snapshot_id && sent.punctual_streams.contains(stream) &&
        (!has_faulty_host || sent_id >= scenario.fault_end_ms)) {
      noticed_id = sent_id;
    }
  }
  return noticed_id;
}

bool may_be_silent(const Scenario& scenario, const History& history, SnapshotId snapshot_id,
                   const std::string& stream) {
  const SnapshotId noticed_id = find_noticed_frame(scenario, history, snapshot_id, stream);
  std::ptrdiff_t absence_count = 0;
  for (const auto& [earlier_id, outcome] : list_estimates(history, noticed_id + 1, snapshot_id - 1)) {
    if (outcome.estimate->missing_streams.contains(stream) || outcome.estimate->stale_zone_count > 0) {
      ++absence_count;
    } else if (earlier_id + scenario.cluster.cutoffs.commit.count() < snapshot_id) {
      absence_count = 0;
    }
  }
  return absence_count >= kSilentEstimateCount;
}

// Whether the scenario's late or dead streams can make the snapshot wait until the input cutoff.
bool may_wait_for_stream(const Scenario& scenario, const History& history, SnapshotId snapshot_id) {
  const std::int64_t first_time_ms = scenario.fault_mode == FaultMode::kOverlapping ? scenario.fault_end_ms : 0;
  auto estimates = list_estimates(history, first_time_ms, snapshot_id - scenario.cluster.cutoffs.commit.count());
  return scenario.has_stream_delays ||
         (snapshot_id < scenario.dead_stream_return_ms && std::ranges::distance(estimates) < kSilentEstimateCount);
}

// Late frames delay the start of the maximum wait. Only a frame that is absent, refused or not punctual lifts that
// limit.
Duration get_maximum_wait(const Context& context, const History& history, SnapshotId snapshot_id, bool may_wait) {
  const SentSnapshot& sent = history.sent_snapshots.at(snapshot_id);
  const Duration deadline = context.scenario.cluster.cutoffs.commit + kDeliveryTime;
  const Duration maximum_wait = kMaximumLocalWait + (kRoundTripCount * context.scenario.cluster.round_trip);
  if (!may_wait) {
    return sent.has_invalid_frame ? std::max(deadline, maximum_wait) : maximum_wait;
  }
  const bool is_complete =
      std::ranges::all_of(context.models[history.get_model_index(snapshot_id)].catalog.get_stream_names(),
                          [&](const std::string& stream) { return sent.punctual_streams.contains(stream); });
  return is_complete && !sent.has_invalid_frame ? std::min(deadline, sent.punctual_delay + maximum_wait) : deadline;
}

void check_hit(std::string_view property, const Context& context, const History& history, SnapshotId snapshot_id,
               bool may_wait) {
  const Scenario& scenario = context.scenario;
  check_property(history.outcomes.contains(snapshot_id), property, "snapshot {} has no outcome", snapshot_id);
  const Outcome& outcome = history.outcomes.at(snapshot_id);
  check_property(outcome.estimate.has_value(), property, "snapshot {} is skipped: {}", snapshot_id,
                 outcome.skip_reason);
  check_property(outcome.estimate->stale_zone_count == 0, property, "snapshot {} has {} stale zones", snapshot_id,
                 outcome.estimate->stale_zone_count);
  for (const std::string& stream : history.sent_snapshots.at(snapshot_id).punctual_streams) {
    check_property(
        !outcome.estimate->missing_streams.contains(stream) || may_be_silent(scenario, history, snapshot_id, stream),
        property, "snapshot {} lacks the punctual frame of {}", snapshot_id, stream);
  }
  check_property(outcome.delivery_time_ms.has_value(), property, "snapshot {} reached no subscriber", snapshot_id);
  const Duration maximum_wait = get_maximum_wait(context, history, snapshot_id, may_wait);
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
    const bool may_wait = may_wait_for_stream(scenario, history, snapshot_id);
    if (snapshot_id >= scenario.recovery_time_ms) {
      check_hit(kRecovery, context, history, snapshot_id, may_wait);
      context.log.increment_counter("hit: required after recovery");
    } else if (scenario.fault_mode == FaultMode::kOverlapping || sent.punctual_streams.empty()) {
      continue;
    } else if (scenario.late_frame_probability == 0 && !lacks_added_stream) {
      check_hit(kAvailability, context, history, snapshot_id, may_wait);
      context.log.increment_counter("hit: required with punctual frames");
      context.log.increment_counter("hit: required with late and jittering streams", scenario.has_stream_delays);
      context.log.increment_counter("hit: required without waiting for a dead stream",
                                    !may_wait && snapshot_id < scenario.dead_stream_return_ms);
    } else if (scenario.late_frame_probability == 0) {
      check_hit(kAvailability, context, history, snapshot_id, /*may_wait=*/true);
      context.log.increment_counter("hit: required without an added stream");
    } else {
      check_hit(kAvailability, context, history, snapshot_id, /*may_wait=*/true);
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
    const std::int64_t time_ms =
        protocol::is_tolerance_change(record) || record.has_calibration_change()
            ? effective_id
            : history.sent_changes.at(record.request_id()).effective_time_ms.value_or(effective_id);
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
