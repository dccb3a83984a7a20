#include "area/offer.h"

#include <fmt/ranges.h>

#include <set>

namespace gridse::protocol {
namespace {

void remove_repeated_names(google::protobuf::RepeatedPtrField<std::string>& names) {
  const std::set<std::string> unique_names(names.begin(), names.end());
  names.Assign(unique_names.begin(), unique_names.end());
}

// A stream becomes silent only once it is absent in all of its areas.
void remove_repeated_absences(Manifest& manifest) {
  std::map<std::string, Manifest::AbsentStream> entries;
  for (const Manifest::AbsentStream& absent : manifest.absent_streams()) {
    Manifest::AbsentStream& entry = entries.try_emplace(absent.name(), absent).first->second;
    entry.set_estimate_count(std::min(entry.estimate_count(), absent.estimate_count()));
    entry.set_timely_snapshot_id(std::max(entry.timely_snapshot_id(), absent.timely_snapshot_id()));
    entry.set_previous_timely_snapshot_id(
        std::max(entry.previous_timely_snapshot_id(), absent.previous_timely_snapshot_id()));
  }
  manifest.clear_absent_streams();
  for (const auto& [name, entry] : entries) {
    *manifest.add_absent_streams() = entry;
  }
}

}  // namespace

Gaps get_gaps(const OfferStatus& status) {
  return {status.missing_area_count(), status.stale_zone_count(), status.missing_slice_count()};
}

void add_gaps(const Gaps& gaps, OfferStatus& status) {
  status.set_missing_area_count(status.missing_area_count() + gaps.missing_area_count);
  status.set_stale_zone_count(status.stale_zone_count() + gaps.stale_zone_count);
  status.set_missing_slice_count(status.missing_slice_count() + gaps.missing_slice_count);
}

estimation::Boundaries get_boundaries(const RangeOffer& offer) {
  estimation::Boundaries boundaries;
  for (int index = 0; index + 1 < offer.boundary_bus_ids_size(); index += 2) {
    boundaries.push_back({offer.boundary_bus_ids(index), offer.boundary_bus_ids(index + 1)});
  }
  return boundaries;
}

void set_boundaries(const estimation::Boundaries& boundaries, RangeOffer& offer) {
  for (const estimation::Boundary& boundary : boundaries) {
    offer.add_boundary_bus_ids(boundary.inner_bus_id);
    offer.add_boundary_bus_ids(boundary.outer_bus_id);
  }
}

std::vector<Id> list_enclosed_buses(std::span<const estimation::Boundaries> children) {
  std::set<Id> bus_ids;
  for (const estimation::Boundaries& child : children) {
    std::ranges::transform(child, std::inserter(bus_ids, bus_ids.end()), &estimation::Boundary::inner_bus_id);
  }
  for (const estimation::Boundary& boundary : estimation::join_boundaries(children)) {
    bus_ids.erase(boundary.inner_bus_id);
  }
  return {bus_ids.begin(), bus_ids.end()};
}

void add_fingerprints(const FrameList& frames, Fingerprints& fingerprints) {
  for (int index = 0; index < std::min(frames.streams_size(), frames.fingerprints_size()); ++index) {
    std::uint64_t& known = fingerprints.try_emplace(frames.streams(index), frames.fingerprints(index)).first->second;
    known = std::min<std::uint64_t>(known, frames.fingerprints(index));
  }
}

FrameList make_frame_list(const Fingerprints& fingerprints) {
  FrameList frames;
  for (const auto& [stream, fingerprint] : fingerprints) {
    frames.add_streams(stream);
    frames.add_fingerprints(fingerprint);
  }
  return frames;
}

Digest compute_request_digest(const RangeRequest& request) {
  return compute_digest(request.offer_digest() + fmt::format("[{}]", fmt::join(request.stale_bus_ids(), " ")) +
                        request.solve_digest() + (request.is_speculative() ? "?" : ""));
}

void merge_certificate(const RangeCertificate& part, RangeCertificate& whole) {
  Manifest& manifest = *whole.mutable_manifest();
  manifest.MergeFrom(part.manifest());
  remove_repeated_names(*manifest.mutable_missing_streams());
  remove_repeated_names(*manifest.mutable_conflicting_streams());
  remove_repeated_absences(manifest);
  whole.mutable_listed_zones()->MergeFrom(part.listed_zones());
  whole.set_stale_zone_count(whole.stale_zone_count() + part.stale_zone_count());
  whole.mutable_evidence()->Resize(std::max(whole.evidence_size(), part.evidence_size()), 0);
  std::ranges::transform(whole.evidence(), part.evidence(), whole.mutable_evidence()->begin(), std::plus());
}

}  // namespace gridse::protocol
