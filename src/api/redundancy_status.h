#pragma once

// What is at risk in the cluster's present state, for the status and the metrics.

#include "cluster/placement/failure_domains.h"
#include "reader/status_probe.h"
#include "wire/report.h"

namespace gridse::api {

struct Redundancy {
  // The stores of a new estimate that can take the write; 0 if they are no write quorum.
  std::size_t new_copy_count = 0;
  // Too few nodes of these roles are available to publish.
  std::vector<protocol::NodeRole> stopped_roles;
  // For each site and machine. `loses_data` also covers the copies that a repair has yet to make.
  std::vector<protocol::DomainLoss> losses;
};

Redundancy assess_redundancy(const protocol::ClusterDescription& cluster, const protocol::ClusterStatus& status);
// Returns the member `redundancy` of the status.
Json describe_redundancy(const protocol::ClusterDescription& cluster, const protocol::ClusterStatus& status);

// Returns the reachable stores of which `store` may lack blobs.
std::vector<std::string> list_reachable_sources(const protocol::StoreStatus& store,
                                                const protocol::ClusterStatus& status);
// Whether `store` has checked its copies, and has those of every reachable store.
bool is_synchronized(const protocol::StoreStatus& store, const protocol::ClusterStatus& status);

struct UnreadableRange {
  protocol::SnapshotId first_snapshot_id = 0;
  protocol::SnapshotId last_snapshot_id = 0;
  // By an operator, which makes it a warning.
  bool is_accepted = false;
};

// Merges the coordinators' reports. Ascending and disjoint.
std::vector<UnreadableRange> list_unreadable_estimates(const protocol::ClusterStatus& status);
std::string describe_unreadable_estimates(const UnreadableRange& range);
// The same for the gateways' reports of aggregates, by the start times of their intervals.
std::vector<UnreadableRange> list_unreadable_aggregates(const protocol::ClusterStatus& status);
std::string describe_unreadable_aggregates(const UnreadableRange& range);
// The aggregates omit an accepted loss also when nothing is unreadable any more, as after its estimates have expired.
std::vector<std::string> list_past_loss_warnings(const protocol::ClusterStatus& status);

}  // namespace gridse::api
