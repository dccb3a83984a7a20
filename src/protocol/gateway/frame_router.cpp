#include "protocol/gateway/frame_router.h"

#include <algorithm>

#include "grid/planning/plan_codec.h"
#include "protocol/load_shedding.h"
#include "protocol/messages.pb.h"

namespace gridse::protocol {
namespace {

struct Delivery {
  FeederLayout feeder;
  std::shared_ptr<const FeederRoutes> routes;
  std::string primary_worker;
  std::vector<std::string> workers;
};

bool has_stream(const FeederLayout& feeder, Index stream) {
  return std::binary_search(feeder.streams().begin(), feeder.streams().end(), stream);
}

std::size_t count_bytes(const Frame& frame) {
  return sizeof(Frame) + frame.body->size() + (frame.readings.capacity() * sizeof(grid::SensorReading));
}

std::map<std::string, Envelope> build_slice_batches(const Frame& frame, TopologyVersion model_version,
                                                    const std::vector<Delivery>& deliveries) {
  std::map<std::string, Envelope> messages;
  for (const Delivery& delivery : deliveries) {
    SliceBatch::Entry entry;
    *entry.mutable_feeder() = delivery.feeder;
    *entry.mutable_slice() = delivery.routes->extract_slice(frame.stream, frame.readings);
    entry.mutable_slice()->set_frame_digest(frame.digest);
    for (const std::string& worker : delivery.workers) {
      SliceBatch& batch = *messages[worker].mutable_slice_batch();
      batch.set_snapshot_id(frame.snapshot_id);
      batch.set_model_version(model_version);
      entry.set_is_backup(worker != delivery.primary_worker);
      *batch.add_entries() = entry;
    }
  }
  return messages;
}

}  // namespace

FrameRouter::FrameRouter(Environment& environment, BlobClient& blobs, ClusterView& view, TopologyVersion model_version,
                         std::shared_ptr<const grid::SensorCatalog> catalog)
    : environment_(environment),
      view_(view),
      model_version_(model_version),
      trigger_(environment, [this] { route_frames(); }),
      routes_(
          environment, blobs,
          [catalog = std::move(catalog)](const std::string& bytes) {
            return std::make_shared<const FeederRoutes>(grid::decode_feeder_plan(bytes), *catalog);
          },
          [this] { schedule_routing(); }) {}

std::shared_ptr<const Frame> FrameRouter::add_frame(std::shared_ptr<const Frame> frame) {
  FrameState& state = frames_[{frame->snapshot_id, frame->stream}];
  if (!state.frame) {
    byte_count_ += count_bytes(*frame);
    state.frame = std::move(frame);
    route_frame(state);
  }
  return state.frame;
}

void FrameRouter::resend_slices(SnapshotId snapshot_id, Index stream, const std::string& worker) {
  if (const auto entry = frames_.find({snapshot_id, stream}); entry != frames_.end()) {
    entry->second.sent_plan_digests.erase(worker);
    entry->second.routed_basis = {};
    route_frame(entry->second);
  }
}

void FrameRouter::remove_frames_up_to(SnapshotId expired_snapshot_id) {
  while (!frames_.empty() && frames_.begin()->second.frame->snapshot_id <= expired_snapshot_id) {
    byte_count_ -= count_bytes(*frames_.extract(frames_.begin()).mapped().frame);
  }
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
    outdated_frames.push_back(frame);
    return true;
  });
  return outdated_frames;
}

bool FrameRouter::is_stream_shed(SnapshotId snapshot_id, Index stream) {
  const LoadShedding& shedding = view_.get_load_shedding();
  const bool is_shedding = shedding.shed_fraction() > 0 && snapshot_id > view_.get_decided_snapshot_id();
  const std::optional<Topology> topology = is_shedding ? view_.find_topology(snapshot_id) : std::nullopt;
  bool has_feeder = false;
  for (int index = 0; topology && index < topology->layout->feeders_size(); ++index) {
    if (has_stream(topology->layout->feeders(index), stream)) {
      if (!is_feeder_shed(shedding, snapshot_id, index, topology->layout->feeders_size())) {
        return false;
      }
      has_feeder = true;
    }
  }
  return has_feeder;
}

void FrameRouter::route_frames() {
  for (auto& [key, state] : frames_) {
    route_frame(state);
  }
  if (const std::optional<Topology> topology = view_.find_newest_topology();
      topology && topology->model_version == model_version_) {
    const auto is_loading = [this](const FeederLayout& feeder) { return !routes_.find_or_load(feeder.plan()); };
    is_ready_ |= std::ranges::count_if(topology->layout->feeders(), is_loading) == 0;
    routes_.evict_idle_entries();
  }
}

void FrameRouter::route_frame(FrameState& state) {
  const std::optional<Topology> topology = view_.find_topology(state.frame->snapshot_id);
  if (!topology || topology->model_version != model_version_) {
    return;
  }
  const LoadShedding& shedding = view_.get_load_shedding();
  const std::tuple basis(topology->version, view_.get_placement_revision(), shedding.shed_fraction());
  if (std::exchange(state.routed_basis, basis) == basis) {
    return;
  }
  std::vector<Delivery> deliveries;
  const int feeder_count = topology->layout->feeders_size();
  for (int index = 0; index < feeder_count; ++index) {
    const FeederLayout& feeder = topology->layout->feeders(index);
    if (!has_stream(feeder, state.frame->stream) ||
        is_feeder_shed(shedding, state.frame->snapshot_id, index, feeder_count)) {
      continue;
    }
    const std::shared_ptr<const FeederRoutes> routes = routes_.find_or_load(feeder.plan());
    if (!routes) {
      state.routed_basis = {};
      continue;
    }
    std::vector<std::string> workers = view_.get_workers(feeder.feeder_id());
    std::erase_if(workers, [&](const std::string& worker) {
      return !state.sent_plan_digests[worker].insert(feeder.plan().digest()).second;
    });
    if (!workers.empty()) {
      deliveries.push_back({feeder, routes, view_.get_workers(feeder.feeder_id()).front(), std::move(workers)});
    }
  }
  run_task(
      environment_,
      [frame = state.frame, model_version = model_version_, deliveries = std::move(deliveries)] {
        return build_slice_batches(*frame, model_version, deliveries);
      },
      [&environment = environment_](const std::map<std::string, Envelope>& messages) {
        for (const auto& [worker, message] : messages) {
          environment.send_message(worker, message);
        }
      });
}

}  // namespace gridse::protocol
