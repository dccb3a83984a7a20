#pragma once

// Bounds the placement, which is one etcd value that every gateway and area node holds. Above a limit, feeders with
// consecutive IDs are placed together, and the placement lists only the first of each such bundle.

#include "cluster/schema/records.pb.h"

namespace gridse::protocol {

// An entry takes up to 23 bytes, and etcd refuses a request above 1.5 MiB.
inline constexpr int kPlacementEntryLimit = 32'768;

// Returns at most `count_limit` feeders, each with the ID and area of a bundle's first one, and the cost of all.
// Whether a feeder starts a bundle follows from its own ID, so one that a switch adds or removes changes no other
// bundle.
Layout bundle_feeders(const Layout& layout, int count_limit = kPlacementEntryLimit);

}  // namespace gridse::protocol
