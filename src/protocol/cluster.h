#pragma once

// The static description of a cluster. It is identical on every node; addresses and credentials are not part of it.

#include <cstdint>
#include <string>
#include <vector>

#include "protocol/environment.h"

namespace gridse::protocol {

// The measurement time in Unix milliseconds, a multiple of the period.
using SnapshotId = std::int64_t;
using TopologyVersion = std::int64_t;

// The version of the network file as loaded. Each change adds 1.
inline constexpr TopologyVersion kInitialTopologyVersion = 1;

enum class NodeRole : std::uint8_t { kGateway, kWorker, kCoordinator, kStore, kConsensus };

struct NodeDescription {
  std::string name;
  NodeRole role = NodeRole::kWorker;
  // The failure domain. Twins and copies share a machine only if their role has too few machines.
  std::string machine;
};

// Offsets from a snapshot's time at which each stage stops waiting for missing inputs.
struct Cutoffs {
  Duration frames{400};
  Duration zones{550};
  Duration feeders{700};
  Duration shards{850};
  // A snapshot for which no frame has arrived is skipped.
  Duration skip{1400};
  // Any undecided snapshot is skipped.
  Duration commit{1400};
};

inline constexpr Duration kDefaultPeriod{2000};

// Scales the defaults to `period`. The interval from `shards` to `commit` never shrinks, because fsync and an etcd
// election take no less time at a short period.
Cutoffs scale_cutoffs(Duration period);

struct ClusterDescription {
  std::vector<NodeDescription> nodes;
  Duration period = kDefaultPeriod;
  Cutoffs cutoffs;  // set to scale_cutoffs(period) unless configured

  // In the order of `nodes`.
  [[nodiscard]] std::vector<NodeDescription> get_nodes(NodeRole role) const;
  [[nodiscard]] std::vector<std::string> get_node_names(NodeRole role) const;
  // Returns the first snapshot ID at or after `time_ms`.
  [[nodiscard]] SnapshotId round_up_to_snapshot(std::int64_t time_ms) const;
};

}  // namespace gridse::protocol
