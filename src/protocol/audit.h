#pragma once

// Recomputes a published estimate from its stored plans and inputs, and compares the result with the stored shards.

#include <functional>
#include <optional>
#include <vector>

#include "grid/types.h"
#include "protocol/store/blob_client.h"

namespace gridse::protocol {

struct AuditReport {
  // False for an estimate of release 0.1.0, which had another estimator. The other members are then unset.
  bool is_reproducible = true;
  // Of the feeders that have a shard.
  std::size_t feeder_count = 0;
  std::size_t reading_count = 0;
  // The feeders whose recomputed result differs in any bit. Empty if the estimate is confirmed.
  std::vector<Id> mismatched_feeder_ids;
};

// `callback` receives std::nullopt if a blob could not be read. The computation is one compute task.
void audit_estimate(Environment& environment, BlobClient& blobs, const Publication& publication,
                    std::function<void(const std::optional<AuditReport>&)> callback);

}  // namespace gridse::protocol
