#include "coordinator/commit/freshness_tracker.h"

#include <unordered_map>

#include "cluster/record_codec.h"
#include "cluster/timeouts.h"
#include "grid/types.h"
#include "records/log_reader.h"

namespace gridse::protocol {
namespace {

// An etcd transaction has at most 128 operations.
constexpr std::size_t kPartLimit = 100;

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

void copy_zones(const google::protobuf::RepeatedPtrField<StaleZone>& previous, const ZonesById& zones) {
  for (const StaleZone& zone : previous) {
    if (zones.contains(zone.zone_id())) {
      *zones.at(zone.zone_id()) = zone;
    }
  }
}

void copy_listed_zones(const AreaManifest& previous, const ZonesById& zones) {
  for (const FeederManifest& feeder : previous.feeders()) {
    copy_zones(feeder.stale_zones(), zones);
    copy_zones(feeder.unestimated_zones(), zones);
  }
}

void copy_stored_freshness(SnapshotId previous_id, const FreshnessPart& previous, const ZonesById& zones) {
  for (const FreshnessPart::Entry& entry : previous.entries()) {
    std::uint32_t zone_id = 0;
    for (const std::uint32_t delta : entry.zone_id_deltas()) {
      zone_id += delta;
      if (const auto zone = zones.find(static_cast<Id>(zone_id)); zone != zones.end()) {
        zone->second->set_last_fresh_snapshot_id(entry.last_fresh_snapshot_id() == 0 ? previous_id
                                                                                     : entry.last_fresh_snapshot_id());
      }
    }
  }
}

std::string encode_freshness_part(std::span<const Id> zone_ids, const ZonesById& listed_zones) {
  std::map<SnapshotId, std::vector<Id>> zone_ids_by_snapshot;
  for (const Id zone_id : zone_ids) {
    if (const auto listed = listed_zones.find(zone_id); listed == listed_zones.end()) {
      zone_ids_by_snapshot[0].push_back(zone_id);
    } else if (listed->second->has_last_fresh_snapshot_id()) {
      zone_ids_by_snapshot[listed->second->last_fresh_snapshot_id()].push_back(zone_id);
    }
  }
  FreshnessPart part;
  for (auto& [snapshot_id, ids] : zone_ids_by_snapshot) {
    FreshnessPart::Entry& entry = *part.add_entries();
    entry.set_last_fresh_snapshot_id(snapshot_id);
    std::ranges::sort(ids);
    for (std::uint32_t previous_id = 0; const Id zone_id : ids) {
      entry.add_zone_id_deltas(zone_id - std::exchange(previous_id, zone_id));
    }
  }
  return encode_record(std::move(part));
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
  for (std::size_t index = 0; index < stored_freshness_->part_count(); ++index) {
    copy_stored_freshness(snapshot_id_, decode_record<FreshnessPart>(stored_parts_.at(index).value), zones);
  }
  return true;
}

void FreshnessTracker::add_proposal(const Publication& publication, const NetworkLayout& layout,
                                    std::span<AreaManifest> areas) {
  std::vector<std::vector<Id>> zone_ids(std::min(layout.areas.size(), kPartLimit));
  for (const FeederLayout& feeder : layout.merged.feeders()) {
    std::ranges::copy(feeder.zone_ids(), std::back_inserter(zone_ids[feeder.area() % kPartLimit]));
  }
  const ZonesById listed_zones = index_zones(areas);
  std::vector<std::string> parts(zone_ids.size());
  std::ranges::transform(zone_ids, parts.begin(),
                         [&](const std::vector<Id>& ids) { return encode_freshness_part(ids, listed_zones); });
  std::erase_if(proposals_, [&](const auto& entry) {
    return entry.first.first != snapshot_id_ && entry.first.first < publication.snapshot_id();
  });
  proposals_[{publication.snapshot_id(), publication.manifest().digest()}] = std::move(parts);
}

std::vector<PutOperation> FreshnessTracker::make_freshness_writes(const Publication& previous,
                                                                  const Publication& publication) const {
  const std::vector<std::string>& parts = proposals_.at({publication.snapshot_id(), publication.manifest().digest()});
  ZoneFreshness freshness;
  freshness.set_snapshot_id(publication.snapshot_id());
  freshness.set_part_count(parts.size());
  std::vector<PutOperation> writes{{kFreshnessKey, encode_record(std::move(freshness))}};
  // Equal manifests have equal parts, whichever coordinator committed them.
  const auto stored = proposals_.find({previous.snapshot_id(), previous.manifest().digest()});
  for (std::size_t index = 0; index < parts.size(); ++index) {
    if (stored == proposals_.end() || index >= stored->second.size() || stored->second[index] != parts[index]) {
      writes.push_back({get_freshness_part_key(index), parts[index]});
    }
  }
  return writes;
}

// A barrier, because a lagging member's older value would count as none.
void FreshnessTracker::read_stored_freshness() {
  if (std::exchange(is_reading_, true)) {
    return;
  }
  environment_.run_transaction(
      {.on_success = {RangeOperation{kFreshnessKey},
                      RangeOperation{get_freshness_part_key(0), get_freshness_part_key(kPartLimit)},
                      PutOperation{kBarrierKey}}},
      [this, snapshot_id = snapshot_id_](const std::optional<TransactionResult>& result) {
        is_reading_ = false;
        if (result && snapshot_id == snapshot_id_) {
          const std::vector<KeyValue>& pairs = result->ranges.at(0);
          stored_freshness_ = pairs.empty() ? ZoneFreshness() : decode_record<ZoneFreshness>(pairs.front().value);
          stored_parts_ = result->ranges.at(1);
        }
        on_load_();
      });
}

bool FreshnessTracker::is_loaded() const {
  return previous_manifest_ && previous_layout_ && std::ranges::count(previous_areas_, nullptr) == 0;
}

}  // namespace gridse::protocol
