#pragma once

// Collects the state of the cluster as one gateway sees it. It works without etcd, since it is needed most in an
// outage.

#include <set>

#include "protocol/reader/log_follower.h"

namespace gridse::protocol {

struct ClusterStatus {
  // The nodes that answered a ping.
  std::set<std::string> reachable_nodes;
  std::map<std::string, StoreStatus> stores;
  // Empty if no quorum of etcd answered.
  std::optional<LogHeads> heads;
  // Empty if etcd did not answer, or holds none yet.
  std::optional<Placement> placement;
};

class StatusProbe {
 public:
  StatusProbe(Environment& environment, BlobClient& blobs, LogFollower& log)
      : environment_(environment), blobs_(blobs), log_(log) {}

  // Takes about one second at most, and never fails. Concurrent calls share one probe.
  Future<ClusterStatus> probe_cluster(const ClusterDescription& cluster);
  void handle_message(const std::string& sender, const Envelope& message);

 private:
  struct Probe {
    std::uint64_t nonce = 0;
    std::size_t node_count = 0;
    ClusterStatus status;
    Future<std::monostate> pings_done;
    Future<ClusterStatus> result;
  };

  // Each fills its part of probe_->status.
  Future<std::monostate> ping_nodes(const ClusterDescription& cluster);
  Future<std::monostate> query_stores(const ClusterDescription& cluster);
  Future<std::monostate> read_heads();
  Future<std::monostate> read_placement();

  Environment& environment_;
  BlobClient& blobs_;
  LogFollower& log_;
  std::optional<Probe> probe_;
};

}  // namespace gridse::protocol
