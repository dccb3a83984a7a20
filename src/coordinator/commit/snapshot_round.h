#pragma once

// One coordinator's work on one undecided snapshot. It decides when to stop waiting and which attempt to publish.
//
// A factor or an attempt is complete if it has no Gaps, so a silent stream delays nothing. A replica that lacks inputs
// must not win against one that has them:
//
// - A complete factor is used at once. An incomplete one is used at the factor cutoff, or earlier if frames have ended
//   after the input cutoff, a majority of the frame registries has answered, and it has every announced frame.
// - An attempt is published at once if it is complete. So is one than which nothing better is known, if the peers have
//   announced theirs or it lacks only frames that the registries lack too. Any other waits for a PeerTimeout, which
//   ends later for a worse attempt.

#include <list>

#include "cluster/load_shedding.h"
#include "coordinator/commit/attempt.h"
#include "coordinator/commit/peer_timeout.h"
#include "coordinator/topology/tolerance_updater.h"

namespace gridse::protocol {

class SnapshotRound {
 public:
  SnapshotRound(CoordinatorContext& context, SnapshotId snapshot_id) : context_(context), snapshot_id_(snapshot_id) {}

  void add_frame(const std::string& gateway, const FrameNotice& notice);
  void add_registry_reply(const std::string& registry, const FrameNotice& reply);
  void add_factor(const std::string& worker, const FactorReport& report);
  void add_subtree_factors(const std::string& worker, const SubtreeFactorBatch& batch);
  void add_missing_passes(const MissingPasses& notice);
  void add_shard(const ShardReport& report);
  void add_peer_attempt(const std::string& peer, const AttemptNotice& notice);
  void add_heartbeat(const Heartbeat& heartbeat);
  // Adds the interval since the last activity to the busy duration, unless it exceeds `interval_limit`.
  void record_activity(Duration interval_limit = Duration::max());

  void advance_round();
  // Only for the oldest undecided snapshot, directly after advance_round().
  std::optional<Publication> prepare_publication(PeerTimeout& peer_timeout);
  // Reports that of the newest attempt with all its shards, if there is one.
  void report_evidence(ToleranceUpdater& updater) const;

  [[nodiscard]] bool has_attempts() const { return !attempts_.empty(); }
  [[nodiscard]] SnapshotLoad measure_load() const;
  [[nodiscard]] SkipReason describe_failure() const;

 private:
  using FeederPredicate = std::function<bool(const FeederLayout&)>;

  // Returns false for an outdated model. A newer model discards all frames, factors and attempts.
  bool admit_model(TopologyVersion model_version);
  void adopt_topology(LoadedTopology topology);
  void record_progress();
  void update_expectations();
  [[nodiscard]] bool is_admitted(const FeederLayout& feeder) const {
    return !admitted_ranges_.at(feeder.area()).is_shed(feeder.index_in_area());
  }
  void send_due_requests();
  void query_registries();
  [[nodiscard]] std::set<Index> find_areas_with_absent_frames() const;
  [[nodiscard]] bool has_registry_quorum() const { return has_passed_input_cutoff_ && unconfirmed_areas_.empty(); }
  [[nodiscard]] bool needs_factor_request(const FeederLayout& feeder) const;
  void request_factors(const FeederPredicate& is_selected);
  [[nodiscard]] bool is_settled(const FeederLayout& feeder) const;
  bool are_all_feeders_settled();
  bool exclude_overdue_factors();
  bool exclude_unwritable_factors();
  void start_attempt();
  [[nodiscard]] SkipReason describe_last_stage() const;
  [[nodiscard]] Gaps count_gaps(const Attempt& attempt) const;
  [[nodiscard]] double compute_gap_share(const Gaps& gaps) const;
  [[nodiscard]] bool lacks_known_frame(const Attempt& attempt) const;
  // From the snapshot's time.
  Duration get_publication_delay(const Attempt& attempt);
  [[nodiscard]] std::int64_t get_factor_cutoff_time_ms() const;
  [[nodiscard]] Duration get_resend_interval() const { return context_.cluster.cutoffs.get_resend_interval(); }

  CoordinatorContext& context_;
  SnapshotId snapshot_id_;
  // The model of `slots_` and of every attempt.
  TopologyVersion model_version_ = 0;
  FactorSlots slots_;
  std::set<std::string> answering_registries_;

  // Has no layout while the snapshot's version is unknown. Every attempt belongs to this version.
  LoadedTopology topology_;
  std::list<Attempt> attempts_;
  // Of the attempt that each peer announced last, by topology version and peer.
  std::map<TopologyVersion, std::map<std::string, Gaps>> peer_gaps_;
  // Of each peer's newest notice.
  std::map<std::string, std::int64_t> peer_notice_times_ms_;

  // Empty until the next three members are valid for `topology_`.
  std::optional<LoadShedding> shedding_;
  std::vector<AdmittedFeeders> admitted_ranges_;  // by area
  std::vector<const FeederLayout*> admitted_feeders_;
  StreamSet silent_streams_;
  // The index into `admitted_feeders_` at which the last search for an unsettled feeder stopped.
  std::size_t unsettled_index_ = 0;
  bool has_passed_input_cutoff_ = false;
  // Those that lacked a frame at the input cutoff, until a majority of their registries has answered.
  std::set<Index> unconfirmed_areas_;
  bool have_frames_ended_ = false;

  // Cluster times.
  std::int64_t adoption_time_ms_ = 0;
  std::int64_t resend_time_ms_ = 0;
  std::int64_t last_frame_time_ms_ = 0;
  std::int64_t activity_time_ms_ = context_.get_time_ms();
  Duration busy_duration_{0};
  // Its value at the start of the first attempt.
  Duration upward_duration_{0};
  // From the snapshot's time to the last frame before the first attempt.
  Duration frame_time_{0};
};

}  // namespace gridse::protocol
