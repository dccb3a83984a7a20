#pragma once

// Stores more blobs than fit in memory. One batch is computed while a few earlier ones are in flight.

#include "protocol/store/blob_client.h"

namespace gridse::protocol {

// Returns the next blobs, and none at the end. It runs in compute tasks, one at a time.
using BlobSource = std::function<std::vector<Blob>()>;

// Passes the reference of the last blob to `callback` once all are durable, or std::nullopt if a write timed out.
void upload_blobs(Environment& environment, BlobClient& client, BlobSource source,
                  std::function<void(const std::optional<BlobReference>&)> callback);

}  // namespace gridse::protocol
