#pragma once

// Derives last_fresh_snapshot_id from the previous published manifest, so that it survives any restart.

#include <span>

#include "protocol/cluster.h"
#include "protocol/layout_cache.h"

namespace gridse::protocol {

class FreshnessTracker {
 public:
  FreshnessTracker(Environment& environment, BlobClient& blobs, LayoutCache& layouts, const Callback& on_load);

  // Loads the newest publication in advance. Idempotent.
  void track_publication(const Publication& publication);
  // Ends the wait for the tracked publication.
  void expire_load_deadline() { load_deadline_ = Duration::min(); }
  // Sets the field in every zone that `areas` list. Returns false if that must wait for the load. If the previous
  // estimate cannot be read at all, for example because it has expired, the field stays absent.
  bool add_last_fresh_snapshots(std::span<AreaManifest> areas) const;
  // Of the newest tracked publication whose manifest has been loaded. Empty before the first.
  [[nodiscard]] const Manifest& get_previous_manifest() const { return *last_loaded_manifest_; }

 private:
  [[nodiscard]] bool is_loaded() const;

  Environment& environment_;
  BlobCache<Manifest> manifests_;
  BlobCache<AreaManifest> area_manifests_;
  LayoutCache& layouts_;
  SnapshotId snapshot_id_ = 0;
  Duration load_deadline_ = Duration::min();
  std::shared_ptr<const Manifest> previous_manifest_;
  // Only those that list a zone. An entry is null while it is loading.
  std::vector<std::shared_ptr<const AreaManifest>> previous_areas_;
  std::shared_ptr<const Manifest> last_loaded_manifest_ = std::make_shared<const Manifest>();
  std::shared_ptr<const NetworkLayout> previous_layout_;
};

}  // namespace gridse::protocol
