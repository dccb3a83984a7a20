#include "worker/calibration_job_runner.h"

#include "cluster/idle_phase.h"
#include "cluster/membership/membership.h"
#include "cluster/placement/placement.h"
#include "records/calibration/round_timing.h"

namespace gridse::protocol {

void CalibrationJobRunner::add_jobs(const std::string& coordinator, const CalibrationJobs& message) {
  for (const CalibrationJob& job : message.jobs()) {
    if (job.snapshot_id() > snapshot_id_) {
      scope_.cancel_pending_work();
      snapshot_id_ = job.snapshot_id();
      coordinator_ = coordinator;
      received_feeder_ids_.clear();
      jobs_.clear();
      wait_start_time_.reset();
    }
    if (job.snapshot_id() == snapshot_id_ && received_feeder_ids_.insert(job.state().feeder_id()).second) {
      jobs_.push_back(job);
      if (jobs_.size() == 1) {
        run_in_idle_phase([this] { start_next_job(); });
      }
    }
  }
}

void CalibrationJobRunner::start_next_job() {
  const CalibrationJob& job = jobs_.front();
  const EstimatorCache::Pointer estimator =
      estimators_.find_or_load(job.plan(), {job.model_version(), job.area()}, job.calibration());
  if (!estimator) {
    finish_job();
    return;
  }
  const ClusterDescription& cluster = context_.cluster;
  sources_ = {.job = job,
              .estimator = estimator,
              .selection = estimators_.get_selection(job.plan(), job.calibration()),
              .options = {.window_size = static_cast<std::uint32_t>(cluster.samples_per_calibration_round)},
              .stores = context_.select_stores(job.state().feeder_id()),
              .expiry_snapshot_id = get_round_expiry_id(cluster, job.snapshot_id())};
  read_earlier_plans(0);
}

void CalibrationJobRunner::read_earlier_plans(int index) {
  if (index == sources_.job.earlier_plans_size()) {
    read_shards();
    return;
  }
  const auto read_blobs = [this](std::vector<BlobReference> references, std::function<void(Contents)> callback) {
    context_.blobs.get_blobs(std::move(references), kBackgroundTransferTimeout,
                             scope_.guard_callback(std::move(callback)), ReadPurpose::kRecomputable);
  };
  const auto keep_members = [this, index](Contents members) {
    if (std::ranges::all_of(members, [](const auto& member) { return member.has_value(); })) {
      std::ranges::transform(members,
                             std::back_inserter(sources_.earlier_plans[sources_.job.earlier_plans(index).digest()]),
                             [](std::optional<std::string>& member) { return std::move(member).value_or(""); });
    }
    read_earlier_plans(index + 1);
  };
  read_blobs({sources_.job.earlier_plans(index)}, [=, this](const Contents& group) {
    if (const std::optional<std::string>& content = group.front()) {
      const auto plan = decode_record<Plan>(*content);
      read_blobs({plan.members().begin(), plan.members().end()}, keep_members);
    } else {
      read_earlier_plans(index + 1);
    }
  });
}

void CalibrationJobRunner::read_shards() {
  const CalibrationJob& job = sources_.job;
  std::vector<BlobReference> references(job.shards().begin(), job.shards().end());
  if (job.state().has_calibrators()) {
    references.push_back(job.state().calibrators());
  }
  context_.blobs.get_blobs(std::move(references), kBackgroundTransferTimeout,
                           scope_.guard_callback(std::bind_front(&CalibrationJobRunner::read_inputs, this)),
                           ReadPurpose::kRecomputable);
}

// The calibrators are on the shards' stores. So they are lost if only they are missing, and start again.
void CalibrationJobRunner::read_inputs(Contents contents) {
  if (sources_.job.state().has_calibrators()) {
    sources_.calibrators = std::move(contents.back());
    contents.pop_back();
  }
  std::vector<Shard> shards;
  std::vector<BlobReference> references;
  for (const std::optional<std::string>& content : contents) {
    if (content) {
      references.push_back(shards.emplace_back(decode_record<Shard>(*content)).inputs());
    }
  }
  const auto on_read = std::bind_front(&CalibrationJobRunner::start_computation, this, std::move(shards));
  context_.blobs.get_blobs(std::move(references), kBackgroundTransferTimeout, scope_.guard_callback(on_read),
                           ReadPurpose::kRecomputable);
}

void CalibrationJobRunner::start_computation(std::vector<Shard> shards, Contents inputs) {
  for (std::size_t index = 0; index < shards.size(); ++index) {
    if (std::optional<std::string>& content = inputs[index]) {
      sources_.shards.emplace_back(std::move(shards[index]), std::move(*content));
    }
  }
  if (sources_.shards.empty()) {
    finish_job();
  } else {
    run_step(std::make_shared<CalibrationComputation>(std::exchange(sources_, {})));
  }
}

void CalibrationJobRunner::run_step(const std::shared_ptr<CalibrationComputation>& computation) {
  const auto on_step = [this, computation](std::optional<CalibrationOutput> output) {
    if (output) {
      run_in_idle_phase(std::bind_front(&CalibrationJobRunner::store_output, this, std::move(*output)));
    } else {
      run_step(computation);
    }
  };
  run_in_idle_phase([=, this] {
    context_.density.run_task(
        scope_, fmt::format("in the calibration of feeder {}", jobs_.front().state().feeder_id()),
        [computation] { return computation->run_step(); }, on_step, [this](const std::string&) { finish_job(); });
  });
}

void CalibrationJobRunner::store_output(const CalibrationOutput& output) {
  Envelope message;
  *message.mutable_calibration_report() = output.report;
  const auto on_written = [this, message](bool is_durable) {
    if (is_durable) {
      context_.environment.send_message(coordinator_, message);
    }
    finish_job();
  };
  // A round's proposals grow with the network, so their hints would overload etcd. A spare store can take those of the
  // next round instead (journal/bugs/etcd-collapses-at-four-million.md).
  const bool has_spare_store =
      context_.environment.get_membership().get_stores().size() > context_.cluster.get_quorums().copy_count;
  context_.blobs.put_blobs(output.blobs, kBackgroundTransferTimeout, scope_.guard_callback(on_written),
                           has_spare_store ? HintUse::kForbidden : HintUse::kAllowed);
}

void CalibrationJobRunner::finish_job() {
  jobs_.pop_front();
  if (!jobs_.empty()) {
    run_in_idle_phase([this] { start_next_job(); });
  }
}

// Snapshots that overlap leave no idle time. Once a whole period has shown that, the steps run beside them.
void CalibrationJobRunner::run_in_idle_phase(Callback callback, Duration delay) {
  const auto on_idle = [this, callback = std::move(callback)]() mutable {
    const Duration time = context_.environment.get_monotonic_time();
    wait_start_time_ = is_snapshot_in_flight_() ? std::optional(wait_start_time_.value_or(time)) : std::nullopt;
    if (wait_start_time_ && time - *wait_start_time_ < context_.cluster.period) {
      run_in_idle_phase(std::move(callback), kRetryDelay);
    } else {
      callback();
    }
  };
  set_idle_phase_timer(context_.environment, context_.cluster.period, delay, scope_.guard_callback(on_idle));
}

}  // namespace gridse::protocol
