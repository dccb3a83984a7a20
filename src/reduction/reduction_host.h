#pragma once

// A worker's part of the reduction trees. It answers each request for a subtree with that subtree's factor: a leaf's
// from the worker's own pass, and an inner node's by running it. A node is identified by its digest, so it runs once
// however many parents, coordinators and attempts request it.

#include "reduction/node_execution.h"

namespace gridse::protocol {

class ReductionHost {
 public:
  ReductionHost(Environment& environment, const ClusterDescription& cluster, DensityMonitor& density)
      : environment_(environment), cluster_(cluster), density_(density) {}

  // Ignores the message types that the tree does not use.
  void handle_message(const std::string& sender, const Envelope& message);
  // `report` includes the factor. Idempotent.
  void add_pass(const FactorReport& report);
  // Discards the work on all snapshots up to `expired_snapshot_id`, and refuses any more.
  void expire_snapshots(SnapshotId expired_snapshot_id);

 private:
  // All maps are keyed by ReductionNode.digest.
  struct SnapshotState {
    std::map<Digest, SubtreeFactor> factors;
    // Of the factors that do not exist yet.
    std::map<Digest, std::set<std::string>> requesters;
    std::map<Digest, NodeExecution> nodes;
  };

  // Returns nullptr for an expired snapshot.
  SnapshotState* find_or_add_snapshot(SnapshotId snapshot_id);
  void handle_request(const std::string& sender, const SubtreeRequest& request);
  void add_factor(SnapshotId snapshot_id, SubtreeFactor factor);
  void visit_nodes(SnapshotId snapshot_id, const std::function<void(const Digest&, NodeExecution&)>& visit);

  Environment& environment_;
  const ClusterDescription& cluster_;
  DensityMonitor& density_;
  MessageTimes last_message_times_;
  HedgeDelay hedge_delay_{cluster_, kHedgeDelay};
  SnapshotId expired_snapshot_id_ = 0;
  std::map<SnapshotId, SnapshotState> snapshots_;
};

}  // namespace gridse::protocol
