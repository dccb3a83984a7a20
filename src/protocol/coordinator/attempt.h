#pragma once

// One solve of one snapshot from a fixed selection of factors: it computes the corrections, collects the shards that
// name its solve digest, compares their border values and stores the manifest.

#include "protocol/border_check.h"
#include "protocol/coordinator/correction_hedge.h"
#include "protocol/coordinator/factor_slots.h"

namespace gridse::protocol {

struct SkipReason {
  SkipCause cause;
  std::string text;
};

class Attempt {
 public:
  // A feeder that lacks a zone or the slice of any stream, or has no factor.
  struct PartialFeeder {
    const FeederLayout* feeder = nullptr;
    const Factor* factor = nullptr;
  };

  // Starts the solve. `on_solved` runs when the corrections have been sent.
  Attempt(CoordinatorContext& context, SnapshotId snapshot_id, Topology topology, FactorSelection selection,
          Callback on_solved);

  // Sends the corrections of the feeders without a shard to both twins.
  void send_corrections();
  // Returns whether the attempt lacked this shard.
  bool add_shard(const ShardReport& report);

  // Returns the factors whose shard is missing at `cutoff_ms` and one resend interval after the solve. If `slots`
  // has no substitute for one, that interval counts from the last shard and from the hedge of its correction. Returns
  // them once, and nothing on every other call.
  FactorSelection take_overdue_factors(const FactorSlots& slots, std::int64_t cutoff_ms);

  // Returns std::nullopt until all shards and the manifest are durable. The first call after the last shard stores the
  // manifest, so the snapshot must be the oldest undecided one.
  std::optional<Publication> prepare_publication(const FactorSlots& slots);

  [[nodiscard]] bool has_shard(Id feeder_id) const { return shards_.contains(feeder_id); }
  [[nodiscard]] bool is_shard_overdue(Id feeder_id) const {
    return hedge_times_ms_.contains(feeder_id) && !has_shard(feeder_id);
  }
  [[nodiscard]] const std::vector<PartialFeeder>& get_partial_feeders() const { return partial_feeders_; }
  [[nodiscard]] bool has_all_shards() const { return shards_.size() == factors_.size(); }
  // Whether each missing shard has a worker that holds its pass and has sent a message within the resend interval.
  [[nodiscard]] bool is_in_progress() const;
  [[nodiscard]] estimation::Evidence sum_evidence() const;
  [[nodiscard]] bool is_solved() const { return !solution_.digest.empty(); }
  // Whether the manifest is durable.
  [[nodiscard]] bool is_finished() const { return publication_.has_value(); }
  // Until it was finished, or until now. Excludes the wait for earlier snapshots.
  [[nodiscard]] Duration get_duration() const;
  [[nodiscard]] SkipReason describe_failure() const;

 private:
  struct Solution {
    Digest digest;
    // By feeder ID.
    std::map<Id, std::string> corrections;
  };

  static Solution solve_borders(SnapshotId snapshot_id, TopologyVersion version, const FactorSelection& factors,
                                const std::stop_token& stop_token);
  [[nodiscard]] std::vector<std::string> list_workers(Id feeder_id) const;
  void start_downward_pass();
  void send_corrections_to_twins(const std::vector<Id>& feeder_ids);
  void add_correction(Id feeder_id, Envelope& message) const;
  // `messages` is keyed by worker.
  void send_batches(std::map<std::string, Envelope> messages) const;
  [[nodiscard]] Manifest build_manifest(const FactorSlots& slots) const;
  [[nodiscard]] std::vector<AreaManifest> build_area_manifests() const;
  void store_manifest(Manifest manifest, std::vector<AreaManifest> areas);
  // `manifests` are those of the areas, followed by the Manifest.
  void send_proposals(const Publication& publication, std::span<const Blob> manifests) const;
  [[nodiscard]] std::int64_t get_elapsed_ms() const { return context_.get_time_ms() - snapshot_id_; }

  CoordinatorContext& context_;
  SnapshotId snapshot_id_;
  Topology topology_;
  CancellationScope scope_;

  FactorSelection factors_;
  std::vector<PartialFeeder> partial_feeders_;
  // By feeder ID.
  std::map<Id, ShardReport> shards_;
  Solution solution_;
  bool has_timed_out_ = false;
  // Null until the solve has ended.
  std::unique_ptr<CorrectionHedge> hedge_;
  // From the snapshot's time until the correction was first sent to both twins, by feeder ID.
  std::map<Id, std::int64_t> hedge_times_ms_;
  BorderCheck border_check_;
  bool is_manifest_started_ = false;
  // From the last shard to the start of the manifest.
  std::int64_t manifest_wait_ms_ = 0;
  PublicationStatistics statistics_;
  std::optional<Publication> publication_;
};

}  // namespace gridse::protocol
