#pragma once

// What the clients sent and received, and what etcd recorded. The checkers compare these with each other.

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/schema/records.pb.h"
#include "common/digest.h"
#include "estimation/result.h"
#include "grid/frame.h"
#include "grid/planning/network_plan.h"
#include "simulation/scenario.h"

namespace gridse::simulation {

struct SentSnapshot {
  // By stream.
  std::multimap<std::string, std::vector<grid::SensorUpdate>> frames;
  // Each was sent before the input cutoff, to a gateway that is not faulty.
  std::set<std::string> punctual_streams;
  // The streams with a frame that was sent before the acknowledged activation of a model that has them, and was not
  // accepted.
  std::set<std::string> premature_streams;
  // A frame was drawn from a model that was never active, and was refused.
  bool has_invalid_frame = false;
  // The longest delay of a frame in `punctual_streams`.
  Duration punctual_delay{0};
};

struct SentChange {
  std::string update_json;
  std::optional<std::int64_t> effective_time_ms;
  // Set in an activation, which has no update: an index into Context::models.
  std::optional<std::size_t> model_index;
  // Set in a change of the calibration, which has no update either: the request target.
  std::string calibration_target;
  bool is_acknowledged = false;
};

// A published estimate, recomputed from the frames that were sent.
struct ExpectedEstimate {
  TopologyVersion topology_version = 0;
  grid::NetworkPlan plan;
  // One per feeder of `plan`.
  std::vector<estimation::FeederResult> feeders;
  std::set<std::string> missing_streams;
  std::size_t stale_zone_count = 0;

  // Calls visit(const grid::ZonePlan&, const estimation::ZoneResult&) for each zone.
  template <typename Visitor>
  void visit_zones(Visitor visit) const {
    for (std::size_t feeder = 0; feeder < feeders.size(); ++feeder) {
      for (std::size_t zone = 0; zone < feeders[feeder].zones.size(); ++zone) {
        visit(plan.feeders[feeder].plan->zones.at(zone), feeders[feeder].zones[zone]);
      }
    }
  }
};

struct Outcome {
  // Empty for a skipped snapshot.
  std::optional<ExpectedEstimate> estimate;
  std::string skip_reason;
  // The first and the last snapshot that the changes which start at this one came too late for.
  std::optional<std::pair<SnapshotId, SnapshotId>> too_late_for;
  // When the first subscriber held the outcome with its values.
  std::optional<std::int64_t> delivery_time_ms;
};

struct History {
  [[nodiscard]] std::size_t get_model_index(SnapshotId snapshot_id) const {
    return std::prev(model_indices.upper_bound(snapshot_id))->second;
  }

  // Whether a client can know the snapshot's model: its activation, if any, is acknowledged.
  [[nodiscard]] bool is_model_acknowledged(SnapshotId snapshot_id) const {
    const SnapshotId first_id = std::prev(model_indices.upper_bound(snapshot_id))->first;
    return std::ranges::all_of(versions, [&](const auto& entry) {
      const auto change = sent_changes.find(entry.second.request_id());
      return entry.second.effective_snapshot_id() != first_id || change == sent_changes.end() ||
             !change->second.model_index || change->second.is_acknowledged;
    });
  }

  std::map<SnapshotId, SentSnapshot> sent_snapshots;
  // By request ID. Valid changes only.
  std::map<std::string, SentChange> sent_changes;
  std::map<TopologyVersion, protocol::TopologyRecord> versions;
  std::map<SnapshotId, Outcome> outcomes;
  // By the first snapshot of each model: its index in Context::models.
  std::map<SnapshotId, std::size_t> model_indices{{0, 0}};
  // Both are 0 before the first.
  SnapshotId last_decided_id = 0;
  SnapshotId last_published_id = 0;
};

}  // namespace gridse::simulation
