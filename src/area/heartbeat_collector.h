#pragma once

// Summarizes the heartbeats of all workers below an area node in that node's own heartbeat.

#include <map>

#include "cluster/worker_index.h"

namespace gridse::protocol {

class HeartbeatCollector {
 public:
  // `cluster` tracks the membership.
  HeartbeatCollector(Environment& environment, const ClusterDescription& cluster);

  void add_worker_heartbeat(const std::string& worker, const Heartbeat& heartbeat);
  void add_summary(const Heartbeat& summary);
  // Adds the busy and the announced snapshots of any child's heartbeat.
  void add_snapshot_ids(const Heartbeat& heartbeat);
  void add_changed_store(const std::string& store);
  // Of the heartbeats since the previous call.
  Heartbeat take_summary() {
    summary_.mutable_loaded_workers();
    return std::exchange(summary_, {});
  }

 private:
  struct ForwardedState {
    Digest assignment_digest;
    std::string costs;
    Duration time = Duration::min();  // monotonic
  };

  void forward_if_new(const std::string& worker, const Heartbeat& heartbeat, Duration repeat_interval);

  Environment& environment_;
  WorkerIndex index_;
  Heartbeat summary_;
  // By worker.
  std::map<std::string, ForwardedState> forwarded_;
};

}  // namespace gridse::protocol
