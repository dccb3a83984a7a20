#pragma once

// Holds the rounds of the undecided snapshots and appends their outcomes, in order and without gaps. A snapshot is
// published no earlier than its time, and skipped once its cutoff has passed, both by the cluster time.

#include <map>

#include "coordinator/commit/snapshot_round.h"
#include "coordinator/topology/model_upgrader.h"
#include "coordinator/topology/topology_writer.h"

namespace gridse::protocol {

class Committer {
 public:
  Committer(CoordinatorContext& context, TopologyWriter& topology_writer, const ModelUpgrader& model_upgrader)
      : context_(context),
        topology_writer_(topology_writer),
        model_upgrader_(model_upgrader),
        tolerance_updater_(context, topology_writer) {}

  // Records the messages of the rounds and the peers' notices, and ignores other messages.
  void record_message(const std::string& sender, const Envelope& message);
  void record_heartbeat(const Heartbeat& heartbeat);
  // Called once per heartbeat interval. A late call shows that this coordinator itself has been busy.
  void start_interval();
  // The topology log must have its initial version.
  void advance_committer();
  // Snapshots up to this one are decided or past their commit cutoff.
  [[nodiscard]] SnapshotId get_expired_snapshot_id() const;

 private:
  struct RoundLoad {
    SnapshotLoad root;
    AreaLoads areas;
  };

  // Returns nullptr for an expired snapshot.
  SnapshotRound* find_or_add_round(SnapshotId snapshot_id);
  [[nodiscard]] std::int64_t get_expiry_time_ms(SnapshotId snapshot_id) const;
  [[nodiscard]] SkipReason describe_skip(SnapshotId snapshot_id, SnapshotRound& round) const;
  void add_pending_skip(SnapshotId snapshot_id, const SkipReason& reason);
  void add_load_feedback(CommitRecord& record);
  std::optional<CommitRecord> prepare_record();
  std::optional<Publication> prepare_publication(SnapshotId snapshot_id);
  std::optional<CommitRecord> prepare_skip(SnapshotId snapshot_id);
  std::optional<CommitRecord> prepare_early_skip(SnapshotId snapshot_id);

  CoordinatorContext& context_;
  const TopologyWriter& topology_writer_;
  const ModelUpgrader& model_upgrader_;
  ToleranceUpdater tolerance_updater_;
  std::map<SnapshotId, SnapshotRound> rounds_;
  // The rounds that passed their commit cutoff, as disjoint ranges with a reason, by their last snapshot ID.
  std::map<SnapshotId, CommitRecord> pending_skips_;
  // Of the last round that passed its commit cutoff.
  RoundLoad expired_round_load_;
  PeerTimeout peer_timeout_{context_};
  // The last snapshot whose publication this coordinator has tried to append.
  SnapshotId appended_publication_id_ = 0;
  // The cluster time from which the gateways may be asked again for their frame notices.
  std::int64_t frame_query_time_ms_ = 0;
  Duration interval_start_time_{0};  // monotonic
  bool is_append_in_flight_ = false;
};

}  // namespace gridse::protocol
