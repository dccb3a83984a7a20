#pragma once

// Runs a worker's calibration jobs one at a time. Each transfer and each step of the computation starts in the idle
// phase, and after a slow snapshot. A job that fails is not reported, so the coordinator gives it to the twin.

#include <deque>

#include "worker/calibration_job.h"
#include "worker/estimator_cache.h"
#include "worker/worker_context.h"

namespace gridse::protocol {

class CalibrationJobRunner {
 public:
  CalibrationJobRunner(WorkerContext& context, EstimatorCache& estimators, std::function<bool()> is_snapshot_in_flight)
      : context_(context), estimators_(estimators), is_snapshot_in_flight_(std::move(is_snapshot_in_flight)) {}

  // The jobs of a newer round cancel the others.
  void add_jobs(const std::string& coordinator, const CalibrationJobs& message);

 private:
  using Contents = std::vector<std::optional<std::string>>;

  void start_next_job();
  // Reads the plans from `index` on, and then the shards.
  void read_earlier_plans(int index);
  void read_shards();
  void read_inputs(Contents contents);
  void start_computation(std::vector<Shard> shards, Contents inputs);
  void run_step(const std::shared_ptr<CalibrationComputation>& computation);
  void store_output(const CalibrationOutput& output);
  void finish_job();
  void run_in_idle_phase(Callback callback, Duration delay = Duration(0));

  WorkerContext& context_;
  EstimatorCache& estimators_;
  std::function<bool()> is_snapshot_in_flight_;
  // Since this monotonic time, every step has found a snapshot in flight.
  std::optional<Duration> wait_start_time_;
  // These five are of the newest round.
  CancellationScope scope_{context_.environment};
  SnapshotId snapshot_id_ = 0;
  std::string coordinator_;
  std::set<Id> received_feeder_ids_;
  // The first one is running.
  std::deque<CalibrationJob> jobs_;
  CalibrationSources sources_;
};

}  // namespace gridse::protocol
