#pragma once

// Collects the slices of one feeder plan for one snapshot, and decides when to run a pass: as soon as every stream has
// delivered, or when a coordinator requests the factor. A slice that arrives later starts another pass.

#include <list>

#include "protocol/blob_cache.h"
#include "protocol/worker/pass_execution.h"

namespace gridse::protocol {

using EstimatorCache = BlobCache<estimation::FeederEstimator>;

class FeederTask {
 public:
  FeederTask(WorkerContext& context, EstimatorCache& estimators, ZoneProgress& progress, SnapshotId snapshot_id,
             FeederLayout feeder)
      : context_(context),
        estimators_(estimators),
        progress_(progress),
        snapshot_id_(snapshot_id),
        feeder_(std::move(feeder)) {}

  // Of different frames of one stream, the one with the smallest digest stands, so that all workers converge on it.
  void add_slice(const Slice& slice);
  [[nodiscard]] bool has_slice(Index stream) const { return slices_.contains(stream); }
  // Stops waiting for slices and starts the zone timeout. Repeats the newest factor, if there is one.
  void request_factor();
  void add_correction(const Digest& solve_digest, const CorrectionBatch::Entry& correction);
  // Idempotent. The worker calls it after adding a slice or loading a plan.
  void advance_task();

 private:
  void start_pass_if_due();

  WorkerContext& context_;
  EstimatorCache& estimators_;
  ZoneProgress& progress_;
  SnapshotId snapshot_id_;
  FeederLayout feeder_;

  std::map<Index, Slice> slices_;
  bool have_inputs_changed_ = true;
  bool is_factor_requested_ = false;
  std::list<PassExecution> passes_;
  // By solve digest. The slower twin receives a correction before it has finished the pass that the correction names.
  std::map<Digest, CorrectionBatch::Entry> pending_corrections_;
};

}  // namespace gridse::protocol
