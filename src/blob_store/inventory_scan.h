#pragma once

// A scan finds the blobs that a peer has and this store may lack. It compares one hash per segment, then the buckets of
// each segment that differs, and lists only the buckets that differ. Both sides derive their hashes from their own
// disks, so a store need not know whether its disk is intact, old or empty.
//
// The functions block on `disk`. Each ends a listing at the first segment that it has to read, which bounds its
// duration and lets the next page use the summaries that were cached meanwhile.

#include <vector>

#include "blob_store/blob_disk.h"

namespace gridse::protocol {

// The peer's side. The result covers all replica sets, and has no cursor.
InventoryReply run_scan_step(BlobDisk& disk, const ScanStep& step);

// The requester's side. Returns the steps that must follow `page`, most urgent first. With `lists_all_blobs` they also
// list the blobs that `disk` has.
std::vector<ScanStep> plan_scan_steps(BlobDisk& disk, const InventoryReply& page, bool lists_all_blobs);

}  // namespace gridse::protocol
