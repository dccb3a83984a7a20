#pragma once

// One run of this node's etcd member, from the decision to start it until it ends. The destructor kills etcd.
//
//   start_voter:    RECOVERING, until the member knows a leader and its values are intact, then VOTING
//   start_learner:  JOINING, until the member has caught up and is promoted, then VOTING

#include <cstdint>
#include <functional>
#include <optional>

#include "protocol/store/consensus.pb.h"
#include "storage/consensus/etcd_process.h"
#include "storage/consensus/member_disk.h"
#include "storage/consensus/member_join.h"
#include "storage/consensus/value_scrub.h"

namespace gridse::storage {

class MemberRun {
 public:
  using Phase = protocol::ConsensusMessage::Phase;

  // Each handler may destroy the run.
  struct Handlers {
    std::function<void(Phase, bool has_leader)> on_status;
    std::function<void(ExitCause)> on_exit;
    std::function<void()> on_corrupt_values;
  };

  // `condition` is that of the log now on the disk.
  MemberRun(net::EventLoop& loop, const ConsensusOptions& options, protocol::LogSummary::Condition condition,
            Handlers handlers);

  void start_voter(const protocol::RecoveryPlan& plan);
  void start_learner(const ConsensusMember& contact);

 private:
  enum class LogAction : std::uint8_t { kKeep, kDiscard };

  void bootstrap_cluster(const protocol::RecoveryPlan& plan);
  void start_etcd(const InitialCluster& initial_cluster, LogAction log_action);
  void schedule_learner_restart(const InitialCluster& initial_cluster, net::Duration timeout);
  void report_start_failure(const char* reason);
  void poll_status();
  void handle_status(const MemberStatus& status);
  void scrub_values();

  net::EventLoop& loop_;
  const ConsensusOptions& options_;
  protocol::LogSummary::Condition condition_;
  Handlers handlers_;
  MemberDisk disk_;
  Phase phase_ = protocol::ConsensusMessage::RECOVERING;
  bool is_promotion_requested_ = false;
  EtcdGateway gateway_;
  net::Timer poll_timer_;
  net::Timer scrub_timer_;
  net::Timer restart_timer_;
  net::Timer failure_timer_;
  std::optional<MemberJoin> join_;
  std::optional<ValueScrub> scrub_;
  std::optional<EtcdProcess> process_;
};

}  // namespace gridse::storage
