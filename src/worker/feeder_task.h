#pragma once

// Collects the slices of one feeder plan for one snapshot, and runs a pass as soon as every stream has delivered,
// except those that a coordinator has declared optional. A slice that arrives later starts another pass. So
// does an exception, and that pass leaves out the feeder that has thrown it.
//
// A backup omits the pass unless its Standby finds it due. A correction, or a request for a factor that the primary has
// reported, starts it nevertheless. After the input cutoff, only the primary's report holds it back.

#include <list>

#include "worker/estimator_cache.h"
#include "worker/pass_execution.h"
#include "worker/standby.h"

namespace gridse::protocol {

class FeederTask;

// In descending order of urgency. Twins compute different feeders first, and then those of a failed or slow primary.
enum class TaskPriority : std::uint8_t { kPrimary, kRepetition, kBackup };

// The upward passes of one snapshot on one worker.
struct PassQueue {
  // Runs the worker's scheduler.
  Trigger& trigger;
  Standby standby;
  // The longest pass starts first, so that all threads finish together. An overloaded worker draws a random order
  // instead, so that it serves other feeders in each snapshot.
  bool is_overloaded = false;
  std::multimap<std::pair<TaskPriority, std::uint64_t>, FeederTask*> waiting_tasks;
  std::size_t running_count = 0;
  // They have started a pass or are backups, so no batch of reports waits for them.
  std::set<const FeederTask*> unawaited_tasks;
  // Shards that are being computed or written. The commit waits for them, so no pass starts meanwhile.
  std::size_t pending_shard_count = 0;
  // Those of them that are being computed.
  std::size_t computing_shard_count = 0;
};

class FeederTask {
 public:
  FeederTask(WorkerContext& context, EstimatorCache& estimators, PassQueue& queue, const FeederInputs& common_inputs,
             FeederLayout feeder)
      : context_(context),
        estimators_(estimators),
        queue_(queue),
        common_inputs_(common_inputs),
        feeder_(std::move(feeder)) {}

  // Of different frames of one stream, the one with the smallest digest stands, so that all workers converge on it.
  void add_slices(const std::string& gateway, const SliceBatch::Entry& entry);
  // Called after a change of `common_inputs`.
  void invalidate_inputs() {
    have_inputs_changed_ = true;
    failed_zone_ids_.clear();
    estimator_.reset();
    advance_task();
  }
  [[nodiscard]] bool has_slice(Index stream) const { return slices_.contains(stream); }
  // Whether it has the slice of that frame, or of one that takes precedence.
  [[nodiscard]] bool has_slice(Index stream, std::uint64_t fingerprint) const;
  [[nodiscard]] TaskPriority get_priority() const {
    return is_backup_ ? TaskPriority::kBackup : TaskPriority::kPrimary;
  }
  [[nodiscard]] std::int64_t get_cost() const { return static_cast<std::int64_t>(feeder_.cost()); }
  // Repeats the newest factor, if there is one.
  void request_factor(const std::string& host, const google::protobuf::RepeatedField<Index>& optional_streams);
  // The hosts of this area receive the factors. Switching can move a feeder to another area and leave its plan.
  void set_area(Index area, Index area_count) {
    feeder_.set_area(area);
    area_count_ = area_count;
  }
  void add_correction(const std::string& parent, const Digest& solve_digest, const CorrectionBatch::Entry& correction);
  // Idempotent. The worker calls it after adding a slice or loading a plan.
  void advance_task();
  // Called by the scheduler when it takes this task from the queue. Returns false if the pass has become redundant,
  // or must wait for a new calibration.
  bool start_pass();

 private:
  // The recipients of its factors.
  [[nodiscard]] std::vector<std::string> list_hosts() const;
  // The recipients of the copies of its shards.
  [[nodiscard]] std::set<std::string> list_reading_gateways() const;
  [[nodiscard]] bool is_on_standby() const { return is_backup_ && !is_pass_requested_ && pending_corrections_.empty(); }
  // Only the input cutoff makes the streams optional that have delivered.
  [[nodiscard]] bool has_passed_input_cutoff() const { return !slices_.empty() && are_all_streams_optional(); }
  [[nodiscard]] bool are_all_streams_optional() const;
  [[nodiscard]] bool check_pass_needed();
  [[nodiscard]] InputFingerprint compute_input_fingerprint() const;
  void enqueue_pass_if_due();
  void exclude_failed_zones(const grid::PlanView& plan);
  void finish_pass(PassExecution& pass);
  // Frees the running pass's share of the worker's limit, and allows another pass.
  void release_running_pass(bool is_reported);

  WorkerContext& context_;
  EstimatorCache& estimators_;
  PassQueue& queue_;
  // Without the plan and the slices.
  const FeederInputs& common_inputs_;
  FeederLayout feeder_;
  Index area_count_ = 1;
  // They may substitute for the hosts of the area.
  std::set<std::string> requesting_hosts_;

  EstimatorCache::Pointer estimator_;
  std::map<Index, Slice> slices_;
  std::set<Index> optional_streams_;
  std::set<std::string> gateways_;
  bool is_backup_ = false;
  // Empty if is_backup_.
  std::vector<std::string> backups_;
  // A pass is waiting or running.
  bool is_pass_pending_ = false;
  bool have_inputs_changed_ = true;
  bool is_pass_requested_ = false;
  // The input cutoff has passed, and the worker has had the capacity for a further pass.
  bool is_urgent_ = false;
  std::list<PassExecution> passes_;
  // The newest pass, until it ends or stalls.
  const PassExecution* running_pass_ = nullptr;
  InputFingerprint running_inputs_ = 0;
  // Those of the feeders that have thrown since the inputs last changed.
  std::set<Id> failed_zone_ids_;
  // Includes `failed_zone_ids_`.
  std::vector<Id> stalled_zone_ids_;
  // By sender and solve digest. The slower twin receives a correction before it has finished the pass that the
  // correction names.
  std::map<std::pair<std::string, Digest>, CorrectionBatch::Entry> pending_corrections_;
};

}  // namespace gridse::protocol
