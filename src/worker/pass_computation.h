#pragma once

// The compute tasks of one pass. The feeders of a group run in parallel while cores are idle.

#include "common/digest.h"
#include "worker/cost_meter.h"
#include "worker/lazy_estimator.h"
#include "worker/stall_detector.h"

namespace gridse::protocol {

// Immutable once its upward pass has ended.
struct ComputedPass {
  FeederInputs inputs;
  // Ascending.
  std::vector<Id> stale_zone_ids;
  EstimatorPointer estimator;
  std::vector<std::shared_ptr<const estimation::FeederPass>> feeders;
  std::shared_ptr<const estimation::GroupPass> group;
};

struct UpwardResult {
  // Null if the pass was cancelled.
  std::shared_ptr<const ComputedPass> pass;
  Blob inputs;
  FactorReport report;
};

// What the tasks of a pass share with the main thread.
struct PassControl {
  PassControl(const WorkerOptions& options, std::stop_token stop_token)
      : options(options), stop_token(std::move(stop_token)) {}

  const WorkerOptions& options;
  std::stop_token stop_token;
  // Of the upward pass. It stays 0 if that reuses the pass of a feeder.
  CpuTimer timer{options};
  // Set before a task throws, if the cause lies in one feeder.
  std::atomic<std::optional<Index>> failed_feeder_index;
};

// Takes the pass of each feeder from `previous`, which may be null, if that had the same inputs for it.
// `current_zones` has one entry per feeder.
UpwardResult run_upward_pass(LazyEstimator& estimator, FeederInputs inputs, std::vector<Id> stale_zone_ids,
                             const ComputedPass* previous, const std::vector<std::string>& stores,
                             std::span<const std::shared_ptr<StallDetector::CurrentZone>> current_zones,
                             PassControl& control);

// Returns the shard and its report. `inputs` is the reference of UpwardResult::inputs.
std::pair<Blob, ShardReport> run_downward_pass(const ComputedPass& pass, const BlobReference& inputs,
                                               const Digest& solve_digest, const std::string& correction,
                                               PassControl& control);

}  // namespace gridse::protocol
