#pragma once

// The coordinator role: solves the borders between feeders, decides the outcome of every snapshot, appends topology
// versions and places feeders on workers. All coordinators do all of this at once; etcd's compare-and-swap picks one
// result. It keeps nothing on disk.

#include <memory>
#include <optional>
#include <string>

#include "grid/planning/planner.h"
#include "protocol/cluster.h"

namespace gridse::protocol {

struct CoordinatorOptions {
  std::string node_name;
  // The contents of the network file. It becomes the initial topology version if the cluster has none, and is
  // ignored otherwise. If the cluster was created with another period, a callback throws InputError.
  std::optional<std::string> network_json;
  // The number of log records per archive. etcd holds between one and two times as many per log.
  std::size_t archive_record_count = 256;
  // Must be equal on all coordinators.
  grid::PlannerOptions planner_options;
};

std::unique_ptr<Role> make_coordinator(Environment& environment, const ClusterDescription& cluster,
                                       CoordinatorOptions options);

}  // namespace gridse::protocol
