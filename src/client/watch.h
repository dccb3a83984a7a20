#pragma once

#include "client/cluster_client.h"
#include "client/selection.h"

namespace gridse::client {

struct WatchOptions {
  std::optional<std::int64_t> after_ms;  // default: the newest outcome; 0: the oldest retained one
  std::optional<std::int64_t> snapshot_count;
  Selection selection;
};

// Prints one line per snapshot, in order and without gaps, and one per change of an alarm. While the cluster is
// unavailable it says so on standard error and retries.
void watch_cluster(ClusterClient& client, const WatchOptions& options);

}  // namespace gridse::client
