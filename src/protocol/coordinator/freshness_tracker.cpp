#include "protocol/coordinator/freshness_tracker.h"

#include <unordered_map>

#include "grid/types.h"
#include "protocol/record_codec.h"

namespace gridse::protocol {
namespace {

constexpr Duration kLoadTimeout{5000};

using ZonesById = std::unordered_map<Id, StaleZone*>;

ZonesById index_zones(Manifest& manifest) {
  ZonesById zones;
  for (FeederManifest& feeder : *manifest.mutable_feeders()) {
    for (auto* list : {feeder.mutable_stale_zones(), feeder.mutable_unestimated_zones()}) {
      for (StaleZone& zone : *list) {
        zones[zone.zone_id()] = &zone;
      }
    }
  }
  return zones;
}

void copy_last_fresh_snapshots(SnapshotId previous_id, const FeederManifest& previous, const FeederLayout& layout,
                               const ZonesById& zones) {
  for (const Id zone_id : layout.zone_ids()) {
    if (zones.contains(zone_id)) {
      zones.at(zone_id)->set_last_fresh_snapshot_id(previous_id);
    }
  }
  for (const auto* list : {&previous.stale_zones(), &previous.unestimated_zones()}) {
    for (const StaleZone& zone : *list) {
      if (zones.contains(zone.zone_id())) {
        *zones.at(zone.zone_id()) = zone;
      }
    }
  }
}

}  // namespace

FreshnessTracker::FreshnessTracker(Environment& environment, BlobClient& blobs, const Callback& on_load)
    : environment_(environment),
      manifests_(environment, blobs, decode_shared_record<Manifest>, on_load),
      layouts_(environment, blobs, decode_shared_record<Layout>, on_load) {}

void FreshnessTracker::track_publication(const Publication& publication) {
  if (std::exchange(snapshot_id_, publication.snapshot_id()) != publication.snapshot_id()) {
    load_deadline_ = environment_.get_monotonic_time() + kLoadTimeout;
  }
  previous_manifest_ = manifests_.find_or_load(publication.manifest());
  previous_layout_ = layouts_.find_or_load(publication.layout());
  manifests_.evict_idle_entries();
  layouts_.evict_idle_entries();
}

bool FreshnessTracker::add_last_fresh_snapshots(Manifest& manifest) const {
  const ZonesById zones = index_zones(manifest);
  if (!previous_manifest_ || !previous_layout_) {
    return zones.empty() || environment_.get_monotonic_time() >= load_deadline_;
  }
  for (int index = 0; index < previous_manifest_->feeders_size(); ++index) {
    copy_last_fresh_snapshots(snapshot_id_, previous_manifest_->feeders(index), previous_layout_->feeders(index),
                              zones);
  }
  return true;
}

}  // namespace gridse::protocol
