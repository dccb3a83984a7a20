#include "gateway/router_pool.h"

#include "cluster/areas.h"
#include "grid/sensor_catalog_codec.h"

namespace gridse::protocol {

RouterPool::RouterPool(Environment& environment, const ClusterDescription& cluster, BlobClient& blobs,
                       ClusterView& view, const Callback& on_load)
    : environment_(environment),
      cluster_(cluster),
      blobs_(blobs),
      view_(view),
      catalogs_(
          environment, blobs,
          [](const std::string& bytes) {
            return std::make_shared<const grid::FrameCatalog>(grid::decode_sensor_catalog(bytes));
          },
          on_load) {}

const AreaModel* RouterPool::find_or_load_model(SnapshotId snapshot_id, std::string_view stream) {
  const TopologyRecord* record = find_record(snapshot_id);
  const std::shared_ptr<const Directory> directory = record != nullptr ? find_directory(*record) : nullptr;
  if (!directory) {
    return nullptr;
  }
  const std::optional<Index> index = find_stream(*directory, stream);
  return find_or_load_area(*record, index ? directory->stream_areas(static_cast<int>(*index)) : 0);
}

std::shared_ptr<const ModelMappings> RouterPool::find_mappings(TopologyVersion model_version) {
  const TopologyRecord* newest = find_record(std::numeric_limits<SnapshotId>::max());
  std::shared_ptr<const ModelMappings>& mappings = mappings_[model_version];
  if (newest != nullptr && (!mappings || mappings->get_newest_model_version() < newest->model_version())) {
    const std::shared_ptr<const ModelActivation> activation = view_.find_activation(*newest);
    mappings = activation ? std::make_shared<const ModelMappings>(*activation, *newest, model_version) : nullptr;
  }
  return mappings;
}

TopologyVersion RouterPool::find_published_model() const {
  const std::optional<CommitEntry>& head = view_.get_heads().commit;
  const auto next = directories_.upper_bound(head ? head->record.last_publication().topology_version() : 0);
  return next == directories_.begin() || !std::prev(next)->second ? 0 : std::prev(next)->first;
}

// The areas know the streams of a published model, but never those of one that is replaced before its first snapshot.
std::optional<ModelStream> RouterPool::find_model_stream(SnapshotId snapshot_id, std::string_view stream) {
  TopologyVersion version = snapshot_id <= view_.get_decided_snapshot_id() ? find_published_model() : 0;
  if (version == 0) {
    const TopologyRecord* record = find_record(snapshot_id);
    if (record == nullptr || !find_directory(*record)) {
      return std::nullopt;
    }
    version = record->model_version();
  }
  const Directory& directory = *directories_.at(version);
  const std::optional<Index> index = find_stream(directory, stream);
  if (!index) {
    return std::nullopt;
  }
  return ModelStream{version, *index, directory.stream_areas(static_cast<int>(*index))};
}

std::shared_ptr<const LayoutIndex> RouterPool::find_index(SnapshotId snapshot_id, TopologyVersion model_version) {
  if (const TopologyRecord* record = find_record(snapshot_id);
      record != nullptr && record->model_version() == model_version) {
    const SnapshotId undecided_id = std::max(snapshot_id, view_.get_decided_snapshot_id() + cluster_.period.count());
    if (auto index = view_.get_layouts().find_index(
            select_layout(view_.get_planned_layouts(), *record, undecided_id).layout())) {
      indices_[model_version] = std::move(index);
    }
  }
  const auto entry = indices_.find(model_version);
  return entry == indices_.end() ? nullptr : entry->second;
}

void RouterPool::update_routers(const OutdatedFrameHandler& on_outdated_frame) {
  const auto load_newest_areas = [this] {
    if (const TopologyRecord* newest = find_record(std::numeric_limits<SnapshotId>::max())) {
      load_own_areas(*newest);
    }
  };
  load_newest_areas();
  for (const auto& [key, model] : models_) {
    for (const std::shared_ptr<const Frame>& frame : model.router->take_outdated_frames()) {
      on_outdated_frame(model.directory->stream_names(static_cast<int>(frame->stream)), *frame);
    }
    model.router->schedule_routing();
  }
  if (const TopologyRecord* oldest = find_record(0)) {
    load_own_areas(*oldest);
    const auto is_outdated = [oldest, published = find_published_model()](const auto& entry) {
      return entry.first < oldest->model_version() && entry.first != published;
    };
    std::erase_if(directories_, is_outdated);
    std::erase_if(indices_, is_outdated);
    std::erase_if(mappings_, is_outdated);
    for (const auto& [key, model] : models_) {
      if (model.version == oldest->model_version()) {
        continue_histories(model);
      }
    }
    const bool are_own_areas_loaded = own_keys_ && std::ranges::all_of(*own_keys_, [&](const auto& key) {
                                        return key.first == oldest->model_version() && models_.contains(key);
                                      });
    if (are_own_areas_loaded) {
      restored_readings_ = {};
    }
    // An outdated model keeps its sensors' histories for the areas of its successor that are still to be loaded.
    const Duration oldest_use_time = environment_.get_monotonic_time() - (2 * cluster_.get_frame_lead_limit());
    std::erase_if(models_, [&](const auto& entry) {
      const AreaModel& model = entry.second;
      return model.router->get_byte_count() == 0 && model.last_use_time < oldest_use_time &&
             (model.version >= oldest->model_version() || are_own_areas_loaded);
    });
  }
  // is_ready checks the areas loaded last, and only the newest model's routers load their routes without a frame.
  load_newest_areas();
  catalogs_.evict_idle_entries();
}

void RouterPool::visit_routers(const std::function<void(FrameRouter&)>& visit) const {
  for (const auto& [key, model] : models_) {
    visit(*model.router);
  }
}

const TopologyRecord* RouterPool::find_record(SnapshotId snapshot_id) {
  return view_.find_topology_record(std::max(snapshot_id, view_.get_decided_snapshot_id() + cluster_.period.count()));
}

std::shared_ptr<const Directory> RouterPool::find_directory(const TopologyRecord& record) {
  std::shared_ptr<const Directory>& directory = directories_[record.model_version()];
  if (const auto index = directory ? nullptr : view_.get_layouts().find_index(record.base_layout())) {
    directory = view_.get_layouts().find_directory(*index);
    indices_[record.model_version()] = index;
  }
  return directory;
}

const AreaModel* RouterPool::find_or_load_area(const TopologyRecord& record, Index area) {
  const TopologyVersion version = record.model_version();
  if (!models_.contains({version, area})) {
    const std::shared_ptr<const Directory>& directory = directories_.at(version);
    const auto catalog = catalogs_.find_or_load(directory->areas(static_cast<int>(area)).catalog());
    const auto activation = view_.find_activation(record);
    const auto mappings = find_mappings(version);
    if (!catalog || !activation || !mappings) {
      return nullptr;
    }
    auto router = std::make_unique<FrameRouter>(environment_, blobs_, view_, version, area, directory, catalog,
                                                list_area_gateways(area));
    router->schedule_routing();
    auto freezes = std::make_unique<FreezeExchange>(
        environment_, list_area_gateways(area),
        AreaCatalog{version, area, static_cast<Index>(directory->areas_size()), catalog, mappings});
    freezes->restore_verdicts(restored_readings_);
    models_[{version, area}] = {version, directory, catalog, activation, std::move(router), std::move(freezes)};
  }
  AreaModel& model = models_.at({version, area});
  model.last_use_time = environment_.get_monotonic_time();
  return &model;
}

std::vector<std::string> RouterPool::list_area_gateways(Index area) const {
  const std::vector<NodeDescription> gateways = cluster_.get_nodes(NodeRole::kGateway);
  std::vector<std::string> area_gateways;
  for (const std::size_t gateway : select_area_gateways(gateways, area, cluster_.get_quorums().twin_count)) {
    area_gateways.push_back(gateways[gateway].name);
  }
  return area_gateways;
}

void RouterPool::continue_histories(const AreaModel& model) const {
  if (model.freezes->has_continued_histories()) {
    return;
  }
  std::vector<const FreezeExchange*> sources;
  for (const auto& [key, earlier] : std::ranges::subrange(models_.begin(), models_.lower_bound({model.version, 0}))) {
    sources.push_back(earlier.freezes.get());
  }
  model.freezes->continue_histories(sources);
}

void RouterPool::mark_frame(const AreaModel& model, Frame& frame) const {
  continue_histories(model);
  model.freezes->mark_frame(frame.catalog_stream, frame.snapshot_id, frame.readings);
  frame.steps = model.freezes->find_steps(frame.catalog_stream, frame.snapshot_id, frame.readings,
                                          model.router->list_step_sensors(frame));
}

void RouterPool::release_frames(SnapshotId last_snapshot_id, const ReleaseHandler& on_release) const {
  for (const AreaModel& model : models_ | std::views::values) {
    model.router->release_frames(last_snapshot_id, [&](Frame& frame) {
      mark_frame(model, frame);
      on_release(model, frame);
    });
  }
}

void RouterPool::handle_routed_frames(const FrameNotice& notice) const {
  if (const auto model = models_.find({notice.model_version(), notice.areas().at(0)}); model != models_.end()) {
    model->second.router->record_routed_frames(notice);
  }
}

void RouterPool::handle_overdue_values(const std::string& sender, const Envelope& message) const {
  const OverdueValues& values = message.overdue_values();
  if (const auto model = models_.find({values.model_version(), values.area()}); model != models_.end()) {
    model->second.freezes->handle_message(sender, message);
  }
}

void RouterPool::restore_frozen_readings(grid::FrozenReadings readings) {
  restored_readings_ = std::move(readings);
  for (const auto& [key, model] : models_) {
    model.freezes->restore_verdicts(restored_readings_);
  }
}

void RouterPool::load_own_areas(const TopologyRecord& record) {
  const std::shared_ptr<const Directory> directory = find_directory(record);
  if (!directory) {
    return;
  }
  was_ready_ = is_ready();
  own_keys_.emplace();
  for (const Index area : list_gateway_areas(cluster_, environment_.get_node_name(), directory->areas_size())) {
    own_keys_->emplace_back(record.model_version(), area);
    find_or_load_area(record, area);
  }
}

bool RouterPool::is_ready() const {
  const auto is_loaded = [this](const auto& key) {
    return models_.contains(key) && models_.at(key).router->is_ready() && models_.at(key).freezes->is_loaded();
  };
  return was_ready_ || (own_keys_ && std::ranges::all_of(*own_keys_, is_loaded));
}

}  // namespace gridse::protocol
