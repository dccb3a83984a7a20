#pragma once

// One coordinator's work on one undecided snapshot. It decides when to stop waiting and which attempt to publish.
//
// A replica that lacks inputs must not win against one that has them:
//
// - A complete factor is used at once. An incomplete one is used when all workers of the feeder have reported the same
//   pass and it has every frame that a gateway announced, or else at the feeder cutoff.
// - A complete attempt is published at once. An incomplete one waits for the twin coordinator's AttemptNotice, or else
//   for the shard cutoff, and then gives every more complete attempt time to commit first.

#include <list>

#include "protocol/coordinator/attempt.h"

namespace gridse::protocol {

class SnapshotRound {
 public:
  SnapshotRound(CoordinatorContext& context, SnapshotId snapshot_id) : context_(context), snapshot_id_(snapshot_id) {}

  void add_frame(const std::string& gateway, const FrameIdentity& frame);
  void add_factor(const std::string& worker, const FactorReport& report);
  void add_shard(const ShardReport& report);
  void add_twin_attempt(const AttemptNotice& notice);

  void advance_round();
  // Only for the oldest undecided snapshot, directly after advance_round().
  std::optional<Publication> prepare_publication();

  // Whether this coordinator or its twin has started an attempt.
  [[nodiscard]] bool has_attempts() const { return !attempt_start_times_.empty(); }
  [[nodiscard]] std::string describe_failure() const;

 private:
  void adopt_topology(Topology topology);
  void postpone_cutoff(Duration cutoff);
  void start_feeders_without_sensors();
  void request_factors();
  [[nodiscard]] bool is_settled(const FeederLayout& feeder) const;
  bool are_all_feeders_settled();
  bool exclude_overdue_factors();
  void start_attempt();
  bool is_publishable(const Attempt& attempt);
  [[nodiscard]] std::int64_t get_cutoff_time(Duration cutoff) const {
    return snapshot_id_ + (cutoff + cutoff_delay_).count();
  }

  CoordinatorContext& context_;
  SnapshotId snapshot_id_;
  FactorSlots slots_;

  // Has no layout while the snapshot's version is unknown. Every attempt belongs to this version.
  Topology topology_;
  std::list<Attempt> attempts_;
  // Added to the cutoffs up to `shards`. It grows while inputs keep arriving: a complete estimate that is late but
  // within
  // the deadline is better than an incomplete one (journal/cutoffs.md).
  Duration cutoff_delay_{0};
  std::int64_t next_request_time_ms_ = 0;
  // The feeder at which the last search for an unsettled one stopped.
  int unsettled_index_ = 0;
  // The attempts of all coordinators, by topology version and missing count.
  std::map<std::pair<TopologyVersion, std::size_t>, std::int64_t> attempt_start_times_;
  TopologyVersion twin_topology_version_ = 0;
};

}  // namespace gridse::protocol
