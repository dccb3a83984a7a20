#pragma once

// The description of a cluster, without credentials. Only its workers and stores change while it runs
// (membership/membership.h).

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cluster/environment.h"
#include "cluster/placement/quorums.h"
#include "cluster/timeouts.h"

namespace gridse::protocol {

// The measurement time in Unix milliseconds, a multiple of the period.
using SnapshotId = std::int64_t;
using TopologyVersion = std::int64_t;

// The version of the network file as loaded. Each change adds 1.
inline constexpr TopologyVersion kInitialTopologyVersion = 1;

enum class NodeRole : std::uint8_t { kGateway, kWorker, kCoordinator, kStore, kConsensus, kArea };

// A joining or draining store gets no new blobs, and a draining worker no new feeders.
enum class NodeState : std::uint8_t { kJoining, kActive, kDraining, kRemoved };

struct NodeDescription {
  std::string name;
  NodeRole role = NodeRole::kWorker;
  // Twins and copies share a machine only if their role has too few machines.
  std::string machine;
  NodeState state = NodeState::kActive;
  // Of a gateway, for clients.
  std::string url;
  // The group of machines that may fail together, such as a control centre. Empty in a cluster without sites.
  std::string site;

  [[nodiscard]] bool is_active() const { return state == NodeState::kActive; }
  [[nodiscard]] bool is_draining() const { return state == NodeState::kDraining; }
};

// The stores among which new blobs are placed.
struct StorePool {
  std::vector<NodeDescription> nodes;
  std::size_t copy_count = kDefaultQuorums.copy_count;
};

// Throws InputError unless `name` can be a file name, a URL path segment and a part of etcd's command line.
void check_node_name(const std::string& name);
// The same for the name of a site, which may also have underscores.
void check_site_name(const std::string& site);

// Offsets from a snapshot's time. A stage goes on as soon as its inputs are complete, so a cutoff costs time only if
// one is missing. The defaults are therefore as late as a deadline of 1,500 ms permits (journal/cutoffs.md).
struct Cutoffs {
  // Workers estimate with the frames that they have.
  Duration inputs{950};
  // Coordinators solve with the factors that they have.
  Duration factors{1100};
  // An undecided snapshot is skipped.
  Duration commit{1400};

  // How long a snapshot may make no progress before its messages are sent again.
  [[nodiscard]] Duration get_resend_interval() const { return std::max(factors - inputs, Duration(1)); }
  // Later topology changes no longer apply to the snapshot.
  [[nodiscard]] Duration get_freeze_cutoff() const { return inputs * 2 / 5; }
  // A snapshot without a frame is skipped if it delays a later one. It precedes `commit` only at a short period.
  [[nodiscard]] Duration get_skip_cutoff() const { return std::min(factors + (2 * get_resend_interval()), commit); }
  // Readers expect the estimate by then. It leaves time to repeat a commit once.
  [[nodiscard]] Duration get_deadline() const { return commit + kResendDelay; }
};

inline constexpr Duration kDefaultPeriod{2000};

// Scales the defaults to `period`, or to a quarter if it is shorter. `commit` shrinks less, because scheduling jitter,
// fsync and an etcd election take no less time at a short period.
Cutoffs scale_cutoffs(Duration period);

struct ClusterDescription {
  std::vector<NodeDescription> nodes;
  Duration period = kDefaultPeriod;
  Cutoffs cutoffs;  // set to scale_cutoffs(period) unless configured
  // This node's setting of how long estimates are kept (retention.h). Empty: for ever.
  std::optional<Duration> retention;
  // If `retention` may be from an outdated file, it shortens the recorded one only if this equals
  // RetentionSettings.confirmation. Empty: no file can be outdated.
  std::optional<std::string> retention_confirmation;
  // The `retention` that the site was created with. The outer optional is empty for a site of 0.1.0 or 0.2.0.
  std::optional<std::optional<Duration>> initial_retention;
  // This node's values of the AggregateSettings (aggregates/settings.h). An empty retention means for ever.
  Duration aggregate_interval = std::chrono::minutes(10);
  std::optional<Duration> aggregate_retention;
  // Like `retention_confirmation` and `initial_retention`. A site of 0.4.0 or earlier has no initial values.
  std::optional<std::string> aggregate_confirmation;
  std::optional<Duration> initial_aggregate_interval;
  std::optional<std::optional<Duration>> initial_aggregate_retention;
  // Calibration samples one snapshot in this many, and runs a round whenever it has this many samples.
  int periods_per_calibration_sample = 10;
  int samples_per_calibration_round = 6;
  // From this many branches that leave a range, its factor and its correction take one path per twin
  // (area/child_link.h). Such a factor has about 25 kB.
  int large_range_boundary_count = 16;
  // The number of machines that may fail together.
  std::size_t tolerated_failures = kDefaultToleratedFailures;
  // The longest round trip between two nodes that the timeouts allow for.
  Duration round_trip{0};

  [[nodiscard]] Quorums get_quorums() const { return derive_quorums(tolerated_failures); }
  [[nodiscard]] StorePool get_store_pool() const { return {get_nodes(NodeRole::kStore), get_quorums().copy_count}; }
  // In the order of `nodes`.
  [[nodiscard]] std::vector<NodeDescription> get_nodes(NodeRole role) const;
  [[nodiscard]] std::vector<std::string> get_node_names(NodeRole role) const;
  // Returns the first snapshot ID at or after `time_ms`.
  [[nodiscard]] SnapshotId round_up_to_snapshot(std::int64_t time_ms) const;
  // Returns the last snapshot ID at or before `time_ms`.
  [[nodiscard]] SnapshotId round_down_to_snapshot(std::int64_t time_ms) const {
    return round_up_to_snapshot(time_ms + 1) - period.count();
  }
  // How long before its snapshot's time a frame is accepted.
  [[nodiscard]] Duration get_frame_lead_limit() const;
  // The most snapshots that can be between that limit and their commit cutoff at once.
  [[nodiscard]] std::size_t get_snapshot_window() const;
};

}  // namespace gridse::protocol
