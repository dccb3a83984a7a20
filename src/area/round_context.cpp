#include "area/round_context.h"

#include "cluster/record_codec.h"

namespace gridse::protocol {

void RoundContext::send_message(AreaRange recipient, RangeMessage message, std::span<const std::string> hosts) const {
  message.set_snapshot_id(snapshot_id);
  message.set_model_version(topology.model_version);
  message.set_topology_version(topology.version);
  message.set_first_area(recipient.first);
  message.set_area_count(recipient.count);
  message.set_sender_first_area(range.first);
  Envelope envelope;
  *envelope.mutable_range() = std::move(message);
  const std::vector<std::string> all_hosts = host.list_hosts(recipient, get_area_count());
  for (const std::string& name : hosts.empty() ? std::span(all_hosts) : hosts) {
    host.send_to_host(name, envelope);
  }
}

std::optional<std::string> RoundContext::find_partner(const std::string& parent, AreaRange child) const {
  const std::vector<std::string> parents =
      host.list_hosts(find_parent_range(child, get_area_count()), get_area_count());
  const std::vector<std::string> children = host.list_hosts(child, get_area_count());
  const std::size_t position = std::ranges::find(parents, parent) - parents.begin();
  return position < parents.size() && children.size() > 1 ? std::optional(children[position % children.size()])
                                                          : std::nullopt;
}

// An etcd election can delay a topology version beyond the cutoff, and its feeders still need time for one pass.
std::int64_t RoundContext::get_factor_cutoff_time_ms() const {
  const Cutoffs cutoffs = host.get_cutoffs();
  const Duration restart_cutoff = Duration(adoption_time_ms - snapshot_id) + (2 * get_resend_interval());
  return snapshot_id +
         std::max(cutoffs.factors, std::min(restart_cutoff, cutoffs.commit - get_resend_interval())).count();
}

void RoundContext::record_activity(Duration interval_limit) {
  const std::int64_t time_ms = host.get_time_ms();
  const Duration interval(time_ms - std::exchange(activity_time_ms, time_ms));
  busy_duration += interval <= interval_limit ? interval : Duration(0);
}

// A long interval without activity was spent waiting for a source or a cutoff.
void RoundContext::record_progress() {
  record_activity(get_resend_interval());
  resend_time_ms = activity_time_ms + get_response_timeout().count();
}

void RoundContext::set_shared_frames(Fingerprints fingerprints, RangeOffer& offer) const {
  std::set<Index> shared_streams;
  // For an index without foreign_streams, all of their streams count.
  std::set<Index> shared_areas;
  for (Index area = 0; const LayoutIndex::Entry& entry : topology.index->areas()) {
    if (range.contains(area++)) {
      continue;
    }
    std::ranges::copy_if(entry.foreign_streams(), std::inserter(shared_streams, shared_streams.end()),
                         [&fingerprints](Index stream) { return fingerprints.contains(stream); });
    if (entry.foreign_streams().empty()) {
      std::ranges::copy_if(entry.source_areas(), std::inserter(shared_areas, shared_areas.end()),
                           std::bind_front(&AreaRange::contains, range));
    }
  }
  std::erase_if(fingerprints, [&](const auto& entry) {
    const Index area = topology.directory->stream_areas().at(static_cast<int>(entry.first));
    return range.contains(area) && !shared_areas.contains(area) && !shared_streams.contains(entry.first);
  });
  *offer.mutable_shared_frames() = make_frame_list(fingerprints);
}

bool RoundContext::add_area_manifest(Index area, const Layout& layout, AreaManifest manifest, Draft& draft) const {
  const bool lists_zones = std::ranges::any_of(manifest.feeders(), [](const FeederManifest& feeder) {
    return feeder.stale_zones_size() + feeder.unestimated_zones_size() > 0;
  });
  if (lists_zones &&
      !(is_oldest_undecided() && host.previous.add_last_fresh_snapshots(*topology.index, area, layout, manifest))) {
    return false;
  }
  RangeCertificate& certificate = draft.certificate;
  for (const FeederManifest& feeder : manifest.feeders()) {
    certificate.set_stale_zone_count(certificate.stale_zone_count() + feeder.stale_zones_size());
    certificate.mutable_listed_zones()->MergeFrom(feeder.stale_zones());
    certificate.mutable_listed_zones()->MergeFrom(feeder.unestimated_zones());
  }
  const Blob& blob = draft.blobs.emplace_back(
      make_blob(encode_record(std::move(manifest)), snapshot_id, host.select_manifest_stores(range, get_area_count())));
  Manifest::Entry& entry = *certificate.mutable_manifest()->add_areas();
  *entry.mutable_manifest() = blob.reference();
  entry.set_lists_zones(lists_zones);
  return true;
}

AreaManifest make_stale_manifest(const Layout& layout) {
  AreaManifest manifest;
  for (const FeederLayout& feeder : layout.feeders()) {
    FeederManifest& entry = *manifest.add_feeders();
    entry.set_feeder_id(feeder.feeder_id());
    for (const Id zone_id : feeder.zone_ids()) {
      entry.add_stale_zones()->set_zone_id(zone_id);
    }
  }
  return manifest;
}

}  // namespace gridse::protocol
