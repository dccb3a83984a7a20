#pragma once

// Recomputes a published estimate from its stored plans and inputs, and compares the result with the stored shards.

#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "blob_store/blob_client.h"
#include "grid/types.h"

namespace gridse::protocol {

struct AuditReport {
  // Names the release of an estimate that another estimator computed. The other members are then unset.
  std::optional<std::string> other_release;
  // Of the feeders that have a shard.
  std::size_t feeder_count = 0;
  std::size_t reading_count = 0;
  // The feeders whose recomputed result differs in any bit. Empty if the estimate is confirmed.
  std::vector<Id> mismatched_feeder_ids;
  // The JSON text of results::write_weight_table. Only recompute_weights sets it.
  std::shared_ptr<const std::string> weight_table;
};

using AuditCallback = std::function<void(const std::optional<AuditReport>&)>;

// `callback` receives std::nullopt if a blob could not be read. The computation is one compute task.
void audit_estimate(Environment& environment, BlobClient& blobs, const Publication& publication,
                    AuditCallback callback);

// An empty set selects everything.
struct RecomputationScope {
  // The feeders of other areas are left out, as if they were stale.
  std::set<Id> area_ids;
  // Only the groups with one of these feeders are reported.
  std::set<Id> feeder_ids;
};

// Recomputes the estimate likewise. The report has only `other_release` and `weight_table`.
void recompute_weights(Environment& environment, BlobClient& blobs, const Publication& publication,
                       RecomputationScope scope, AuditCallback callback);

}  // namespace gridse::protocol
