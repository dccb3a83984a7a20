#pragma once

// Collects the state of the cluster as one gateway sees it. It works without etcd, since it is needed most in an
// outage.

#include <set>

#include "cluster/schema/node_report.pb.h"
#include "reader/log_follower.h"
#include "records/accepted_loss.h"
#include "records/aggregates.pb.h"

namespace gridse::protocol {

enum class ProbeScope : std::uint8_t {
  // Takes the nodes' state from their last reports to the coordinators, and leaves ClusterStatus::stores empty.
  kCoordinators,
  // Also asks every node, which needs a connection to each.
  kAllNodes,
};

struct ClusterStatus {
  // Returns the smallest number of reachable workers on different machines that any feeder has, if the placement is
  // known.
  [[nodiscard]] std::optional<std::size_t> count_workers_per_feeder(const ClusterDescription& cluster) const;

  // By node name.
  std::map<std::string, NodeReport> reports;
  // The nodes that answered a ping or, with ProbeScope::kCoordinators, have a report.
  std::set<std::string> reachable_nodes;
  // By coordinator that has answered: the nodes whose reports it has.
  std::map<std::string, std::set<std::string>> reporting_nodes;
  std::map<std::string, StoreStatus> stores;
  // Empty if no quorum of etcd answered.
  std::optional<LogHeads> heads;
  // Empty if etcd did not answer, or holds none yet.
  std::optional<Placement> placement;
  // Empty if etcd did not answer.
  std::optional<RetentionSettings> retention;
  // Empty also before a gateway has recorded them.
  std::optional<AggregateSettings> aggregate_settings;
  // The estimates and aggregates whose loss an operator has accepted.
  std::vector<SnapshotRange> accepted_losses;
};

class StatusProbe {
 public:
  StatusProbe(Environment& environment, BlobClient& blobs, LogFollower& log)
      : environment_(environment), blobs_(blobs), log_(log) {}

  // Takes about one second at most, and never fails. Concurrent calls share one probe.
  Future<ClusterStatus> probe_cluster(const ClusterDescription& cluster, ProbeScope scope = ProbeScope::kAllNodes);
  void handle_message(const std::string& sender, const Envelope& message);

 private:
  struct Probe {
    std::uint64_t nonce = 0;
    std::size_t node_count = 0;
    std::set<std::string> pending_coordinators;
    ClusterStatus status;
    Future<std::monostate> pings_done;
    Future<std::monostate> reports_done;
    Future<ClusterStatus> result;
  };

  // Each fills its part of probe.status.
  Future<std::monostate> ping_nodes(Probe& probe, const ClusterDescription& cluster);
  Future<std::monostate> query_stores(Probe& probe, const ClusterDescription& cluster);
  Future<std::monostate> request_reports(Probe& probe, const ClusterDescription& cluster);
  Future<std::monostate> read_heads(Probe& probe);
  Future<std::monostate> read_settings(Probe& probe);
  void finish_probe(ProbeScope scope);

  Environment& environment_;
  BlobClient& blobs_;
  LogFollower& log_;
  std::map<ProbeScope, Probe> probes_;
};

}  // namespace gridse::protocol
