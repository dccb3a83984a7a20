#pragma once

// The BlobDisk of a real store: one Segment per ten minutes of snapshots, and one for permanent blobs.
// Memory use and the cost of a write do not depend on the amount stored. See journal/blob-engine.md.

#include <filesystem>
#include <memory>

#include "protocol/store/blob_disk.h"

namespace gridse::storage {

// Creates `data_directory` if it is absent. Throws InputError if it holds blobs in another format version.
std::shared_ptr<protocol::BlobDisk> open_blob_disk(const std::filesystem::path& data_directory);

}  // namespace gridse::storage
