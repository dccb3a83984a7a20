#pragma once

// Derives last_fresh_snapshot_id from the previous published manifest, so that it survives any restart.

#include "protocol/blob_cache.h"
#include "protocol/cluster.h"

namespace gridse::protocol {

class FreshnessTracker {
 public:
  FreshnessTracker(Environment& environment, BlobClient& blobs, const Callback& on_load);

  // Loads the newest publication in advance. Idempotent.
  void track_publication(const Publication& publication);
  // Sets the field in every zone that `manifest` lists. Returns false if that must wait for the load. If the previous
  // estimate cannot be read at all, for example because it has expired, the field stays absent.
  bool add_last_fresh_snapshots(Manifest& manifest) const;

 private:
  Environment& environment_;
  BlobCache<Manifest> manifests_;
  BlobCache<Layout> layouts_;
  SnapshotId snapshot_id_ = 0;
  Duration load_deadline_ = Duration::min();
  std::shared_ptr<const Manifest> previous_manifest_;
  std::shared_ptr<const Layout> previous_layout_;
};

}  // namespace gridse::protocol
