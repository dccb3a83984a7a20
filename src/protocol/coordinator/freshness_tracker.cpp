#include "protocol/coordinator/freshness_tracker.h"

#include <unordered_map>

#include "grid/types.h"
#include "protocol/record_codec.h"
#include "protocol/timeouts.h"

namespace gridse::protocol {
namespace {

using ZonesById = std::unordered_map<Id, StaleZone*>;

void index_zones(AreaManifest& area, ZonesById& zones) {
  for (FeederManifest& feeder : *area.mutable_feeders()) {
    for (auto* list : {feeder.mutable_stale_zones(), feeder.mutable_unestimated_zones()}) {
      for (StaleZone& zone : *list) {
        zones[zone.zone_id()] = &zone;
      }
    }
  }
}

void set_last_fresh_snapshots(SnapshotId previous_id, const Layout& previous, const ZonesById& zones) {
  for (const FeederLayout& feeder : previous.feeders()) {
    for (const Id zone_id : feeder.zone_ids()) {
      if (const auto zone = zones.find(zone_id); zone != zones.end()) {
        zone->second->set_last_fresh_snapshot_id(previous_id);
      }
    }
  }
}

void copy_listed_zones(const AreaManifest& previous, const ZonesById& zones) {
  for (const FeederManifest& feeder : previous.feeders()) {
    for (const auto* list : {&feeder.stale_zones(), &feeder.unestimated_zones()}) {
      for (const StaleZone& zone : *list) {
        if (zones.contains(zone.zone_id())) {
          *zones.at(zone.zone_id()) = zone;
        }
      }
    }
  }
}

}  // namespace

FreshnessTracker::FreshnessTracker(Environment& environment, BlobClient& blobs, LayoutCache& layouts,
                                   const Callback& on_load)
    : environment_(environment),
      manifests_(environment, blobs, decode_shared_record<Manifest>, on_load),
      area_manifests_(environment, blobs, decode_shared_record<AreaManifest>, on_load),
      layouts_(layouts) {}

void FreshnessTracker::track_publication(const Publication& publication) {
  if (std::exchange(snapshot_id_, publication.snapshot_id()) != publication.snapshot_id()) {
    load_deadline_ = environment_.get_monotonic_time() + kForegroundTransferTimeout;
  } else if (is_loaded()) {
    return;
  }
  previous_manifest_ = manifests_.find_or_load(publication.manifest());
  if (previous_manifest_) {
    last_loaded_manifest_ = previous_manifest_;
  }
  previous_layout_ = layouts_.find_network_layout(publication.layout());
  previous_areas_.clear();
  for (const Manifest::Entry& area :
       (previous_manifest_ ? *previous_manifest_ : Manifest::default_instance()).areas()) {
    if (area.lists_zones()) {
      previous_areas_.push_back(area_manifests_.find_or_load(area.manifest()));
    }
  }
  manifests_.evict_idle_entries();
  area_manifests_.evict_idle_entries();
}

bool FreshnessTracker::add_last_fresh_snapshots(std::span<AreaManifest> areas) const {
  ZonesById zones;
  for (AreaManifest& area : areas) {
    index_zones(area, zones);
  }
  if (zones.empty() || !is_loaded()) {
    return zones.empty() || environment_.get_monotonic_time() >= load_deadline_;
  }
  set_last_fresh_snapshots(snapshot_id_, previous_layout_->merged, zones);
  for (const std::shared_ptr<const AreaManifest>& area : previous_areas_) {
    copy_listed_zones(*area, zones);
  }
  return true;
}

bool FreshnessTracker::is_loaded() const {
  return previous_manifest_ && previous_layout_ && std::ranges::count(previous_areas_, nullptr) == 0;
}

}  // namespace gridse::protocol
