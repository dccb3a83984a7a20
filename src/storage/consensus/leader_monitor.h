#pragma once

// etcd's leader is the one stage of a snapshot that has no twin, and Raft replaces it only if it falls silent. So a
// leader that commits slowly, or that is in a site without a coordinator, hands over between two snapshots.

#include <deque>

#include "storage/consensus_role.h"
#include "storage/etcd/http_client.h"

namespace gridse::storage {

// The decision, without I/O. Times are monotonic.
class HandoverPolicy {
 public:
  explicit HandoverPolicy(const ConsensusOptions& options) : options_(options) {}

  void record_commit(protocol::Duration duration);
  void forget_commits() { commit_durations_.clear(); }
  // Returns the member that this leader should hand over to now, and assumes that it does.
  std::optional<std::string> take_successor(const std::vector<std::string>& serving_members, protocol::Duration time);

 private:
  const ConsensusOptions& options_;
  std::deque<protocol::Duration> commit_durations_;
  std::optional<protocol::Duration> slow_handover_time_;
  std::size_t handover_count_ = 0;
};

class LeaderMonitor {
 public:
  // The destructor cancels every call.
  LeaderMonitor(net::EventLoop& loop, const ConsensusOptions& options);

  // Called at each poll of the member's status.
  void handle_poll(bool is_leader, const std::vector<std::string>& serving_members, std::int64_t wall_time_ms);

 private:
  void transfer_leadership(const std::string& successor_name);

  const ConsensusOptions& options_;
  HandoverPolicy policy_{options_};
  EtcdHttpClient gateway_;
  protocol::Duration next_probe_time_{};
  bool is_probe_pending_ = false;
};

}  // namespace gridse::storage
