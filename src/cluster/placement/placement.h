#pragma once

// Chooses the stores of each blob, and looks up the workers of each feeder.

#include <set>
#include <string>
#include <vector>

#include "cluster/placement/separation.h"
#include "cluster/schema/records.pb.h"
#include "grid/types.h"

namespace gridse::protocol {

// Returns `pool.copy_count` of the active stores by a hash of `key`, separated as by select_separate_nodes. One of
// `avoided_stores` is selected only if no other keeps that separation. The pointers refer to `pool`.
NodeList select_store_nodes(const StorePool& pool, std::int64_t key, const std::set<std::string>& avoided_stores = {});
// Returns their names.
std::vector<std::string> select_stores(const StorePool& pool, std::int64_t key,
                                       const std::set<std::string>& avoided_stores = {});

// Returns the stores whose majority defines the cluster time: five if no machine has two of them and no site three,
// and otherwise as many as a blob has.
NodeList select_clock_stores(const StorePool& pool);

// Returns nullptr for a feeder that `placement` does not list.
const FeederPlacement* find_feeder_placement(const Placement& placement, Id feeder_id);
// Returns no workers for a feeder that `placement` does not list.
std::vector<std::string> find_placed_workers(const Placement& placement, Id feeder_id);
// Whether the twins of every feeder are as separate as `twin_count` of the active `workers` can be. A twin that is not
// among `workers` does not count.
bool has_separate_twins(const Placement& placement, std::span<const NodeDescription> workers, std::size_t twin_count);

// Returns 32 bits that are equal on every node.
std::uint64_t hash_key(std::int64_t key);

}  // namespace gridse::protocol
