#pragma once

// One run of this node's etcd member, from the decision to start it until it ends. The destructor kills etcd.

#include <functional>
#include <optional>

#include "storage/consensus/database_comparison.h"
#include "storage/consensus/etcd_process.h"
#include "storage/consensus/leader_monitor.h"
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

  // Returns why this member's database is not known to equal the others', or an empty string.
  [[nodiscard]] std::string describe_database_problem() const;
  // Its index is 0 until the member has been the leader.
  [[nodiscard]] const protocol::AppliedPosition& get_applied_position() const { return applied_position_; }

 private:
  void start_etcd();
  void report_start_failure(const char* reason);
  void handle_exit(ExitCause cause);
  void poll_status();
  void handle_status(const MemberStatus& status);
  // Returns whether etcd has recently shown that it still follows a leader.
  bool confirm_leader();
  void clear_space_alarms();
  void scrub_values();
  [[nodiscard]] bool are_all_members_serving() const;
  void start_due_comparison();
  void handle_comparison(const ComparisonResult& result, std::chrono::steady_clock::duration duration);

  net::EventLoop& loop_;
  const ConsensusOptions& options_;
  LogContinuity& continuity_;
  MemberSupervisor& supervisor_;
  StartOrder order_;
  MemberDisk disk_;
  protocol::AppliedPosition applied_position_;
  bool is_verified_ = false;
  int unconfirmed_poll_count_ = 0;
  bool is_confirmation_pending_ = false;
  EtcdHttpClient gateway_;
  LeaderMonitor leader_monitor_{loop_, options_};
  net::Timer poll_timer_;
  net::Timer scrub_timer_;
  net::Timer failure_timer_;
  std::optional<MemberIdQuery> member_id_query_;
  std::optional<ValueScrub> scrub_;
  std::optional<DatabaseComparison> comparison_;
  std::chrono::steady_clock::time_point next_comparison_time_;
  // Empty until a comparison of this run is complete or finds a difference.
  std::optional<std::vector<std::string>> differing_members_;
  std::optional<EtcdProcess> process_;
};

}  // namespace gridse::storage
