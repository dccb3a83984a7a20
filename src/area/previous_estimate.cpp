#include "area/previous_estimate.h"

#include <numeric>

#include "cluster/log_keys.h"
#include "cluster/record_codec.h"

namespace gridse::protocol {
namespace {

using ListedZones = std::unordered_map<Id, StaleZone*>;

ListedZones index_listed_zones(AreaManifest& area) {
  ListedZones zones;
  for (FeederManifest& feeder : *area.mutable_feeders()) {
    for (auto* list : {feeder.mutable_stale_zones(), feeder.mutable_unestimated_zones()}) {
      for (StaleZone& zone : *list) {
        zones[zone.zone_id()] = &zone;
      }
    }
  }
  return zones;
}

// Returns how many of `zones` the previous area has.
std::size_t copy_area_freshness(SnapshotId previous_id, const Layout& layout, const AreaManifest& manifest,
                                const ListedZones& zones) {
  std::size_t count = 0;
  for (const FeederLayout& feeder : layout.feeders()) {
    for (const Id zone_id : feeder.zone_ids()) {
      if (const auto zone = zones.find(zone_id); zone != zones.end()) {
        zone->second->set_last_fresh_snapshot_id(previous_id);
        ++count;
      }
    }
  }
  for (const FeederManifest& feeder : manifest.feeders()) {
    for (const auto* list : {&feeder.stale_zones(), &feeder.unestimated_zones()}) {
      for (const StaleZone& listed : *list) {
        if (const auto zone = zones.find(listed.zone_id()); zone != zones.end()) {
          *zone->second = listed;
        }
      }
    }
  }
  return count;
}

std::vector<std::uint32_t> list_node_ids(const Layout& layout) {
  std::vector<std::uint32_t> node_ids;
  for (const FeederContents& contents : layout.contents()) {
    for (const FeederContents::Member& member : contents.members()) {
      std::partial_sum(member.node_id_deltas().begin(), member.node_id_deltas().end(), std::back_inserter(node_ids));
    }
  }
  std::ranges::sort(node_ids);
  return node_ids;
}

void copy_stored_freshness(SnapshotId previous_id, const FreshnessPart& previous, const ListedZones& zones) {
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

}  // namespace

PreviousEstimate::PreviousEstimate(Environment& environment, BlobClient& blobs, ClusterView& view,
                                   const Callback& on_load)
    : environment_(environment),
      view_(view),
      on_load_(on_load),
      manifests_(environment, blobs, decode_shared_record<Manifest>, on_load),
      area_manifests_(environment, blobs, decode_shared_record<AreaManifest>, on_load) {}

void PreviousEstimate::track_publication(std::span<const Index> areas) {
  const std::optional<CommitEntry>& head = view_.get_heads().commit;
  if (!head || !head->record.has_last_publication()) {
    return;
  }
  const Publication& publication = head->record.last_publication();
  if (std::exchange(snapshot_id_, publication.snapshot_id()) != publication.snapshot_id()) {
    load_deadline_ = environment_.get_monotonic_time() + kForegroundTransferTimeout;
    stored_freshness_.reset();
    manifests_.evict_idle_entries();
    area_manifests_.evict_idle_entries();
  }
  manifest_ = manifests_.find_or_load(publication.manifest());
  last_loaded_manifest_ = manifest_ ? manifest_ : last_loaded_manifest_;
  index_ = view_.get_layouts().find_index(publication.layout());
  std::ranges::for_each(areas, std::bind_front(&PreviousEstimate::find_area_parts, this));
}

std::optional<PreviousEstimate::AreaParts> PreviousEstimate::find_area_parts(Index area) {
  if (!manifest_ || !index_) {
    return std::nullopt;
  }
  if (std::cmp_greater_equal(area, index_->areas_size())) {
    return AreaParts{std::make_shared<const Layout>(), std::make_shared<const AreaManifest>()};
  }
  const Manifest::Entry& entry = manifest_->areas(static_cast<int>(area));
  AreaParts parts{view_.get_layouts().find_area(*index_, area), entry.lists_zones()
                                                                    ? area_manifests_.find_or_load(entry.manifest())
                                                                    : std::make_shared<const AreaManifest>()};
  return parts.layout && parts.manifest ? std::optional(parts) : std::nullopt;
}

// A zone comes from another area only with its nodes or with a new model, and that area's layout has then changed.
bool PreviousEstimate::copy_from_manifests(const LayoutIndex& index, Index area, const Layout& layout,
                                           const ZonesById& zones) {
  const std::optional<AreaParts> own = find_area_parts(area);
  if (!own) {
    return false;
  }
  if (copy_area_freshness(snapshot_id_, *own->layout, *own->manifest, zones) == zones.size() ||
      (index.directory().digest() == index_->directory().digest() &&
       std::ranges::includes(list_node_ids(*own->layout), list_node_ids(layout)))) {
    return true;
  }
  bool is_loaded = true;
  for (int other = 0; other < index_->areas_size(); ++other) {
    if (other < index.areas_size() && index.areas(other).layout().digest() == index_->areas(other).layout().digest()) {
      continue;
    }
    if (const std::optional<AreaParts> parts = find_area_parts(other)) {
      copy_area_freshness(snapshot_id_, *parts->layout, *parts->manifest, zones);
    } else {
      is_loaded = false;
    }
  }
  return is_loaded;
}

bool PreviousEstimate::add_last_fresh_snapshots(const LayoutIndex& index, Index area, const Layout& layout,
                                                AreaManifest& manifest) {
  track_publication();
  const ZonesById zones = index_listed_zones(manifest);
  if (zones.empty() || snapshot_id_ == 0 || copy_from_manifests(index, area, layout, zones)) {
    return true;
  }
  if (!stored_freshness_) {
    read_stored_freshness();
    return false;
  }
  if (stored_freshness_->snapshot_id() != snapshot_id_) {
    return environment_.get_monotonic_time() >= load_deadline_;
  }
  for (std::size_t part = 0; part < stored_freshness_->part_count(); ++part) {
    copy_stored_freshness(snapshot_id_, decode_record<FreshnessPart>(stored_parts_.at(part).value), zones);
  }
  return true;
}

// A barrier, because a lagging member's older value would count as none.
void PreviousEstimate::read_stored_freshness() {
  if (std::exchange(is_reading_, true)) {
    return;
  }
  environment_.run_transaction(
      {.on_success = {RangeOperation{kFreshnessKey},
                      RangeOperation{get_freshness_part_key(0), get_freshness_part_key(kFreshnessPartLimit)},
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

}  // namespace gridse::protocol
