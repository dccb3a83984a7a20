#include "gateway/frame_router.h"

#include <algorithm>

#include "cluster/areas.h"
#include "cluster/load_shedding.h"
#include "cluster/readings/frame_list.h"
#include "common/invariant.h"

namespace gridse::protocol {
namespace {

// A task sends one message per worker, so this trades the number of messages against parallelism.
constexpr std::ptrdiff_t kMinFramesPerSlicingTask = 16;

// The SliceBatches of some jobs, each with one entry per plan.
class SliceMessages {
 public:
  SliceMessages(TopologyVersion model_version, Index area_count, const SlicingJobs& jobs)
      : model_version_(model_version), area_count_(area_count) {
    for (const std::shared_ptr<const SlicingJob>& job : jobs) {
      add_job(*job);
    }
  }

  void send_messages(Environment& environment) const {
    for (const auto& [key, message] : messages_) {
      environment.send_message(key.second, message.envelope);
    }
  }

 private:
  struct Message {
    Envelope envelope;
    // By plan digest.
    std::map<Digest, int> entry_indices;
  };

  void add_job(const SlicingJob& job) {
    const Frame& frame = *job.frame;
    const FrameIndex readings(job.is_omitted ? std::span<const grid::SensorReading>() : frame.readings);
    for (const SlicingJob::Delivery& delivery : job.deliveries) {
      Slice slice =
          job.is_omitted ? Slice() : delivery.routes->extract_slice(frame.catalog_stream, readings, frame.steps);
      slice.set_stream(frame.stream);
      slice.set_frame_digest(frame.digest);
      for (const std::string& worker : delivery.workers) {
        SliceBatch::Entry& entry = find_or_add_entry(job, delivery, worker);
        if (job.is_omitted) {
          append_frame(frame.stream, frame.digest, *entry.mutable_omitted_frames());
        } else {
          *entry.add_slices() = slice;
        }
      }
    }
  }

  SliceBatch::Entry& find_or_add_entry(const SlicingJob& job, const SlicingJob::Delivery& delivery,
                                       const std::string& worker) {
    Message& message = messages_[{job.frame->snapshot_id, worker}];
    SliceBatch& batch = *message.envelope.mutable_slice_batch();
    batch.set_snapshot_id(job.frame->snapshot_id);
    batch.set_model_version(model_version_);
    batch.set_area_count(area_count_);
    if (job.tolerances.version() > batch.tolerances().version()) {
      *batch.mutable_tolerances() = job.tolerances;
    }
    const auto [index, is_new] =
        message.entry_indices.try_emplace(delivery.feeder->plan().digest(), batch.entries_size());
    SliceBatch::Entry& entry = is_new ? *batch.add_entries() : *batch.mutable_entries(index->second);
    if (is_new) {
      *entry.mutable_feeder() = *delivery.feeder;
      entry.mutable_feeder()->clear_zone_ids();
    }
    // A later job may have a newer placement.
    if (!std::ranges::equal(entry.workers(), delivery.twins)) {
      entry.mutable_workers()->Assign(delivery.twins.begin(), delivery.twins.end());
    }
    return entry;
  }

  TopologyVersion model_version_;
  Index area_count_;
  // By snapshot ID and worker.
  std::map<std::pair<SnapshotId, std::string>, Message> messages_;
};

std::size_t count_bytes(const Frame& frame) {
  return sizeof(Frame) + frame.body->size() + (frame.readings.capacity() * sizeof(grid::SensorReading));
}

}  // namespace

FrameRouter::FrameRouter(Environment& environment, BlobClient& blobs, ClusterView& view, TopologyVersion model_version,
                         Index area, std::shared_ptr<const Directory> directory,
                         std::shared_ptr<const grid::FrameCatalog> catalog, std::vector<std::string> area_gateways)
    : environment_(environment),
      view_(view),
      model_version_(model_version),
      area_(area),
      directory_(std::move(directory)),
      other_gateways_(std::move(area_gateways)),
      trigger_(environment, [this] { route_frames(); }),
      routes_(
          environment, blobs,
          [catalog = std::move(catalog)](const grid::FeederPlan& plan) {
            return std::make_shared<const FeederRoutes>(plan, *catalog);
          },
          [this] { schedule_routing(); }) {
  std::erase(other_gateways_, environment.get_node_name());
}

std::shared_ptr<const Frame> FrameRouter::add_frame(std::shared_ptr<Frame> frame) {
  check_invariant(directory_->stream_areas(static_cast<int>(frame->stream)) == area_,
                  "the router of area {} got a frame of stream {}", area_, frame->stream);
  FrameState& state = frames_[{frame->snapshot_id, frame->stream}];
  if (!state.frame) {
    byte_count_ += count_bytes(*frame);
    state.frame = frame;
    waiting_frames_[{state.frame->snapshot_id, state.frame->stream}] = std::move(frame);
  }
  return state.frame;
}

void FrameRouter::release_frames(SnapshotId last_snapshot_id, const std::function<void(Frame&)>& prepare_frame) {
  while (!waiting_frames_.empty() && waiting_frames_.begin()->first.first <= last_snapshot_id) {
    const auto entry = waiting_frames_.extract(waiting_frames_.begin());
    prepare_frame(*entry.mapped());
    if (entry.key().first > view_.get_decided_snapshot_id()) {
      route_frame(frames_.at(entry.key()));
    }
  }
}

void FrameRouter::record_routed_frames(const FrameNotice& notice) {
  for (int index = 0; const Index stream : notice.frames().streams()) {
    foreign_frames_[{notice.snapshot_id(), stream}] = notice.frames().fingerprints().at(index++);
  }
}

// Workers repeat their requests, which would multiply the load of a gateway whose slices are only late.
void FrameRouter::resend_slices(SnapshotId snapshot_id, Index stream, const std::string& worker) {
  if (const auto entry = frames_.find({snapshot_id, stream});
      entry != frames_.end() && entry->second.newest_job.expired()) {
    // If the other gateway has failed, all workers lack the slices, and their requests would meet this job.
    const bool was_omitted = std::exchange(entry->second.has_omitted_slices, false);
    std::erase_if(entry->second.sent_slices, [&](const auto& slice) { return was_omitted || slice.first == worker; });
    foreign_frames_.erase(entry->first);
    entry->second.routed_basis = {};
    route_frame(entry->second);
  }
}

void FrameRouter::remove_frames_up_to(SnapshotId expired_snapshot_id) {
  while (!frames_.empty() && frames_.begin()->second.frame->snapshot_id <= expired_snapshot_id) {
    waiting_frames_.erase(frames_.begin()->first);
    byte_count_ -= count_bytes(*frames_.extract(frames_.begin()).mapped().frame);
  }
  foreign_frames_.erase(foreign_frames_.begin(), foreign_frames_.lower_bound({expired_snapshot_id + 1, 0}));
  check_invariant(frames_.empty() == (byte_count_ == 0), "{} frames have {} bytes", frames_.size(), byte_count_);
}

std::vector<std::shared_ptr<const Frame>> FrameRouter::take_outdated_frames() {
  std::vector<std::shared_ptr<const Frame>> outdated_frames;
  std::erase_if(frames_, [&](const auto& entry) {
    const std::shared_ptr<const Frame>& frame = entry.second.frame;
    const TopologyRecord* record = view_.find_topology_record(frame->snapshot_id);
    if (record == nullptr || record->model_version() == model_version_) {
      return false;
    }
    byte_count_ -= count_bytes(*frame);
    waiting_frames_.erase(entry.first);
    outdated_frames.push_back(frame);
    return true;
  });
  return outdated_frames;
}

std::vector<grid::StepSensor> FrameRouter::list_step_sensors(const Frame& frame) {
  const Receivers* const receivers =
      frame.snapshot_id > view_.get_decided_snapshot_id() ? find_receivers(frame.snapshot_id) : nullptr;
  if (receivers == nullptr) {
    return {};
  }
  std::vector<grid::StepSensor> sensors;
  for (const FeederLayout* feeder : receivers->list_feeders(frame.snapshot_id, frame.stream, {})) {
    if (const std::shared_ptr<const FeederRoutes> routes = routes_.find_or_load(feeder->plan())) {
      routes->append_step_sensors(frame.catalog_stream, sensors);
    }
  }
  return sensors;
}

bool FrameRouter::is_stream_shed(SnapshotId snapshot_id, Index stream) {
  const bool is_shedding =
      view_.get_area_shedding(area_).shed_fraction() > 0 && snapshot_id > view_.get_decided_snapshot_id();
  const Receivers* receivers = is_shedding ? find_receivers(snapshot_id) : nullptr;
  return receivers != nullptr &&
         receivers->list_feeders(snapshot_id, stream, receivers->get_shed_fractions(view_)).empty() &&
         !receivers->list_feeders(snapshot_id, stream, {}).empty();
}

const FrameRouter::Receivers* FrameRouter::find_receivers(SnapshotId undecided_snapshot_id) {
  const TopologyRecord* record = view_.find_topology_record(undecided_snapshot_id);
  if (record == nullptr || record->model_version() != model_version_) {
    return nullptr;
  }
  const BlobReference layout = select_layout(view_.get_planned_layouts(), *record, undecided_snapshot_id).layout();
  if (layout.digest() == last_receivers_.layout_digest) {
    return &last_receivers_;
  }
  const std::shared_ptr<const LayoutIndex> index = view_.get_layouts().find_index(layout);
  if (!index) {
    return nullptr;
  }
  Receivers receivers{layout.digest()};
  for (const Index area : list_receiving_areas(*index, area_)) {
    receivers.areas.push_back(view_.get_layouts().find_area(*index, area));
    receivers.area_indices.push_back(area);
  }
  if (std::ranges::count(receivers.areas, nullptr) > 0) {
    return nullptr;
  }
  for (std::size_t area = 0; area < receivers.areas.size(); ++area) {
    for (int index = 0; index < receivers.areas[area]->feeders_size(); ++index) {
      for (const Index stream : receivers.areas[area]->feeders(index).streams()) {
        receivers.feeder_indices.emplace(stream, std::pair(area, index));
      }
    }
  }
  return &(last_receivers_ = std::move(receivers));
}

void FrameRouter::load_routes(const Receivers& receivers) {
  const Duration time = environment_.get_monotonic_time();
  const std::pair basis(receivers.layout_digest, view_.get_placement_revision());
  if (basis == loaded_basis_ && time - load_time_ < kCacheIdleTimeout / 4) {
    return;
  }
  const auto is_own_stream = [this](Index stream) {
    return directory_->stream_areas(static_cast<int>(stream)) == area_;
  };
  bool are_all_loaded = true;
  for (const std::shared_ptr<const Layout>& area : receivers.areas) {
    for (const FeederLayout& feeder : area->feeders()) {
      if (std::ranges::any_of(feeder.streams(), is_own_stream)) {
        are_all_loaded &= routes_.find_or_load(feeder.plan()) != nullptr;
        open_connections(environment_, view_.get_workers(feeder.feeder_id()));
      }
    }
  }
  is_ready_ |= are_all_loaded;
  if (are_all_loaded) {
    loaded_basis_ = basis;
    load_time_ = time;
  }
  routes_.evict_idle_entries();
}

std::vector<const FeederLayout*> FrameRouter::Receivers::list_feeders(SnapshotId snapshot_id, Index stream,
                                                                      const ShedFractions& shed_fractions) const {
  std::vector<const FeederLayout*> feeders;
  for (auto [entry, end] = feeder_indices.equal_range(stream); entry != end; ++entry) {
    const auto [area, index] = entry->second;
    const auto fraction = shed_fractions.find(area);
    if (fraction == shed_fractions.end() ||
        !select_admitted_feeders(fraction->second, snapshot_id, *areas[area]).is_shed(index)) {
      feeders.push_back(&areas[area]->feeders(index));
    }
  }
  return feeders;
}

FrameRouter::ShedFractions FrameRouter::Receivers::get_shed_fractions(const ClusterView& view) const {
  ShedFractions fractions;
  for (std::size_t area = 0; area < area_indices.size(); ++area) {
    if (const double fraction = view.get_area_shedding(area_indices[area]).shed_fraction(); fraction > 0) {
      fractions[area] = fraction;
    }
  }
  return fractions;
}

void FrameRouter::route_frames() {
  for (auto& [key, state] : frames_) {
    route_frame(state);
  }
  if (const Receivers* receivers = find_receivers(std::numeric_limits<SnapshotId>::max())) {
    load_routes(*receivers);
  }
}

void FrameRouter::route_frame(FrameState& state) {
  if (waiting_frames_.contains({state.frame->snapshot_id, state.frame->stream})) {
    return;
  }
  const Receivers* receivers = find_receivers(state.frame->snapshot_id);
  if (receivers == nullptr) {
    return;
  }
  const TopologyRecord& record = *view_.find_topology_record(state.frame->snapshot_id);
  check_invariant(record.model_version() == model_version_, "a frame of model {} is routed under model {}",
                  model_version_, record.model_version());
  const ToleranceRecord& tolerances = record.tolerances();
  // Workers learn of new tolerances from the slices.
  if (std::exchange(state.tolerance_version, tolerances.version()) != tolerances.version()) {
    state.sent_slices.clear();
    state.routed_basis = {};
  }
  const ShedFractions shed_fractions = receivers->get_shed_fractions(view_);
  const std::tuple basis(receivers->layout_digest, view_.get_placement_revision(), shed_fractions);
  if (std::exchange(state.routed_basis, basis) == basis) {
    return;
  }
  const bool is_first_job = state.sent_slices.empty();
  std::vector<SlicingJob::Delivery> deliveries;
  for (const FeederLayout* admitted :
       receivers->list_feeders(state.frame->snapshot_id, state.frame->stream, shed_fractions)) {
    const FeederLayout& feeder = *admitted;
    const std::shared_ptr<const FeederRoutes> routes = routes_.find_or_load(feeder.plan());
    if (!routes) {
      state.routed_basis = {};
      continue;
    }
    const std::vector<std::string> twins = view_.get_workers(feeder.feeder_id());
    std::vector<std::string> workers;
    for (const std::string& worker : twins) {
      if (std::pair slice(worker, feeder.plan().digest()); std::ranges::count(state.sent_slices, slice) == 0) {
        state.sent_slices.push_back(std::move(slice));
        workers.push_back(worker);
      }
    }
    if (!workers.empty()) {
      deliveries.push_back({&feeder, routes, twins, std::move(workers)});
    }
  }
  if (deliveries.empty()) {
    return;
  }
  const auto foreign = foreign_frames_.extract({state.frame->snapshot_id, state.frame->stream});
  const bool is_omitted = is_first_job && foreign && foreign.mapped() == get_frame_fingerprint(state.frame->digest);
  state.has_omitted_slices |= is_omitted;
  auto job = std::make_shared<const SlicingJob>(SlicingJob{state.frame, receivers->areas, std::move(deliveries),
                                                           tolerances, is_omitted,
                                                           is_first_job && !is_omitted && state.routed_basis == basis});
  state.newest_job = job;
  slicing_jobs_.add_item(std::move(job));
}

void FrameRouter::announce_routed_frames(const SlicingJobs& jobs) {
  std::map<SnapshotId, Envelope> messages;
  for (const std::shared_ptr<const SlicingJob>& job : jobs) {
    if (job->is_complete) {
      append_frame(job->frame->stream, job->frame->digest,
                   *messages[job->frame->snapshot_id].mutable_routed_frames()->mutable_frames());
    }
  }
  for (auto& [snapshot_id, message] : messages) {
    FrameNotice& notice = *message.mutable_routed_frames();
    notice.set_snapshot_id(snapshot_id);
    notice.set_model_version(model_version_);
    notice.add_areas(area_);
    broadcast_message(environment_, other_gateways_, message);
  }
}

void FrameRouter::start_slicing_tasks(const SlicingJobs& jobs) {
  announce_routed_frames(jobs);
  const std::ptrdiff_t frames_per_task =
      std::max(kMinFramesPerSlicingTask, std::ssize(jobs) / environment_.get_core_count());
  for (auto first = jobs.begin(); first != jobs.end();) {
    const SlicingJobs batch(first, std::ranges::next(first, frames_per_task, jobs.end()));
    first += std::ssize(batch);
    run_task(
        environment_,
        [batch, model_version = model_version_, area_count = directory_->areas_size()] {
          return SliceMessages(model_version, area_count, batch);
        },
        [&environment = environment_, batch](const SliceMessages& messages) { messages.send_messages(environment); });
  }
}

}  // namespace gridse::protocol
