#include "protocol/coordinator/stale_zones.h"

#include <algorithm>
#include <unordered_map>

#include "grid/types.h"
#include "protocol/record_codec.h"

namespace gridse::protocol {
namespace {

void copy_last_fresh_snapshots(const Manifest& previous, const Layout& previous_layout, Manifest& manifest) {
  std::unordered_map<Id, StaleZone*> stale_zones;
  for (FeederManifest& feeder : *manifest.mutable_feeders()) {
    for (StaleZone& zone : *feeder.mutable_stale_zones()) {
      stale_zones[zone.zone_id()] = &zone;
    }
  }
  for (int feeder = 0; feeder < previous.feeders_size(); ++feeder) {
    for (const Id zone_id : previous_layout.feeders(feeder).zone_ids()) {
      if (stale_zones.contains(zone_id)) {
        stale_zones[zone_id]->set_last_fresh_snapshot_id(previous.snapshot_id());
      }
    }
    for (const StaleZone& zone : previous.feeders(feeder).stale_zones()) {
      if (stale_zones.contains(zone.zone_id())) {
        *stale_zones[zone.zone_id()] = zone;
      }
    }
  }
}

}  // namespace

void add_last_fresh_snapshots(BlobClient& blobs, const Publication& previous, Duration timeout, Manifest manifest,
                              const std::function<void(Manifest)>& callback) {
  const auto is_fresh = [](const FeederManifest& feeder) { return feeder.stale_zones().empty(); };
  if (!previous.has_manifest() || std::ranges::all_of(manifest.feeders(), is_fresh)) {
    callback(std::move(manifest));
    return;
  }
  blobs.get_blobs(
      {previous.manifest(), previous.layout()}, timeout,
      [manifest = std::move(manifest), callback](const std::vector<std::optional<std::string>>& contents) mutable {
        const std::optional<std::string>& manifest_bytes = contents.front();
        const std::optional<std::string>& layout_bytes = contents.back();
        if (manifest_bytes && layout_bytes) {
          copy_last_fresh_snapshots(decode_record<Manifest>(*manifest_bytes), decode_record<Layout>(*layout_bytes),
                                    manifest);
        }
        callback(std::move(manifest));
      });
}

}  // namespace gridse::protocol
