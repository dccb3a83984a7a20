#pragma once

// One FrameRouter, with its sensor catalog, per model and area. Those of this gateway's areas are loaded in advance.
// Any other is loaded by its first frame, and released when its frames cease.

#include "gateway/frame_router.h"
#include "gateway/freeze_exchange.h"
#include "records/model/model_history.h"

namespace gridse::protocol {

// What decoding and routing the streams of one area requires.
struct AreaModel {
  TopologyVersion version = 0;
  std::shared_ptr<const Directory> directory;
  std::shared_ptr<const grid::FrameCatalog> catalog;
  std::shared_ptr<const ModelActivation> activation;
  std::unique_ptr<FrameRouter> router;
  std::unique_ptr<FreezeExchange> freezes;
  Duration last_use_time{};
};

struct ModelStream {
  TopologyVersion model_version = 0;
  Index index = 0;
  Index area = 0;
};

class RouterPool {
 public:
  using OutdatedFrameHandler = std::function<void(const std::string& stream, const Frame&)>;
  using ReleaseHandler = std::function<void(const AreaModel&, const Frame&)>;

  RouterPool(Environment& environment, const ClusterDescription& cluster, BlobClient& blobs, ClusterView& view,
             const Callback& on_load);

  // Returns nullptr while the model is loading. A decided snapshot gets the model of the first undecided one, and an
  // unknown stream that of any area.
  const AreaModel* find_or_load_model(SnapshotId snapshot_id, std::string_view stream);
  // Returns the mappings to that model from the others up to the newest, or nullptr while they are loading.
  std::shared_ptr<const ModelMappings> find_mappings(TopologyVersion model_version);
  // Returns std::nullopt if `stream` is unknown or the directory is loading.
  std::optional<ModelStream> find_model_stream(SnapshotId snapshot_id, std::string_view stream);
  // Returns the snapshot's, or while that is loading an earlier one of the model. Null for an outdated model.
  std::shared_ptr<const LayoutIndex> find_index(SnapshotId snapshot_id, TopologyVersion model_version);
  // Called when the view has changed or a blob is loaded. Removes the frames whose snapshot now has another model.
  void update_routers(const OutdatedFrameHandler& on_outdated_frame);

  // Gives the frozen values of `frame`, which was decoded under `model`, their qualifier.
  void mark_frame(const AreaModel& model, Frame& frame) const;
  // Marks and routes the waiting frames up to `last_snapshot_id`, in the order of their snapshots.
  void release_frames(SnapshotId last_snapshot_id, const ReleaseHandler& on_release) const;
  // Passes `readings` to the models that are loaded now, or until this gateway's areas are.
  void restore_frozen_readings(grid::FrozenReadings readings);

  // Both ignore an area that is not loaded.
  void handle_routed_frames(const FrameNotice& notice) const;
  void handle_overdue_values(const std::string& sender, const Envelope& message) const;

  void visit_routers(const std::function<void(FrameRouter&)>& visit) const;
  // Whether the routes of this gateway's areas have been loaded once.
  [[nodiscard]] bool is_ready() const;

 private:
  const TopologyRecord* find_record(SnapshotId snapshot_id);
  // Returns the model version of the newest estimate, or 0 unless its directory is loaded.
  [[nodiscard]] TopologyVersion find_published_model() const;
  std::shared_ptr<const Directory> find_directory(const TopologyRecord& record);
  const AreaModel* find_or_load_area(const TopologyRecord& record, Index area);
  [[nodiscard]] std::vector<std::string> list_area_gateways(Index area) const;
  // Has an effect only once per model. No earlier model may mark a frame afterwards.
  void continue_histories(const AreaModel& model) const;
  void load_own_areas(const TopologyRecord& record);

  Environment& environment_;
  const ClusterDescription& cluster_;
  BlobClient& blobs_;
  ClusterView& view_;
  BlobCache<grid::FrameCatalog> catalogs_;
  // By model version, and by model version and area.
  std::map<TopologyVersion, std::shared_ptr<const Directory>> directories_;
  std::map<TopologyVersion, std::shared_ptr<const LayoutIndex>> indices_;
  std::map<TopologyVersion, std::shared_ptr<const ModelMappings>> mappings_;
  std::map<std::pair<TopologyVersion, Index>, AreaModel> models_;
  // The keys of the areas that load_own_areas loaded last.
  std::optional<std::vector<std::pair<TopologyVersion, Index>>> own_keys_;
  grid::FrozenReadings restored_readings_;
  bool was_ready_ = false;
};

}  // namespace gridse::protocol
