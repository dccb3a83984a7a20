#pragma once

#include "blob_store/blob_client.h"

namespace gridse::protocol {

// Implements BlobClient::put_copies if there is a `recipient`, and BlobClient::put_blobs otherwise.
void start_put_operation(StoreChannel& channel, std::optional<std::string> recipient, std::vector<Blob> blobs,
                         Duration timeout, BlobClient::PutCallback callback, HintUse hints = HintUse::kAllowed);

}  // namespace gridse::protocol
