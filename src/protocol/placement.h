#pragma once

// Chooses the stores of each blob, and looks up the workers of each feeder. Replicas share a machine only if there are
// too few machines.

#include <span>
#include <string>
#include <vector>

#include "grid/types.h"
#include "protocol/cluster.h"
#include "protocol/records.pb.h"

namespace gridse::protocol {

inline constexpr std::size_t kCopyCount = 3;
inline constexpr std::size_t kTwinCount = 2;

// Returns the names of `count` of the active nodes, or of all if there are fewer, starting at a hash of `key`.
std::vector<std::string> select_nodes(std::span<const NodeDescription> nodes, std::int64_t key, std::size_t count);

// Returns nullptr for a feeder that `placement` does not list.
const FeederPlacement* find_feeder_placement(const Placement& placement, Id feeder_id);
// Returns no workers for a feeder that `placement` does not list.
std::vector<std::string> find_placed_workers(const Placement& placement, Id feeder_id);

// Returns 32 bits that are equal on every node.
std::uint64_t hash_key(std::int64_t key);

}  // namespace gridse::protocol
