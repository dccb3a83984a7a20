#pragma once

// One run of this node's etcd member, from the decision to start it until it ends. The destructor kills etcd.

#include <functional>
#include <optional>

#include "storage/consensus/etcd_process.h"
#include "storage/consensus/log_continuity.h"
#include "storage/consensus/member_disk.h"
#include "storage/consensus/member_join.h"
#include "storage/consensus/value_scrub.h"

namespace gridse::storage {

class MemberRun {
 public:
  // `supervisor` receives the run's status and its end, and may then destroy it.
  MemberRun(net::EventLoop& loop, const ConsensusOptions& options, LogContinuity& continuity,
            MemberSupervisor& supervisor, StartOrder order);

 private:
  void start_etcd();
  void report_start_failure(const char* reason);
  void handle_exit(ExitCause cause);
  void poll_status();
  void handle_status(const MemberStatus& status);
  void clear_space_alarms();
  void scrub_values();

  net::EventLoop& loop_;
  const ConsensusOptions& options_;
  LogContinuity& continuity_;
  MemberSupervisor& supervisor_;
  StartOrder order_;
  MemberDisk disk_;
  bool is_verified_ = false;
  EtcdGateway gateway_;
  net::Timer poll_timer_;
  net::Timer scrub_timer_;
  net::Timer failure_timer_;
  std::optional<MemberIdQuery> member_id_query_;
  std::optional<ValueScrub> scrub_;
  std::optional<EtcdProcess> process_;
};

}  // namespace gridse::storage
