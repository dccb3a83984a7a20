#pragma once

// Brings a member with no usable log into a cluster whose other members run. The destructor cancels every step.

#include <functional>
#include <string>

#include "storage/consensus/etcd_process.h"
#include "storage/consensus_role.h"
#include "storage/etcd/gateway.h"

namespace gridse::storage {

// Each method retries until it succeeds. Callbacks must not destroy this object.
class MemberJoin {
 public:
  using ReadyCallback = std::function<void(const InitialCluster&)>;
  using MembershipCallback = std::function<void(const InitialCluster&, bool is_voter)>;

  // All calls go to the member `contact`.
  MemberJoin(net::EventLoop& loop, const ConsensusOptions& options, const ConsensusMember& contact);

  // Removes this member's old ID and adds a new one as a learner. This member's etcd must be stopped, so success proves
  // that both other members hold every acknowledged entry.
  void add_learner(const ReadyCallback& on_ready);
  // etcd refuses until the learner has caught up.
  void promote_learner();

  // Reads the contact's member list, and whether this member is a voter in it. Needs no quorum.
  void read_membership(const MembershipCallback& callback);

 private:
  using Step = std::function<void(const Json& response)>;

  // On failure, schedules `retry_`.
  void call_contact(const std::string& path, const Json& request, const Step& next_step);
  void schedule_retry(const std::string& reason);
  void replace_member(const Json& members, const ReadyCallback& on_ready);

  const ConsensusOptions& options_;
  std::string peer_url_;  // This member's, by which etcd's member lists identify it.
  EtcdGateway client_port_;
  EtcdGateway peer_port_;
  net::Timer retry_timer_;
  std::function<void()> retry_;
  net::Duration call_timeout_;
  std::string learner_id_;
  std::optional<Json> previous_members_;
};

}  // namespace gridse::storage
