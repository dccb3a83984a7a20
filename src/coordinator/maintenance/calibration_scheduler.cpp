#include "coordinator/maintenance/calibration_scheduler.h"

#include <ranges>

#include "cluster/areas.h"
#include "cluster/idle_phase.h"
#include "records/calibration/index.h"

namespace gridse::protocol {

void CalibrationScheduler::advance_scheduler() {
  const LogHeads& heads = context_.view.get_heads();
  if (!heads.commit || !heads.topology || heads.topology->record.is_calibration_frozen()) {
    return;
  }
  const CommitRecord& commit = heads.commit->record;
  if (std::exchange(last_seen_snapshot_id_, commit.snapshot_id()) == commit.snapshot_id() || !is_published(commit) ||
      commit.load_shedding().shed_fraction() > 0) {
    return;
  }
  add_sample(commit.last_publication());
  const TopologyRecord& topology = heads.topology->record;
  std::erase_if(samples_, [&](const Sample& sample) {
    return sample.publication.snapshot_id() <= progress_.started_snapshot_id() ||
           sample.publication.topology_version() < std::max(topology.model_version(), topology.calibration_version());
  });
  if (std::ssize(samples_) == context_.cluster.samples_per_calibration_round && round_.pending_jobs.empty()) {
    start_round(commit, topology);
  }
}

// All coordinators normally take the same samples, so any of them can run the next round.
void CalibrationScheduler::add_sample(const Publication& publication) {
  if (publication.snapshot_id() < next_sample_id_) {
    return;
  }
  if (auto layout = context_.view.get_layouts().find_network_layout(publication.layout())) {
    const std::int64_t interval_ms = get_sample_interval(context_.cluster).count();
    next_sample_id_ = (publication.snapshot_id() / interval_ms + 1) * interval_ms;
    samples_.push_back({publication, std::move(layout)});
  }
  if (std::ssize(samples_) > context_.cluster.samples_per_calibration_round) {
    samples_.erase(samples_.begin());
  }
}

void CalibrationScheduler::start_round(const CommitRecord& commit, const TopologyRecord& topology) {
  const std::shared_ptr<const ModelActivation> activation = context_.view.find_activation(topology);
  if (!activation) {
    return;
  }
  const auto& steps = activation->history().steps();
  scope_.cancel_pending_work();
  round_ = {samples_.back().publication.snapshot_id(), samples_, topology,
            steps.empty() ? 0 : steps.rbegin()->model_version()};
  CalibrationProgress progress = progress_;
  progress.set_started_snapshot_id(round_.snapshot_id);
  if (progress.states().snapshot_id() < commit.first_retained_snapshot_id()) {
    progress.clear_states();
  }
  // Readers' barriers follow the commit, and must not wait for this write.
  scope_.set_timer(
      compute_idle_phase_delay(context_.clock.get_time_ms().value_or(0), context_.cluster.period, WorkLength::kShort),
      [this, progress] { write_progress(progress, [this] { read_roots(); }); });
}

void CalibrationScheduler::read_roots() {
  std::vector<BlobReference> references;
  std::ranges::transform(round_.samples, std::back_inserter(references),
                         [](const Sample& sample) { return sample.publication.manifest(); });
  if (round_.topology.tolerances().has_calibration()) {
    references.push_back(round_.topology.tolerances().calibration());
  }
  if (progress_.has_states()) {
    references.push_back(progress_.states());
  }
  context_.blobs.get_blobs(std::move(references), kBackgroundTransferTimeout,
                           scope_.guard_callback(std::bind_front(&CalibrationScheduler::read_area_manifests, this)),
                           ReadPurpose::kCopy);
}

// The states are on the manifests' stores. So they are lost if only they are missing, and the calibrators start again.
void CalibrationScheduler::read_area_manifests(const Contents& roots) {
  if (round_.topology.tolerances().has_calibration()) {
    const std::optional<std::string>& index = roots.at(round_.samples.size());
    if (!index) {
      return;
    }
    round_.index = decode_record<CalibrationIndex>(*index);
  }
  if (const std::optional<std::string>& bytes = roots.back(); progress_.has_states() && bytes) {
    const auto states = decode_record<CalibrationStates>(*bytes);
    for (const CalibrationState& state : states.states()) {
      if (states.model_version() >= round_.numbering_version) {
        round_.states[state.feeder_id()] = state;
      }
    }
  }
  std::vector<BlobReference> references;
  for (auto root = roots.begin(); Sample & sample : std::exchange(round_.samples, {})) {
    if (const std::optional<std::string>& bytes = *root++) {
      const auto manifest = decode_record<Manifest>(*bytes);
      std::ranges::transform(manifest.areas(), std::back_inserter(references), &Manifest::Entry::manifest);
      round_.samples.push_back(std::move(sample));
    }
  }
  if (!references.empty()) {
    context_.blobs.get_blobs(std::move(references), kBackgroundTransferTimeout,
                             scope_.guard_callback(std::bind_front(&CalibrationScheduler::create_jobs, this)),
                             ReadPurpose::kCopy);
  }
}

void CalibrationScheduler::create_jobs(const Contents& area_manifests) {
  for (const FeederLayout& feeder : round_.samples.back().layout->merged.feeders()) {
    add_job(feeder);
    ++round_.unreported_count;
  }
  std::erase_if(round_.states, [this](const auto& entry) { return !round_.pending_jobs.contains(entry.first); });
  for (auto next = area_manifests.begin(); const Sample& sample : round_.samples) {
    for (const std::shared_ptr<const Layout>& area : sample.layout->areas) {
      if (const std::optional<std::string>& bytes = *next++) {
        add_shards(*area, decode_record<AreaManifest>(*bytes));
      }
    }
  }
  std::erase_if(round_.pending_jobs, [](const auto& entry) { return entry.second.shards().empty(); });
  const Duration timeout = get_calibration_job_timeout(context_.cluster);
  send_pending_jobs(0);
  scope_.set_timer(timeout, [this] { send_pending_jobs(1); });
  scope_.set_timer(2 * timeout, [this] { finish_round(); });
}

void CalibrationScheduler::add_job(const FeederLayout& feeder) {
  CalibrationState& state = round_.states[feeder.feeder_id()];
  state.set_feeder_id(feeder.feeder_id());
  CalibrationJob& job = round_.pending_jobs[feeder.feeder_id()];
  job.set_snapshot_id(round_.snapshot_id);
  *job.mutable_plan() = feeder.plan();
  job.set_model_version(round_.topology.model_version());
  job.set_area(feeder.area());
  *job.mutable_calibration() = round_.topology.tolerances().calibration();
  *job.mutable_state() = state;
  const auto is_within_burst = [&](int limit) {
    return state.refill_time_ms() <= round_.snapshot_id + ((limit - 1) * get_refill_interval_ms());
  };
  job.set_allows_improvement(is_within_burst(kCalibrationBurstLimit / 2));
  job.set_allows_new_findings(is_within_burst(kCalibrationBurstLimit));
}

void CalibrationScheduler::add_shards(const Layout& area, const AreaManifest& manifest) {
  for (int index = 0; const FeederManifest& feeder : manifest.feeders()) {
    const BlobReference& plan = area.feeders(index).plan();
    const bool is_group = area.contents(index++).members_size() > 1;
    const auto entry = round_.pending_jobs.find(feeder.feeder_id());
    if (!feeder.has_shard() || entry == round_.pending_jobs.end()) {
      continue;
    }
    CalibrationJob& job = entry->second;
    const bool is_earlier = job.plan().digest() != plan.digest();
    if (!is_earlier || is_group) {
      *job.add_shards() = feeder.shard();
    }
    if (is_earlier && is_group && std::ranges::count(job.earlier_plans(), plan.digest(), &BlobReference::digest) == 0) {
      *job.add_earlier_plans() = plan;
    }
  }
}

// The oldest state goes first, so that a worker that cannot finish all jobs starves none.
void CalibrationScheduler::send_pending_jobs(std::size_t twin_index) {
  std::multimap<SnapshotId, const CalibrationJob*> jobs;
  for (const auto& [feeder_id, job] : round_.pending_jobs) {
    jobs.emplace(job.state().snapshot_id(), &job);
  }
  std::map<std::string, Envelope> messages;
  for (const auto& [snapshot_id, job] : jobs) {
    if (const auto workers = context_.view.get_workers(job->state().feeder_id()); !workers.empty()) {
      *messages[workers[twin_index % workers.size()]].mutable_calibration_jobs()->add_jobs() = *job;
    }
  }
  for (const auto& [worker, message] : messages) {
    context_.environment.send_message(worker, message);
  }
}

void CalibrationScheduler::add_report(const CalibrationReport& report) {
  const SnapshotId snapshot_id = round_.snapshot_id;
  const auto job = round_.pending_jobs.find(report.state().feeder_id());
  if (report.state().snapshot_id() != snapshot_id || job == round_.pending_jobs.end()) {
    return;
  }
  const ModelArea area{job->second.model_version(), job->second.area()};
  round_.pending_jobs.erase(job);
  CalibrationState& state = round_.states.at(report.state().feeder_id()) = report.state();
  if (report.has_entry()) {
    insert_entry(report, area, round_.index);
    round_.used_digests.insert(report.entry().proposals().digest());
    // The entry of an uncalibrated feeder only shortens the selection, which is not worth a version.
    if (report.entry().snapshot_id() != 0 || !report.selected_digests().empty()) {
      state.set_refill_time_ms(std::max(state.refill_time_ms(), snapshot_id) + get_refill_interval_ms());
      round_.has_new_index = true;
    }
  } else {
    round_.used_digests.insert(report.selected_digests().begin(), report.selected_digests().end());
    // Releases up to 0.3.0 stored no areas, and an activation assigns none if it cannot read a blob.
    round_.has_new_index |=
        round_.samples.back().layout->areas.size() > 1 && locate_covered_entries(report, area, round_.index);
  }
  // Only all feeders together show that the remaining elements of an entry have left the network.
  if (--round_.unreported_count == 0) {
    round_.has_new_index |= remove_unused_entries(round_.used_digests, round_.index);
  }
  if (round_.pending_jobs.empty()) {
    finish_round();
  }
}

void CalibrationScheduler::finish_round() {
  scope_.cancel_pending_work();
  CalibrationProgress progress = progress_;
  progress.set_finished_snapshot_id(round_.snapshot_id);
  progress.set_unfinished_job_count(std::exchange(round_.pending_jobs, {}).size());
  progress.set_finding_count(count_findings(round_.index));
  CalibrationStates states;
  states.set_model_version(round_.topology.model_version());
  std::ranges::copy(std::views::values(round_.states), RepeatedPtrFieldBackInserter(states.mutable_states()));
  const std::vector<std::string> stores = context_.store_monitor.select_stores(kManifestKey);
  std::vector<Blob> blobs{make_blob(encode_record(std::move(states)),
                                    get_round_expiry_id(context_.cluster, progress.finished_snapshot_id()), stores)};
  *progress.mutable_states() = blobs.front().reference();
  if (round_.has_new_index) {
    blobs.push_back(make_blob(encode_record(round_.index), kPermanentSnapshotId, stores));
  }
  const auto on_written = [this, progress, index = blobs.back().reference()](bool is_durable) {
    if (is_durable) {
      write_progress(progress, std::bind_front(&CalibrationScheduler::request_version, this, index));
    }
  };
  context_.blobs.put_blobs(std::move(blobs), kBackgroundTransferTimeout, scope_.guard_callback(on_written));
}

// Early in the idle phase, so that the workers have the rest of the period to load and compile the calibration.
void CalibrationScheduler::request_version(const BlobReference& index) {
  const Round round = std::exchange(round_, {});
  if (!round.has_new_index) {
    return;
  }
  TopologyRequest request;
  request.set_request_id(fmt::format("gridse-calibration-{}", round.snapshot_id));
  request.set_model_version(round.topology.model_version());
  request.mutable_calibration_change()->set_source_version(round.topology.calibration_version());
  *request.mutable_calibration_change()->mutable_calibration() = index;
  const Duration delay =
      compute_idle_phase_delay(context_.clock.get_time_ms().value_or(0), context_.cluster.period, WorkLength::kLong);
  context_.environment.set_timer(delay, [this, request] {
    writer_.add_own_request(request);
    context_.trigger.schedule_run();
  });
}

// A hedged transaction may fail because of its own duplicate, so success is judged by the stored value.
void CalibrationScheduler::write_progress(CalibrationProgress progress, Callback on_success) {
  progress.set_coordinator(context_.environment.get_node_name());
  const std::string value = encode_record(std::move(progress));
  const auto apply_result = [this, value,
                             on_success = std::move(on_success)](const std::optional<TransactionResult>& result) {
    if (!result) {
      return;
    }
    for (const KeyValue& pair : result->ranges.at(0)) {
      progress_ = decode_record<CalibrationProgress>(pair.value);
      progress_revision_ = pair.mod_revision;
      if (pair.value == value) {
        on_success();
      }
    }
  };
  context_.environment.run_transaction(
      {.comparisons = {{kCalibrationKey, progress_revision_}},
       .on_success = {PutOperation{kCalibrationKey, value}, RangeOperation{kCalibrationKey}},
       .on_failure = {RangeOperation{kCalibrationKey}}},
      scope_.guard_callback(apply_result));
}

}  // namespace gridse::protocol
