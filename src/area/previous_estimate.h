#pragma once

// What an area needs of the newest published estimate, so that it survives any restart: the absent streams, and when
// each zone was last fresh. The source of the latter is that estimate's manifests if they are loaded, and otherwise its
// ZoneFreshness in etcd.

#include <set>

#include "records/cluster_view.h"

namespace gridse::protocol {

// An etcd transaction has at most 128 operations.
inline constexpr std::size_t kFreshnessPartLimit = 100;

class PreviousEstimate {
 public:
  PreviousEstimate(Environment& environment, BlobClient& blobs, ClusterView& view, const Callback& on_load);

  // Loads the view's newest publication in advance, with the parts of `areas`. Idempotent.
  void track_publication(std::span<const Index> areas = {});
  // Ends the wait for the blobs of the tracked publication.
  void expire_load_deadline() { load_deadline_ = Duration::min(); }
  // Sets the field in every zone that `manifest` lists. Returns false if that must wait for a load. The field stays
  // absent if the previous estimate predates an upgrade or a restore, and its blobs are unavailable too.
  bool add_last_fresh_snapshots(const LayoutIndex& index, Index area, const Layout& layout, AreaManifest& manifest);
  // Of the newest tracked publication whose manifest has been loaded. Empty before the first.
  [[nodiscard]] const Manifest& get_manifest() const { return *last_loaded_manifest_; }

 private:
  using ZonesById = std::unordered_map<Id, StaleZone*>;

  struct AreaParts {
    std::shared_ptr<const Layout> layout;
    // Empty unless it lists a zone.
    std::shared_ptr<const AreaManifest> manifest;
  };

  // Returns std::nullopt while they are loading. The parts of an area that the estimate lacks are empty.
  std::optional<AreaParts> find_area_parts(Index area);
  // Returns false while a blob is loading.
  bool copy_from_manifests(const LayoutIndex& index, Index area, const Layout& layout, const ZonesById& zones);
  void read_stored_freshness();

  Environment& environment_;
  ClusterView& view_;
  Callback on_load_;
  BlobCache<Manifest> manifests_;
  BlobCache<AreaManifest> area_manifests_;

  SnapshotId snapshot_id_ = 0;
  Duration load_deadline_ = Duration::min();
  // Both are null while they are loading.
  std::shared_ptr<const Manifest> manifest_;
  std::shared_ptr<const LayoutIndex> index_;
  std::shared_ptr<const Manifest> last_loaded_manifest_ = std::make_shared<const Manifest>();
  // Present once etcd has been read for the tracked publication. It has another snapshot_id if that has none.
  std::optional<ZoneFreshness> stored_freshness_;
  std::vector<KeyValue> stored_parts_;
  bool is_reading_ = false;
};

}  // namespace gridse::protocol
