#pragma once

// One member's own state and the last message of each reachable peer, and what follows from them. No I/O.
//
// A peer is also reachable through another one, so that one cut link does not give the members different views. A
// relayed message is only a delayed duplicate, which the protocol tolerates anyway.

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "storage/consensus/recovery.h"

namespace gridse::storage {

// Whether the sender votes, has verified its values and knows a leader.
bool is_serving(const protocol::ConsensusMessage& message);
// Whether `plan` starts the sender under its present nonce.
bool is_planned_voter(const protocol::RecoveryPlan& plan, const protocol::ConsensusMessage& message);

class MemberView {
 public:
  MemberView(std::string name, std::vector<std::string> member_names);

  void receive_message(const std::string& sender, const protocol::ConsensusMessage& message);
  // Forgets the peers that have been silent for several ticks.
  void advance_tick();
  // Returns this member's state with the messages that it relays.
  [[nodiscard]] protocol::ConsensusMessage make_message() const;

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] std::size_t get_member_count() const { return member_names_.size(); }
  [[nodiscard]] bool is_peer(const std::string& name) const;
  [[nodiscard]] protocol::ConsensusMessage& get_state() { return reports_.at(name_); }
  [[nodiscard]] const protocol::ConsensusMessage& get_state() const { return reports_.at(name_); }
  // Includes this member.
  [[nodiscard]] const MemberReports& get_reports() const { return reports_; }
  [[nodiscard]] MemberReports select_waiting_members() const;

  // A member that calls itself the leader comes first.
  [[nodiscard]] std::vector<std::string> list_serving_members() const;
  // Whether every serving member has checked its values since it saw this member's nonce.
  [[nodiscard]] bool is_admitted() const;
  // Whether a member serves another history than this member's.
  [[nodiscard]] bool is_superseded() const;
  // Whether a quorum with this member's history, and with links to it, runs or is about to start.
  [[nodiscard]] bool has_active_quorum() const;
  // Returns 0 if a quorum runs without this member, whose higher term would only depose the leader. Otherwise members
  // that resume together get the same term. Terms grow more slowly than the time in milliseconds, so it is a new one.
  [[nodiscard]] std::uint64_t choose_resume_term() const;
  // Whether the reachable members could agree on a plan, once they have stopped.
  [[nodiscard]] bool can_recover() const;
  // Whether operators have excluded every member that is not among `reports`, and at least one.
  [[nodiscard]] bool are_others_excluded(const MemberReports& reports) const;
  // The members that an operator must restore or exclude. Empty if no operator is needed, or no exclusion would help.
  [[nodiscard]] std::vector<std::string> list_blocking_members() const;

  // Whether every participant still has its nonce, and has adopted `plan` or still can.
  [[nodiscard]] bool is_plan_viable(const protocol::RecoveryPlan& plan) const;
  // Whether every participant has adopted `plan`. All of them were then stopped when it was made.
  [[nodiscard]] bool is_plan_confirmed(const protocol::RecoveryPlan& plan) const;

  // Whether all peers serve, and none with a smaller name needs a restart.
  [[nodiscard]] bool may_restart() const;
  [[nodiscard]] std::string describe_members() const;

 private:
  // Whether a message of the peer has arrived without a relay in the last `max_tick_count` ticks.
  [[nodiscard]] bool is_linked(const std::string& name, int max_tick_count) const;
  void update_linked_members();

  std::string name_;
  std::vector<std::string> member_names_;
  MemberReports reports_;
  // Since the last message, and since the last that was not relayed.
  std::map<std::string, int> silent_tick_counts_;
  std::map<std::string, int> unlinked_tick_counts_;
};

}  // namespace gridse::storage
