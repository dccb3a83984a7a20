#pragma once

// Decides which members start as voters when etcd has no quorum. No I/O.
//
// Every acknowledged entry was fsynced by two of the three members. If at most one disk is empty, corrupt or old, one
// log still has all such entries, and by Raft's log comparison so does the log with the highest (last term, last
// index). Recovery starts that member and exactly one other. No leader can then be elected without its vote, which it
// grants only to a log at least as new as its own. The third member joins as a learner. See journal/etcd-recovery.md.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/store/consensus.pb.h"

namespace gridse::storage {

struct MemberReport {
  std::string name;
  protocol::ConsensusMessage message;
};

// `reports` are those of all participants, each in phase WAITING. A log may belong to a member that etcd has since
// replaced, so successive values of `attempt_index` cycle through all safe plans, best first. Returns std::nullopt if
// too many logs are lost for any plan to be safe.
std::optional<protocol::RecoveryPlan> plan_recovery(std::vector<MemberReport> reports, std::size_t attempt_index);

// One member's view of the others, and its part in agreeing on a plan.
//
// The participants are all members except one that an operator has excluded. The first is the planner. It issues at
// most one plan per round, after all participants have reported in that round that their etcd is stopped. A member
// obeys a plan only if it names the member's current nonce, so no delayed or duplicated message starts a voter.
class RecoveryProtocol {
 public:
  using Phase = protocol::ConsensusMessage::Phase;

  RecoveryProtocol(std::string name, std::vector<std::string> member_names,
                   std::function<std::uint64_t()> generate_random_number);

  // Call only while etcd is stopped.
  void enter_waiting(const protocol::LogSummary& log);
  // For the phases in which etcd runs.
  void set_phase(Phase phase, bool has_leader);
  // In effect until this member knows a leader.
  void exclude_member(const std::string& name) { message_.set_excluded_member(name); }

  void receive_message(const std::string& sender, const protocol::ConsensusMessage& message);
  // Forgets the members that have been silent for several ticks.
  void advance_tick();
  // Returns a plan under which this member must start now, if there is one.
  std::optional<protocol::RecoveryPlan> advance_recovery();

  // The message to send to the other members.
  [[nodiscard]] const protocol::ConsensusMessage& get_message() const { return message_; }
  [[nodiscard]] bool do_others_have_quorum() const;

  // A waiting member may join as a learner once the others have a quorum and each has admitted its present nonce.
  [[nodiscard]] std::optional<std::uint64_t> find_waiting_peer_nonce() const;
  void admit_peer(std::uint64_t nonce) { message_.set_admitted_nonce(nonce); }
  [[nodiscard]] bool is_admitted() const;

  void set_needs_restart(bool needs_restart) { message_.set_needs_restart(needs_restart); }
  // Whether all other members vote, and none with a smaller name needs a restart.
  [[nodiscard]] bool may_restart() const;

  // Counts the other participants that wait for a plan. 0 if a participant is silent, since no plan can follow then.
  [[nodiscard]] std::size_t count_peers_awaiting_plan() const;
  // Explains to an operator why this member is still waiting.
  [[nodiscard]] std::string describe_wait() const;

 private:
  struct Peer {
    protocol::ConsensusMessage message;
    int silent_tick_count = 0;
  };

  // Returns null if the member is silent.
  [[nodiscard]] const protocol::ConsensusMessage* find_message(const std::string& name) const;
  [[nodiscard]] std::vector<std::string> get_participants() const;
  // Returns std::nullopt if a participant is silent.
  [[nodiscard]] std::optional<std::vector<MemberReport>> get_reports() const;
  void enter_round(std::uint64_t round);
  void run_planner();

  std::string name_;
  std::vector<std::string> member_names_;
  std::function<std::uint64_t()> generate_random_number_;
  protocol::ConsensusMessage message_;
  std::map<std::string, Peer> peers_;
  std::size_t attempt_index_ = 0;
};

}  // namespace gridse::storage
