#pragma once

// Faults that change the contents of a store's disk. Each of them ends a full disk.

#include "simulation/context.h"

namespace gridse::simulation {

// Replaces the disk's contents, and records the previous ones in Context::destroyed_disks. The stores of
// `tolerated_failures` machines or of one site may lose data at any time. Once another store is involved, this does
// nothing unless each blob on the disk has an intact copy on another store.
void replace_disk_if_tolerated(Context& context, const std::string& store, protocol::MemoryBlobDisk contents);

// Returns a copy of `disk` in which each blob has a wrong bit with `probability`.
protocol::MemoryBlobDisk corrupt_blobs(protocol::MemoryBlobDisk disk, double probability, Random& random);

// A power loss before fsync: each new blob of `put` is absent, truncated or intact.
void apply_unsynced_write(const protocol::PutRequest& put, protocol::MemoryBlobDisk& disk, Random& random);

}  // namespace gridse::simulation
