#pragma once

// Derives last_fresh_snapshot_id from the previous estimate, so that it survives any restart. The source is its
// manifests if they are loaded, and otherwise its ZoneFreshness in etcd.

#include <span>

#include "cluster/cluster.h"
#include "records/layout_cache.h"

namespace gridse::protocol {

class FreshnessTracker {
 public:
  FreshnessTracker(Environment& environment, BlobClient& blobs, LayoutCache& layouts, const Callback& on_load);

  // Loads the newest publication in advance. Idempotent.
  void track_publication(const Publication& publication);
  // Ends the wait for the blobs of the tracked publication.
  void expire_load_deadline() { load_deadline_ = Duration::min(); }
  // Sets the field in every zone that `areas` list. Returns false if that must wait for the load. The field stays
  // absent if the previous estimate predates an upgrade or a restore, and its blobs are unavailable too.
  bool add_last_fresh_snapshots(std::span<AreaManifest> areas);
  // Keeps the ZoneFreshness of an estimate that may be committed, until a later publication is tracked.
  void add_proposal(const Publication& publication, const NetworkLayout& layout, std::span<AreaManifest> areas);
  // Returns the writes that belong in the commit of a proposal. That commit must fail unless `previous` is the newest
  // publication.
  [[nodiscard]] std::vector<PutOperation> make_freshness_writes(const Publication& previous,
                                                                const Publication& publication) const;
  // Of the newest tracked publication whose manifest has been loaded. Empty before the first.
  [[nodiscard]] const Manifest& get_previous_manifest() const { return *last_loaded_manifest_; }

 private:
  [[nodiscard]] bool is_loaded() const;
  void read_stored_freshness();

  Environment& environment_;
  Callback on_load_;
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
  // Present once etcd has been read for the tracked publication. It has another snapshot_id if that has none.
  std::optional<ZoneFreshness> stored_freshness_;
  std::vector<KeyValue> stored_parts_;
  bool is_reading_ = false;
  // Encoded FreshnessParts, by snapshot ID and manifest digest.
  std::map<std::pair<SnapshotId, Digest>, std::vector<std::string>> proposals_;
};

}  // namespace gridse::protocol
