#pragma once

// Decides when one etcd member starts and stops. It does no I/O, so the simulator runs it unchanged.
//
// Raft assumes that a disk never forgets, but a disk may come back empty, corrupt or as an old copy. So a member starts
// in one of three ways, none of which changes etcd's membership:
//
//   resume   Its log is known to be current, as after a process restart. Raft's assumption holds.
//   rejoin   The others commit a barrier entry while it is stopped, so they no longer depend on anything that it has
//            forgotten. It starts in a later term than the barrier's, in which it cannot have voted for a winner.
//   plan     There is no quorum. Enough members stop and compare their logs (recovery.h).
//
// The first waiting member proposes the plan. A participant that adopts it stops treating its log as current, and a
// voter starts once all have adopted it. Plans are thus totally ordered, and a member that one leaves out can start
// only by a barrier or a later plan.
//
// An old copy can pass for current, if the operator breaks the conditions for restored disks. So a resume that
// completes a quorum starts in a term above all earlier ones, and the members pass on the position of its first entry.
// A member that has committed more then keeps its log and reports the loss (journal/bugs/resume-on-old-disk.md).
//
// A member that makes plans fail withdraws for a while: it sends nothing, so the others treat it as absent. That is as
// safe as a partition.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "storage/consensus/member_view.h"

namespace gridse::storage {

enum class ExitCause : std::uint8_t {
  kRemoved,      // The cluster has committed the removal of this member's ID.
  kEnvironment,  // A signal, or the lack of a resource such as disk space or a port.
  kData,         // Anything else, which suggests corrupt files.
};

struct StartOrder {
  enum class Kind : std::uint8_t { kResume, kRejoin, kRecover, kBootstrap };

  Kind kind = Kind::kResume;
  protocol::LogSummary log;
  // With kRecover, `member_id` is 0 if only `contact_name` knows it. kResume has at most a `minimum_term`.
  LogTarget target;
  // kRecover: the voter with the newest log. kBootstrap: the member that starts before this one, if any.
  std::string contact_name;
  // kBootstrap: gives each attempt to create the cluster its own IDs, so that none accepts an earlier one's messages.
  std::uint64_t bootstrap_id = 0;
};

// The state of the leader after it has committed a barrier entry.
struct BarrierResult {
  std::uint64_t cluster_id = 0;
  std::uint64_t term = 0;
  std::uint64_t member_id = 0;  // Of the member that asked for the barrier.
};

struct RunStatus {
  bool is_verified = false;  // etcd has caught up in this run, and its values are intact.
  bool has_leader = false;
  bool is_leader = false;
  // Valid if `has_leader`.
  std::uint64_t cluster_id = 0;
  std::uint64_t term = 0;
  std::uint64_t committed_index = 0;
};

// The effects of a MemberSupervisor. No method may call the supervisor before it returns.
class MemberHost {
 public:
  virtual ~MemberHost() = default;

  virtual std::uint64_t generate_random_number() = 0;
  [[nodiscard]] virtual std::int64_t get_wall_time_ms() const = 0;
  virtual void broadcast_state(const protocol::ConsensusMessage& message) = 0;
  // Called only while etcd is stopped.
  virtual protocol::LogSummary read_log() = 0;
  virtual protocol::ResumePositions read_resume_positions() { return {}; }
  // Ignores failures, because the other members have them too.
  virtual void write_resume_positions(const protocol::ResumePositions& /*positions*/) {}
  // Returns what the stores have reported since this member last voted, or nothing while their replies are awaited.
  [[nodiscard]] virtual std::optional<AppliedPositions> get_store_positions() const { return AppliedPositions(); }
  // Durably ends the log's being current, and makes an empty log UNUSED if `is_bootstrap`. Returns false on failure.
  virtual bool record_plan(bool is_bootstrap) = 0;
  // The log is current from a kRejoin on, and once etcd has caught up.
  virtual void start_etcd(const StartOrder& order) = 0;
  // Also cancels a scrub.
  virtual void stop_etcd() = 0;
  // Commits an entry through `leader_name`, asks it to hand over to `successor_name`, and calls handle_barrier.
  virtual void start_barrier(const std::string& leader_name, const std::string& successor_name) = 0;
  virtual void cancel_barrier() = 0;
  // Checks the values in etcd's database, and calls handle_scrub or handle_corrupt_values. Returns false to postpone
  // it.
  virtual bool start_scrub() = 0;
};

class MemberSupervisor {
 public:
  // Timeouts are counted in ticks, so that none expires while the process is paused.
  static constexpr int kTickIntervalMs = 100;

  // Reads the log.
  MemberSupervisor(MemberHost& host, std::string name, std::vector<std::string> member_names);

  // `needs_restart` requests a restart of etcd at a time when all other members serve.
  void handle_tick(bool needs_restart);
  void handle_message(const std::string& sender, const protocol::ConsensusMessage& message);
  // `result` is empty if the barrier failed.
  void handle_barrier(const std::optional<BarrierResult>& result);
  void handle_status(const RunStatus& status);
  // After a resume with a `minimum_term`, call it before the status is verified.
  void add_resume_positions(const protocol::ResumePositions& positions);
  // Reports the end of `log` as that of the running etcd, until that has a leader.
  void set_running_position(const protocol::LogSummary& log);
  void handle_exit(ExitCause cause);
  void handle_scrub(bool is_conclusive);
  void handle_corrupt_values();

  // Whether the cluster needs an operator, and would recover without the peers `names`.
  [[nodiscard]] bool can_exclude_members(const std::vector<std::string>& names) const;
  // In effect until a member serves.
  void exclude_members(const std::vector<std::string>& names);

  [[nodiscard]] bool is_withdrawn() const { return withdrawal_tick_count_ > 0; }
  [[nodiscard]] const MemberView& get_view() const { return view_; }

 private:
  struct Barrier {
    std::string leader_name;
    protocol::LogHistory history;
  };

  [[nodiscard]] bool is_running() const { return state_.phase() != protocol::ConsensusMessage::WAITING; }
  // Whether this member could start without a current log.
  [[nodiscard]] bool can_rejoin_or_recover() const;
  [[nodiscard]] bool could_resume_lose_commits(const AppliedPositions& positions, bool counts_unknown_positions) const;
  [[nodiscard]] bool has_dropped_log() const { return has_dropped_commits(committed_log_, state_.resume_positions()); }
  [[nodiscard]] bool is_stalled() const;
  [[nodiscard]] bool should_stop_etcd() const;

  void mark_checked_positions();
  void advance_state();
  void advance_waiting();
  void advance_barrier(const std::vector<std::string>& serving_names);
  void advance_plan();
  void propose_plan(const MemberReports& participants);
  void adopt_plan(const protocol::RecoveryPlan& plan);
  void start_planned_voter();
  void start_etcd(StartOrder order);
  void stop_etcd();
  void count_plan_failure();
  void withdraw_member();
  void enter_waiting();
  void renew_nonce();
  void cancel_barrier();
  void admit_waiting_peers();

  MemberHost& host_;
  MemberView view_;
  protocol::ConsensusMessage& state_;  // This member's entry in `view_`.
  std::string sent_state_;
  // Its history and committed position also follow a running etcd. The term can then be that of a later entry.
  protocol::LogSummary committed_log_;
  std::optional<Barrier> barrier_;
  std::vector<std::uint64_t> scrubbed_nonces_;  // Those that the scrub in progress will admit.
  int start_delay_tick_count_ = 0;              // Until the next attempt to start.
  int stalled_tick_count_ = 0;  // Consecutive ticks in which etcd did not serve, and could have been started anew.
  int corrupt_tick_count_ = 0;  // Since a readable log was declared corrupt.
  int restart_tick_count_ = 0;
  std::int64_t serving_tick_count_ = 0;
  int failed_run_count_ = 0;
  int stall_count_ = 0;  // The failed runs that ended at the stall timeout.
  int data_failure_count_ = 0;
  int withdrawal_tick_count_ = 0;  // Until the member takes part again.
  // In the adopted plan. Then no retry can do without this member.
  bool is_required_voter_ = false;
  bool has_adopted_plan_ = false;  // Since a member last served.
};

}  // namespace gridse::storage
