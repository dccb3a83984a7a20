#include "coordinator/commit/freshness_writer.h"

#include <unordered_map>

#include "area/previous_estimate.h"
#include "cluster/record_codec.h"
#include "grid/types.h"
#include "records/log_reader.h"

namespace gridse::protocol {
namespace {

using ZonesById = std::unordered_map<Id, const StaleZone*>;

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

void FreshnessWriter::add_proposal(const Publication& publication, const NetworkLayout& layout,
                                   const RangeCertificate& certificate) {
  ZonesById zones;
  for (const StaleZone& zone : certificate.listed_zones()) {
    zones[zone.zone_id()] = &zone;
  }
  std::vector<Part> parts(std::min(layout.areas.size(), kFreshnessPartLimit));
  for (std::size_t index = 0; index < parts.size(); ++index) {
    std::string digests;
    bool is_fresh = true;
    for (std::size_t area = index; area < layout.areas.size(); area += kFreshnessPartLimit) {
      digests += layout.index->areas(static_cast<int>(area)).layout().digest();
      is_fresh &= !certificate.manifest().areas(static_cast<int>(area)).lists_zones();
    }
    if (is_fresh && fresh_parts_[index].first == digests) {
      parts[index] = fresh_parts_[index].second;
      continue;
    }
    std::vector<Id> zone_ids;
    for (std::size_t area = index; area < layout.areas.size(); area += kFreshnessPartLimit) {
      for (const FeederLayout& feeder : layout.areas[area]->feeders()) {
        std::ranges::copy(feeder.zone_ids(), std::back_inserter(zone_ids));
      }
    }
    parts[index] = std::make_shared<const std::string>(encode_freshness_part(zone_ids, zones));
    if (is_fresh) {
      fresh_parts_[index] = {std::move(digests), parts[index]};
    }
  }
  // The proposals of the last earlier snapshot may include the newest publication.
  if (const auto first = proposals_.lower_bound({publication.snapshot_id(), Digest()}); first != proposals_.begin()) {
    proposals_.erase(proposals_.begin(), proposals_.lower_bound({std::prev(first)->first.first, Digest()}));
  }
  proposals_[{publication.snapshot_id(), publication.manifest().digest()}] = std::move(parts);
}

std::vector<PutOperation> FreshnessWriter::make_freshness_writes(const Publication& previous,
                                                                 const Publication& publication) const {
  const std::vector<Part>& parts = proposals_.at({publication.snapshot_id(), publication.manifest().digest()});
  ZoneFreshness freshness;
  freshness.set_snapshot_id(publication.snapshot_id());
  freshness.set_part_count(parts.size());
  std::vector<PutOperation> writes{{kFreshnessKey, encode_record(std::move(freshness))}};
  // Equal manifests have equal parts, whichever coordinator committed them.
  const auto stored = proposals_.find({previous.snapshot_id(), previous.manifest().digest()});
  for (std::size_t index = 0; index < parts.size(); ++index) {
    if (stored == proposals_.end() || index >= stored->second.size() || *stored->second[index] != *parts[index]) {
      writes.push_back({get_freshness_part_key(index), *parts[index]});
    }
  }
  return writes;
}

}  // namespace gridse::protocol
