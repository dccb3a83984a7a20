#pragma once

// One solve of one snapshot from a fixed selection of factors: it runs the root of the reduction tree, collects the
// shards that name its solve digest, compares their border values and stores the manifest.

#include "cluster/border_check.h"
#include "coordinator/commit/factor_slots.h"
#include "coordinator/coordinator_context.h"
#include "reduction/correction_sender.h"
#include "reduction/factor_collector.h"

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

  using SolveHandler = std::function<void(Duration descent_duration)>;

  // Starts the solve. `on_solved` runs when the corrections have been sent, with the time that they may take to reach
  // the leaves.
  Attempt(CoordinatorContext& context, SnapshotId snapshot_id, LoadedTopology topology, FactorSelection selection,
          SolveHandler on_solved);

  void add_subtree_factors(const std::string& worker, const SubtreeFactorBatch& batch);
  void add_missing_passes(const MissingPasses& notice) {
    missing_pass_digests_.insert(notice.pass_digests().begin(), notice.pass_digests().end());
  }
  // Sends the corrections of the feeders without a shard to both twins.
  void send_corrections();
  // Returns whether the attempt lacked this shard.
  bool add_shard(const ShardReport& report);

  // Returns the factors whose shard is missing at `cutoff_ms` and one resend interval after the solve. If `slots`
  // has no substitute for one, that interval counts from the last shard and from the hedge of its correction. Before
  // the solve, returns those that the reduction tree has reported as missing. Returns them once, and nothing on every
  // other call.
  FactorSelection take_overdue_factors(const FactorSlots& slots, std::int64_t cutoff_ms);

  // Returns std::nullopt until all shards and the manifest are durable. The first call after the last shard stores the
  // manifest, so the snapshot must be the oldest undecided one.
  std::optional<Publication> prepare_publication(const FactorSlots& slots);

  // Whether the feeder's shard is missing after a hedge, or before the solve, whether its pass was reported as missing.
  [[nodiscard]] bool is_overdue(Id feeder_id) const;
  [[nodiscard]] const std::vector<PartialFeeder>& get_partial_feeders() const { return partial_feeders_; }
  [[nodiscard]] bool lacks_shard(Id feeder_id) const {
    return factors_.contains(feeder_id) && !shards_.contains(feeder_id);
  }
  [[nodiscard]] bool has_all_shards() const { return shards_.size() == factors_.size(); }
  // Keepalives reach the coordinator only after the solve, and not through inner nodes. Otherwise silence means
  // nothing.
  [[nodiscard]] bool may_finish() const { return !is_solved() || has_inner_nodes() || is_in_progress(); }
  [[nodiscard]] estimation::Evidence sum_evidence() const;
  [[nodiscard]] bool is_solved() const { return corrections_ != nullptr; }
  // Whether the root's compute task is running.
  [[nodiscard]] bool is_solving() const { return !is_solved() && root_.is_complete(); }
  // Whether the manifest is durable.
  [[nodiscard]] bool is_finished() const { return publication_.has_value(); }
  // Until it was finished, or until now. Excludes the wait for earlier snapshots.
  [[nodiscard]] Duration get_duration() const;
  [[nodiscard]] SkipReason describe_failure() const;

 private:
  [[nodiscard]] ReductionNode plan_tree() const;
  // The placed workers, the primary first, and any others that hold the pass.
  [[nodiscard]] std::vector<std::string> list_workers(Id feeder_id) const;
  [[nodiscard]] std::vector<std::string> list_child_workers(std::size_t child) const;
  void start_solve();
  // Whether each missing shard has a worker that holds its pass and has sent a message within the resend interval.
  [[nodiscard]] bool is_in_progress() const;
  // Like is_overdue(), but also before a hedge.
  [[nodiscard]] bool is_awaiting(Id feeder_id) const;
  [[nodiscard]] bool has_inner_nodes() const { return !is_leaf(root_.get_node().children(0)); }
  // Inner nodes take no longer downward than they took upward.
  [[nodiscard]] Duration get_descent_duration() const {
    return Duration(has_inner_nodes() ? statistics_.solve_ms() - statistics_.factors_ms() : 0);
  }
  // From the snapshot's time until both twins can have the correction of a feeder without a shard.
  [[nodiscard]] std::optional<std::int64_t> find_hedge_time_ms(Id feeder_id) const;
  [[nodiscard]] Manifest build_manifest(const FactorSlots& slots) const;
  [[nodiscard]] std::vector<AreaManifest> build_area_manifests() const;
  void store_manifest(Manifest manifest, std::vector<AreaManifest> areas);
  // `manifests` are those of the areas, followed by the Manifest.
  void send_proposals(const Publication& publication, std::span<const Blob> manifests) const;
  [[nodiscard]] std::int64_t get_elapsed_ms() const { return context_.get_time_ms() - snapshot_id_; }

  CoordinatorContext& context_;
  SnapshotId snapshot_id_;
  LoadedTopology topology_;
  CancellationScope scope_;

  FactorSelection factors_;
  std::vector<PartialFeeder> partial_feeders_;
  // By feeder ID.
  std::map<Id, ShardReport> shards_;
  FactorCollector root_;
  SolveHandler on_solved_;
  std::set<Digest> missing_pass_digests_;
  Digest solve_digest_;
  std::optional<std::string> solve_refusal_;
  bool has_timed_out_ = false;
  // Null until the solve has ended.
  std::unique_ptr<CorrectionSender> corrections_;
  BorderCheck border_check_;
  bool is_manifest_started_ = false;
  // From the last shard to the start of the manifest.
  std::int64_t manifest_wait_ms_ = 0;
  PublicationStatistics statistics_;
  std::optional<Publication> publication_;
};

}  // namespace gridse::protocol
