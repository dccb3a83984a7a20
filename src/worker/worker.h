#pragma once

// The worker role: estimates the zones of the feeders for which it receives slices, sends each feeder's border factor
// to the coordinators, applies their corrections and writes the shards. It keeps nothing on disk and never reads etcd.

#include <functional>
#include <memory>
#include <span>

#include "cluster/cluster.h"
#include "grid/types.h"

namespace gridse::protocol {

struct WorkerOptions {
  std::size_t core_count = 1;
  // Runs on compute threads. With the default, placement uses the planned costs only.
  std::function<std::chrono::microseconds()> read_thread_cpu_time = [] { return std::chrono::microseconds(0); };
  // For fault injection, on compute threads. A simulated task cannot block, so it returns false to end in that zone.
  std::function<bool(SnapshotId, Id zone_id)> before_zone_estimate = [](SnapshotId, Id) { return true; };
  // For fault injection, on compute threads.
  std::function<void(Id feeder_id, std::span<const Id> stale_zone_ids)> before_feeder_correction = [](Id, auto) {};
  // Keeps the compute queue short, so that feeders finish one after another and urgent work waits behind few tasks. An
  // overloaded worker then completes some feeders instead of starting all (journal/overload.md).
  std::size_t running_pass_limit = 8;
};

std::unique_ptr<Role> make_worker(Environment& environment, const ClusterDescription& cluster,
                                  const WorkerOptions& options = {});

}  // namespace gridse::protocol
