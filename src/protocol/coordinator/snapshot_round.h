#pragma once

// One coordinator's work on one undecided snapshot. It decides when to stop waiting and which attempt to publish.
//
// A replica that lacks inputs must not win against one that has them:
//
// - A complete factor is used at once. An incomplete one is used when all workers of the feeder have reported the same
//   pass and it has every frame that a gateway announced, or else at the feeder cutoff.
// - An attempt is published at once if it is complete, or at least as complete as the last one of each twin that has
//   announced one. Any other waits for a fixed time, which is later for a worse attempt and latest with a stale zone.

#include <list>

#include "protocol/coordinator/attempt.h"
#include "protocol/load_shedding.h"

namespace gridse::protocol {

class SnapshotRound {
 public:
  SnapshotRound(CoordinatorContext& context, SnapshotId snapshot_id) : context_(context), snapshot_id_(snapshot_id) {}

  void add_frame(const std::string& gateway, const FrameNotice& notice);
  void add_factor(const std::string& worker, const FactorReport& report);
  void add_shard(const ShardReport& report);
  void add_twin_attempt(const std::string& twin, const AttemptNotice& notice);
  void add_delivery_wait(const std::string& gateway, Duration wait) { delivery_waits_[gateway] = wait; }

  // Records that work on this snapshot is still going on.
  void record_progress() { busy_time_ = Duration(context_.get_time_ms() - snapshot_id_); }

  void advance_round();
  // Only for the oldest undecided snapshot, directly after advance_round().
  std::optional<Publication> prepare_publication();

  // Whether this coordinator or its twin has started an attempt.
  [[nodiscard]] bool has_attempts() const { return has_attempts_; }
  // Reports no progress if only feeders without sensors were admitted, which ends load shedding.
  [[nodiscard]] ProgressTimes get_progress_times() const;
  [[nodiscard]] SkipReason describe_failure() const;

 private:
  // Returns false for an outdated model. A newer model discards all frames, factors and attempts.
  bool admit_model(TopologyVersion model_version);
  void adopt_topology(Topology topology);
  void postpone_cutoff(Duration cutoff);
  void start_feeders_without_sensors();
  [[nodiscard]] bool is_shed(int feeder_index) const;
  [[nodiscard]] bool needs_factor_request(const FeederLayout& feeder) const;
  void request_factors();
  void request_omitted_factors();
  // `messages` are by worker.
  void send_factor_requests(std::map<std::string, Envelope> messages);
  [[nodiscard]] bool is_settled(const FeederLayout& feeder) const;
  bool are_all_feeders_settled();
  bool exclude_overdue_factors();
  void start_attempt();
  // From the snapshot's time.
  Duration get_publication_delay(const Attempt& attempt);
  [[nodiscard]] std::int64_t get_cutoff_time(Duration cutoff) const {
    return snapshot_id_ + (cutoff + cutoff_delay_).count();
  }

  CoordinatorContext& context_;
  SnapshotId snapshot_id_;
  // The model of `slots_` and of every attempt.
  TopologyVersion model_version_ = 0;
  FactorSlots slots_;

  // Has no layout while the snapshot's version is unknown. Every attempt belongs to this version.
  Topology topology_;
  std::vector<AdmittedFeeders> admitted_feeders_;  // by area
  std::list<Attempt> attempts_;
  // Added to the cutoffs up to `shards`. It grows while inputs keep arriving: a complete estimate that is late but
  // within the deadline is better than an incomplete one (journal/cutoffs.md).
  Duration cutoff_delay_{0};
  // From the snapshot's time to the last progress.
  Duration busy_time_{0};
  // From the snapshot's time to the last frame before the first attempt.
  Duration frame_time_{0};
  DeliveryWaits delivery_waits_;
  std::int64_t next_request_time_ms_ = 0;
  // The feeder at which the last search for an unsettled one stopped.
  int unsettled_index_ = 0;
  bool has_attempts_ = false;
  bool admits_no_sensor_ = false;
  // Whether the newest attempt started without a frame that a gateway had announced.
  bool lacks_announced_frame_ = false;
  // Of the attempt that each twin announced last, by topology version and twin.
  std::map<TopologyVersion, std::map<std::string, std::size_t>> twin_missing_counts_;
};

}  // namespace gridse::protocol
