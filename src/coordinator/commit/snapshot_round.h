#pragma once

// One coordinator's work on one undecided snapshot. It stores the manifest of each finished attempt of the root, and
// decides which one to publish.
//
// An attempt is complete if it has no Gaps. A coordinator that lacks inputs must not win against one that has them. So
// an attempt is published at once if it is complete. So is one than which nothing better is known, if all twins have
// made their offers or it lacks only frames that the registries lack too. Any other waits for a PeerTimeout, which ends
// later for a worse attempt.

#include "area/round_set.h"
#include "coordinator/commit/area_loads.h"
#include "coordinator/commit/peer_timeout.h"
#include "coordinator/topology/tolerance_updater.h"

namespace gridse::protocol {

class SnapshotRound {
 public:
  SnapshotRound(CoordinatorContext& context, SnapshotId snapshot_id) : context_(context), snapshot_id_(snapshot_id) {}

  RoundSet& get_rounds() { return rounds_; }
  AreaLoads& get_area_loads() { return area_loads_; }
  void add_peer_attempt(const std::string& peer, const AttemptNotice& notice);
  // This coordinator or a worker has been busy since the last activity.
  void record_activity();
  // One worker has been busy for half of the commit cutoff, and still is.
  void record_busy_worker();

  void advance_round();
  // Only for the oldest undecided snapshot, directly after advance_round().
  std::optional<Publication> prepare_publication(PeerTimeout& peer_timeout);
  // Reports that of the newest attempt with all its shards, if there is one.
  void report_evidence(ToleranceUpdater& updater);

  [[nodiscard]] bool has_attempts() { return !list_attempts().empty(); }
  [[nodiscard]] SnapshotLoad measure_load();
  [[nodiscard]] SkipReason describe_failure();

 private:
  struct Proposal {
    // Empty until the manifest is durable.
    std::optional<Publication> publication;
    // From the start of the attempt until then, without the wait for earlier snapshots. Empty if the attempt
    // was speculative, and may fit between the cutoffs.
    std::optional<Duration> duration;
  };

  struct ManifestWrite {
    bool is_durable = false;
    Callback on_durable;
  };

  std::vector<Attempt*> list_attempts();
  void announce_attempt(RangeRound& root);
  // Completes the root's manifest, and appends it to the blobs of `draft`.
  void add_manifest_blob(const LoadedTopology& topology, Draft& draft) const;
  // Repeats no write of the same manifest to the same stores. `on_durable` may be empty.
  void write_manifest(std::vector<Blob> blobs, Callback on_durable);
  // After the cutoff, a confirmed attempt then needs no disk but etcd's.
  void store_speculative_manifest(const LoadedTopology& topology, const Attempt& attempt);
  void store_manifest(const LoadedTopology& topology, const Attempt& attempt, Draft draft);
  // From the snapshot's time.
  Duration get_publication_delay(const OfferStatus& status);
  [[nodiscard]] SkipReason describe_last_stage();

  CoordinatorContext& context_;
  SnapshotId snapshot_id_;
  RoundSet rounds_{context_, snapshot_id_};
  // Of the root's attempts, or 0.
  TopologyVersion topology_version_ = 0;
  // By the digest of the attempt's offer.
  std::map<Digest, Proposal> proposals_;
  // By the encoded reference of the root's manifest.
  std::map<std::string, ManifestWrite> manifest_writes_;
  // The offer of the speculative attempt whose manifest has been stored.
  Digest speculative_digest_;
  CancellationScope proposal_scope_{context_.environment};
  Digest announced_digest_;
  // The busy duration at the start of the first attempt.
  Duration upward_duration_{0};
  AreaLoads area_loads_;
  // Of the attempt that each peer announced last, by topology version and peer.
  std::map<TopologyVersion, std::map<std::string, Gaps>> peer_gaps_;
  // Of each peer's newest notice.
  std::map<std::string, std::int64_t> peer_notice_times_ms_;
};

}  // namespace gridse::protocol
