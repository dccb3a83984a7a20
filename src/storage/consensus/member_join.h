#pragma once

// The calls that a stopped member makes to a running one. A destructor cancels them, and a callback may destroy its
// caller.

#include <functional>
#include <optional>
#include <string>

#include "storage/consensus/member_supervisor.h"
#include "storage/consensus_role.h"
#include "storage/etcd/http_client.h"

namespace gridse::storage {

// One attempt of MemberHost::start_barrier.
class JoinBarrier {
 public:
  using ResultCallback = std::function<void(std::optional<BarrierResult>)>;

  JoinBarrier(net::EventLoop& loop, const ConsensusOptions& options, const std::string& leader_name,
              std::string successor_name, ResultCallback on_result);

 private:
  // Reports a failure instead of calling `next_step` if the call fails.
  void call_leader(const std::string& path, const Json& request, const std::function<void(const Json&)>& next_step);
  void handle_member_list(const Json& response);

  const ConsensusOptions& options_;
  std::string successor_name_;
  ResultCallback on_result_;
  EtcdHttpClient leader_;
  BarrierResult result_;
};

// Waits until the etcd of `contact_name` runs, and reads this member's ID from it. Needs no quorum.
class MemberIdQuery {
 public:
  // The ID is empty if this member is not a voter.
  using ResultCallback = std::function<void(std::optional<std::uint64_t> member_id)>;

  MemberIdQuery(net::EventLoop& loop, const ConsensusOptions& options, const std::string& contact_name,
                ResultCallback on_result);

 private:
  void read_members();

  const ConsensusOptions& options_;
  ResultCallback on_result_;
  EtcdHttpClient peer_port_;
  net::Timer retry_timer_;
  std::optional<Json> previous_members_;
};

}  // namespace gridse::storage
