#include "protocol/coordinator/freshness_tracker.h"

#include <unordered_map>

#include "grid/types.h"
#include "protocol/log_reader.h"
#include "protocol/record_codec.h"
#include "protocol/timeouts.h"

namespace gridse::protocol {
namespace {

using ZonesById = std::unordered_map<Id, StaleZone*>;

ZonesById index_zones(std::span<AreaManifest> areas) {
  ZonesById zones;
  for (AreaManifest& area : areas) {
    for (FeederManifest& feeder : *area.mutable_feeders()) {
      for (auto* list : {feeder.mutable_stale_zones(), feeder.mutable_unestimated_zones()}) {
        for (StaleZone& zone : *list) {
          zones[zone.zone_id()] = &zone;
        }
      }
    }
  }
  return zones;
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

void copy_stored_freshness(const ZoneFreshness& previous, const ZonesById& zones) {
  for (int index = 0; index < previous.zone_ids_size(); ++index) {
    if (const auto zone = zones.find(previous.zone_ids(index)); zone != zones.end()) {
      zone->second->set_last_fresh_snapshot_id(previous.snapshot_id() - previous.ages_ms().at(index));
    }
  }
}

}  // namespace

FreshnessTracker::FreshnessTracker(Environment& environment, BlobClient& blobs, LayoutCache& layouts,
                                   const Callback& on_load)
    : environment_(environment),
      on_load_(on_load),
      manifests_(environment, blobs, decode_shared_record<Manifest>, on_load),
      area_manifests_(environment, blobs, decode_shared_record<AreaManifest>, on_load),
      layouts_(layouts) {}

void FreshnessTracker::track_publication(const Publication& publication) {
  if (std::exchange(snapshot_id_, publication.snapshot_id()) != publication.snapshot_id()) {
    load_deadline_ = environment_.get_monotonic_time() + kForegroundTransferTimeout;
    stored_freshness_.reset();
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

bool FreshnessTracker::add_last_fresh_snapshots(std::span<AreaManifest> areas) {
  const ZonesById zones = index_zones(areas);
  if (zones.empty() || snapshot_id_ == 0) {
    return true;
  }
  if (is_loaded()) {
    set_last_fresh_snapshots(snapshot_id_, previous_layout_->merged, zones);
    for (const std::shared_ptr<const AreaManifest>& area : previous_areas_) {
      copy_listed_zones(*area, zones);
    }
    return true;
  }
  if (!stored_freshness_) {
    read_stored_freshness();
    return false;
  }
  if (stored_freshness_->snapshot_id() != snapshot_id_) {
    return environment_.get_monotonic_time() >= load_deadline_;
  }
  copy_stored_freshness(*stored_freshness_, zones);
  return true;
}

void FreshnessTracker::add_proposal(const Publication& publication, const Layout& layout,
                                    std::span<AreaManifest> areas) {
  const SnapshotId snapshot_id = publication.snapshot_id();
  const ZonesById listed_zones = index_zones(areas);
  ZoneFreshness freshness;
  freshness.set_snapshot_id(snapshot_id);
  for (const FeederLayout& feeder : layout.feeders()) {
    for (const Id zone_id : feeder.zone_ids()) {
      const auto listed = listed_zones.find(zone_id);
      if (const bool is_fresh = listed == listed_zones.end();
          is_fresh || listed->second->has_last_fresh_snapshot_id()) {
        freshness.add_zone_ids(zone_id);
        freshness.add_ages_ms(is_fresh ? 0 : snapshot_id - listed->second->last_fresh_snapshot_id());
      }
    }
  }
  proposals_.erase(proposals_.begin(), proposals_.lower_bound({snapshot_id, {}}));
  proposals_[{snapshot_id, publication.manifest().digest()}] = encode_record(std::move(freshness));
}

PutOperation FreshnessTracker::make_freshness_write(const Publication& publication) const {
  return {kFreshnessKey, proposals_.at({publication.snapshot_id(), publication.manifest().digest()})};
}

// A barrier, because a lagging member's older value would count as none.
void FreshnessTracker::read_stored_freshness() {
  if (std::exchange(is_reading_, true)) {
    return;
  }
  environment_.run_transaction(
      {.on_success = {RangeOperation{kFreshnessKey}, PutOperation{kBarrierKey}}},
      [this, snapshot_id = snapshot_id_](const std::optional<TransactionResult>& result) {
        is_reading_ = false;
        if (result && snapshot_id == snapshot_id_) {
          const std::vector<KeyValue>& pairs = result->ranges.at(0);
          stored_freshness_ = pairs.empty() ? ZoneFreshness() : decode_record<ZoneFreshness>(pairs.front().value);
        }
        on_load_();
      });
}

bool FreshnessTracker::is_loaded() const {
  return previous_manifest_ && previous_layout_ && std::ranges::count(previous_areas_, nullptr) == 0;
}

}  // namespace gridse::protocol
