#include "worker/worker.h"

#include "cluster/idle_phase.h"
#include "worker/calibration_job_runner.h"
#include "worker/feeder_task.h"

namespace gridse::protocol {
namespace {

// A gateway omits a slice once the other has begun to cut it, so it may still be on its way.
constexpr Duration kOmittedSliceTimeout{20};

struct OmittedSlice {
  Digest plan_digest;
  Index stream = 0;
  std::uint64_t fingerprint = 0;
};

class Worker final : public Role {
 public:
  Worker(Environment& environment, const ClusterDescription& cluster, const WorkerOptions& options)
      : context_(environment, cluster, options, [this] { advance_tasks(); }),
        pass_trigger_(environment,
                      [this] {
                        start_waiting_passes();
                        flush_final_reports();
                      }),
        plan_trigger_(environment,
                      [this] {
                        load_assigned_plans();
                        advance_tasks();
                      }),
        estimators_(environment, context_.blobs, [this] { plan_trigger_.schedule_run(); }) {}

  void start() override {
    run_periodically(context_.environment, kHeartbeatInterval, [this] { send_heartbeat(); });
    refresh_plans();
  }

  void handle_message(const std::string& sender, const Envelope& message) override {
    switch (message.body_case()) {
      case Envelope::kSliceBatch:
        handle_slices(sender, message.slice_batch());
        break;
      case Envelope::kFactorRequest:
        handle_factor_request(sender, message.factor_request());
        break;
      case Envelope::kCorrectionBatch:
        handle_corrections(sender, message.correction_batch());
        break;
      case Envelope::kProgressNotice:
        handle_progress_notice(message.progress_notice());
        break;
      case Envelope::kHeartbeatReply:
        context_.parents.record_message(sender);
        handle_heartbeat_reply(message.heartbeat_reply());
        break;
      case Envelope::kAssignment:
        assignment_ = message.assignment();
        first_assignment_time_ = first_assignment_time_.value_or(context_.environment.get_monotonic_time());
        // A handshake would delay the first ProgressNotice until the backup has repeated the passes.
        open_connections(context_.environment, assignment_.backups());
        load_assigned_plans();
        break;
      case Envelope::kCalibrationJobs:
        calibration_jobs_.add_jobs(sender, message.calibration_jobs());
        break;
      default:
        if (const auto& names = message.store().unwritable_stores().names(); !names.empty()) {
          context_.unwritable_stores = {names.begin(), names.end()};
          context_.unwritable_stores_time = context_.environment.get_monotonic_time();
        }
        has_write_progress_ |= is_write_acknowledgement(message.store());
        context_.blobs.handle_message(sender, message);
    }
  }

  void fill_report(NodeReport& report) const override {
    report.set_unready_reason(has_loaded_plans_ ? "" : "the worker is loading its plans");
    context_.density.fill_report(report);
  }

 private:
  struct SnapshotState {
    SnapshotState(Worker& worker, SnapshotId snapshot_id)
        : queue{
              worker.pass_trigger_,
              {worker.context_.environment, worker.context_.cluster, worker.standby_delay_, snapshot_id,
               worker.last_own_duration_, [this](const Digest& plan_digest) { tasks.at(plan_digest).advance_task(); }},
              worker.is_overloaded_} {}

    PassQueue queue;
    // The fields that all feeders share.
    FeederInputs common_inputs;
    bool has_corrections = false;
    // Sampled at each heartbeat.
    Duration busy_duration{0};
    // By plan digest.
    std::map<Digest, FeederTask> tasks;
  };

  // Returns false for an expired snapshot. Without a coordinator to expire them, the oldest snapshots are dropped.
  bool admit_snapshot(SnapshotId snapshot_id) {
    if (snapshot_id > expired_snapshot_id_) {
      snapshots_.try_emplace(snapshot_id, *this, snapshot_id);
    }
    if (snapshots_.size() > context_.cluster.get_snapshot_window()) {
      snapshots_.erase(snapshots_.begin());
    }
    return snapshots_.contains(snapshot_id);
  }

  // Also returns false for an outdated model. A newer model discards all work on the snapshot. Newer tolerances
  // repeat its passes.
  bool admit_snapshot(SnapshotId snapshot_id, TopologyVersion model_version, const ToleranceRecord& tolerances) {
    if (const auto entry = snapshots_.find(snapshot_id); entry != snapshots_.end() && !entry->second.tasks.empty() &&
                                                         entry->second.common_inputs.model_version() < model_version) {
      snapshots_.erase(entry);
    }
    if (!admit_snapshot(snapshot_id) || snapshots_.at(snapshot_id).common_inputs.model_version() > model_version) {
      return false;
    }
    SnapshotState& snapshot = snapshots_.at(snapshot_id);
    FeederInputs& inputs = snapshot.common_inputs;
    inputs.set_snapshot_id(snapshot_id);
    inputs.set_model_version(model_version);
    if (!inputs.has_tolerances() || inputs.tolerances().version() < tolerances.version()) {
      *inputs.mutable_tolerances() = tolerances;
      for (auto& [plan_digest, task] : snapshot.tasks) {
        task.invalidate_inputs();
      }
    }
    return true;
  }

  FeederTask& get_task(SnapshotId snapshot_id, const FeederLayout& feeder) {
    estimators_.release_warm_up_passes();
    SnapshotState& snapshot = snapshots_.at(snapshot_id);
    return snapshot.tasks
        .try_emplace(feeder.plan().digest(), context_, estimators_, snapshot.queue, snapshot.common_inputs, feeder)
        .first->second;
  }

  void handle_slices(const std::string& sender, const SliceBatch& batch) {
    if (!admit_snapshot(batch.snapshot_id(), batch.model_version(), batch.tolerances())) {
      return;
    }
    std::vector<OmittedSlice> omitted_slices;
    for (const SliceBatch::Entry& entry : batch.entries()) {
      FeederTask& task = get_task(batch.snapshot_id(), entry.feeder());
      task.set_area(entry.feeder().area(), batch.area_count());
      task.add_slices(sender, entry);
      task.advance_task();
      for (int index = 0; const Index stream : entry.omitted_frames().streams()) {
        if (const std::uint64_t fingerprint = entry.omitted_frames().fingerprints().at(index++);
            !task.has_slice(stream, fingerprint)) {
          omitted_slices.push_back({entry.feeder().plan().digest(), stream, fingerprint});
        }
      }
    }
    if (!omitted_slices.empty()) {
      context_.environment.set_timer(kOmittedSliceTimeout,
                                     std::bind_front(&Worker::request_omitted_slices, this, sender, batch.snapshot_id(),
                                                     std::move(omitted_slices)));
    }
  }

  void request_omitted_slices(const std::string& gateway, SnapshotId snapshot_id,
                              const std::vector<OmittedSlice>& slices) {
    const auto snapshot = snapshots_.find(snapshot_id);
    if (snapshot == snapshots_.end()) {
      return;
    }
    std::set<Index> streams;
    for (const auto& [plan_digest, stream, fingerprint] : slices) {
      const auto task = snapshot->second.tasks.find(plan_digest);
      if (task != snapshot->second.tasks.end() && !task->second.has_slice(stream, fingerprint) &&
          streams.insert(stream).second) {
        request_slices(gateway, snapshot_id, stream);
      }
    }
  }

  void request_slices(const std::string& gateway, SnapshotId snapshot_id, Index stream) {
    Envelope message;
    message.mutable_slice_request()->set_snapshot_id(snapshot_id);
    message.mutable_slice_request()->set_stream(stream);
    context_.environment.send_message(gateway, message);
  }

  void handle_factor_request(const std::string& sender, const FactorRequest& request) {
    if (!admit_snapshot(request.snapshot_id(), request.model_version(), request.tolerances())) {
      return;
    }
    std::set<std::pair<std::string, Index>> lost_frames;
    for (const FactorRequest::Entry& entry : request.entries()) {
      FeederTask& task = get_task(request.snapshot_id(), entry.feeder());
      task.set_area(entry.feeder().area(), request.area_count());
      task.request_factor(sender, entry.optional_streams());
      for (const FactorRequest::FrameSource& source : entry.sources()) {
        if (!task.has_slice(source.stream())) {
          lost_frames.emplace(source.gateway(), source.stream());
        }
      }
    }
    for (const auto& [gateway, stream] : lost_frames) {
      request_slices(gateway, request.snapshot_id(), stream);
    }
  }

  void handle_corrections(const std::string& sender, const CorrectionBatch& batch) {
    const auto snapshot = snapshots_.find(batch.snapshot_id());
    if (snapshot == snapshots_.end()) {
      return;
    }
    snapshot->second.has_corrections = true;
    // The longest tasks start first, so that all threads finish together.
    std::multimap<std::pair<TaskPriority, std::int64_t>, std::pair<FeederTask*, const CorrectionBatch::Entry*>>
        corrections;
    for (const CorrectionBatch::Entry& entry : batch.entries()) {
      if (const auto task = snapshot->second.tasks.find(entry.plan_digest()); task != snapshot->second.tasks.end()) {
        corrections.emplace(std::pair(task->second.get_priority(), -task->second.get_cost()),
                            std::pair(&task->second, &entry));
      }
    }
    for (const auto& [priority, correction] : corrections) {
      const auto& [task, entry] = correction;
      task->add_correction(sender, batch.solve_digest(), *entry);
    }
  }

  void handle_progress_notice(const ProgressNotice& notice) {
    if (admit_snapshot(notice.snapshot_id())) {
      snapshots_.at(notice.snapshot_id()).queue.standby.add_notice(notice);
    }
  }

  void handle_heartbeat_reply(const HeartbeatReply& reply) {
    expired_snapshot_id_ = std::max(expired_snapshot_id_, reply.expired_snapshot_id());
    while (!snapshots_.empty() && snapshots_.begin()->first <= expired_snapshot_id_) {
      const auto entry = snapshots_.extract(snapshots_.begin());
      const PassQueue& queue = entry.mapped().queue;
      is_overloaded_ = !queue.waiting_tasks.empty();
      if (!entry.mapped().tasks.empty()) {
        last_own_duration_ = queue.standby.get_own_duration();
      }
    }
  }

  void load_assigned_plans() {
    bool is_loaded = !assignment_.digest().empty();
    estimators_.set_assigned_priors(assignment_.load_priors());
    for (int index = 0; index < assignment_.plans_size(); ++index) {
      const BlobReference& plan = assignment_.plans(index);
      const ModelArea area{assignment_.model_version(), assignment_.areas().at(index)};
      // Readiness does not wait for the causes, but a pass would.
      EstimatorCache::Pointer estimator = estimators_.find_or_load(plan, area, assignment_.calibration(),
                                                                   assignment_.causes(), assignment_.load_priors());
      if (!estimator) {
        estimator = estimators_.find_or_load(plan, area, assignment_.calibration());
      }
      is_loaded &= estimator && (!assignment_.is_primary().at(index) || estimators_.precompile_estimator(estimator));
      open_connections(context_.environment, plan.stores());
    }
    if (is_loaded && !std::exchange(has_loaded_plans_, true)) {
      // Decoding and compiling take about twice as long as the passes.
      const Duration time = context_.environment.get_monotonic_time();
      last_own_duration_ = (time - first_assignment_time_.value_or(time)) / 3;
    }
  }

  // Keeps the assigned plans in the cache, and frees the others between two snapshots.
  void refresh_plans() {
    load_assigned_plans();
    estimators_.evict_idle_entries();
    set_idle_phase_timer(context_.environment, context_.cluster.period,
                         kCacheIdleTimeout / EstimatorCache::kEvictionsPerIdleTimeout, [this] { refresh_plans(); });
  }

  void send_heartbeat() {
    Envelope message;
    message.mutable_heartbeat()->set_assignment_digest(assignment_.digest());
    context_.costs.report_costs(context_.options.core_count, *message.mutable_heartbeat());
    message.mutable_heartbeat()->set_has_loaded_plans(has_loaded_plans_);
    const bool has_progress = std::exchange(has_write_progress_, false) || context_.task_token.use_count() > 1;
    // Among hundreds of workers one is always busy, which is no sign of an overload.
    for (auto& [snapshot_id, snapshot] : snapshots_) {
      const PassQueue& queue = snapshot.queue;
      snapshot.busy_duration += queue.running_count + queue.pending_shard_count > 0 ? kHeartbeatInterval : Duration(0);
      if ((queue.running_count > 0 || (queue.pending_shard_count > 0 && has_progress)) &&
          snapshot.busy_duration >= context_.cluster.cutoffs.commit / 2) {
        message.mutable_heartbeat()->add_busy_snapshot_ids(snapshot_id);
      }
    }
    broadcast_message(context_.environment, context_.parents.get_recipients(), message);
  }

  // Older snapshots go first, except those that a coordinator has already solved without the remaining passes.
  void start_waiting_passes() {
    std::size_t running_count = 0;
    for (const auto& [snapshot_id, snapshot] : snapshots_) {
      running_count += snapshot.queue.running_count;
    }
    for (const bool has_corrections : {false, true}) {
      for (auto& [snapshot_id, snapshot] : snapshots_) {
        auto& tasks = snapshot.queue.waiting_tasks;
        const bool is_eligible = snapshot.has_corrections == has_corrections && snapshot.queue.pending_shard_count == 0;
        while (is_eligible && !tasks.empty() && running_count < context_.options.running_pass_limit) {
          running_count += tasks.extract(tasks.begin()).mapped()->start_pass() ? 1 : 0;
        }
      }
    }
  }

  // A batch waits only while another report is expected.
  void flush_final_reports() {
    bool has_pending_pass = false;
    for (const auto& [snapshot_id, snapshot] : snapshots_) {
      const std::size_t task_count = std::max<std::size_t>(snapshot.tasks.size(), assignment_.plans_size());
      has_pending_pass |= snapshot.queue.running_count > 0 || snapshot.queue.unawaited_tasks.size() < task_count;
    }
    if (!has_pending_pass) {
      context_.factor_reports.flush_items();
      context_.input_writes.flush_items();
    }
  }

  // Slices may arrive several periods early.
  [[nodiscard]] bool is_snapshot_in_flight() const {
    return !snapshots_.empty() && snapshots_.begin()->first <= context_.environment.get_wall_time_ms();
  }

  void advance_tasks() {
    for (auto& [snapshot_id, snapshot] : snapshots_) {
      for (auto& [plan_digest, task] : snapshot.tasks) {
        task.advance_task();
      }
    }
  }

  WorkerContext context_;
  HedgeDelay standby_delay_{context_.cluster, kMinimumStandbyDelay};
  // Of the last expired snapshot. Before the first, it is estimated from the warm-up.
  Duration last_own_duration_{0};
  std::optional<Duration> first_assignment_time_;
  Trigger pass_trigger_;
  Trigger plan_trigger_;
  EstimatorCache estimators_;
  CalibrationJobRunner calibration_jobs_{context_, estimators_, [this] { return is_snapshot_in_flight(); }};
  Assignment assignment_;
  bool has_loaded_plans_ = false;
  bool has_write_progress_ = false;
  // The last expired snapshot still had waiting passes.
  bool is_overloaded_ = false;
  SnapshotId expired_snapshot_id_ = 0;
  std::map<SnapshotId, SnapshotState> snapshots_;
};

}  // namespace

std::unique_ptr<Role> make_worker(Environment& environment, const ClusterDescription& cluster,
                                  const WorkerOptions& options) {
  return std::make_unique<Worker>(environment, cluster, options);
}

}  // namespace gridse::protocol
