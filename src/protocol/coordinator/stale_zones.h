#pragma once

// Derives last_fresh_snapshot_id from the previous published estimate, so it survives any restart.

#include "protocol/store/blob_client.h"

namespace gridse::protocol {

// Sets the field in each stale zone of `manifest`, and passes the manifest to `callback`. A manifest without stale
// zones is passed at once. The field stays absent if a blob of `previous` cannot be read within `timeout`.
void add_last_fresh_snapshots(BlobClient& blobs, const Publication& previous, Duration timeout, Manifest manifest,
                              const std::function<void(Manifest)>& callback);

}  // namespace gridse::protocol
