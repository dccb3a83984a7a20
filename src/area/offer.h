#pragma once

// Operations on the messages between ranges.

#include <map>

#include "cluster/schema/messages.pb.h"
#include "common/digest.h"
#include "estimation/reduction_tree.h"

namespace gridse::protocol {

// What a selection lacks. One of a field is worse than any number of the later ones.
struct Gaps {
  // They have made no offer, so all their zones are stale.
  std::uint32_t missing_area_count = 0;
  std::uint32_t stale_zone_count = 0;
  // Without those of silent streams for which no frame is known.
  std::uint32_t missing_slice_count = 0;

  auto operator<=>(const Gaps&) const = default;
  [[nodiscard]] bool has_stale_zone() const { return missing_area_count + stale_zone_count > 0; }
};

// The fingerprint of one frame per stream.
using Fingerprints = std::map<Index, std::uint64_t>;

Gaps get_gaps(const OfferStatus& status);
void add_gaps(const Gaps& gaps, OfferStatus& status);

estimation::Boundaries get_boundaries(const RangeOffer& offer);
void set_boundaries(const estimation::Boundaries& boundaries, RangeOffer& offer);
// Returns the buses at the boundaries between `children`, except those that a further branch connects to the outside.
std::vector<Id> list_enclosed_buses(std::span<const estimation::Boundaries> children);

// Keeps the smaller fingerprint of each stream.
void add_fingerprints(const FrameList& frames, Fingerprints& fingerprints);
FrameList make_frame_list(const Fingerprints& fingerprints);

Digest compute_request_digest(const RangeRequest& request);

// Adds everything except the border. The parts must be added in the order of their areas.
void merge_certificate(const RangeCertificate& part, RangeCertificate& whole);

}  // namespace gridse::protocol
