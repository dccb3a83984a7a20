#pragma once

// A model of one etcd member: Raft with a fixed membership, pre-vote, check-quorum and leadership transfer.
//
// Like etcd, it assumes that no disk forgets. A leader never lowers what it knows of a follower, and a follower commits
// what a heartbeat tells it to, or exits if its log is too short.

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "simulation/random.h"

namespace gridse::simulation {

struct RaftEntry {
  std::uint64_t term = 0;
  std::uint64_t value = 0;

  bool operator==(const RaftEntry&) const = default;
};

using RaftLog = std::vector<RaftEntry>;  // The first entry has index 1.

// Durable as soon as it changes.
struct RaftStorage {
  std::uint64_t cluster_id = 0;
  std::uint64_t term = 0;
  std::optional<int> vote;
  std::size_t commit_index = 0;
  RaftLog log;

  [[nodiscard]] std::uint64_t get_term_at(std::size_t index) const { return index == 0 ? 0 : log[index - 1].term; }
};

struct RaftMessage {
  enum class Type : std::uint8_t {
    kPreVote,
    kPreVoteGrant,
    kVote,
    kVoteGrant,
    kAppend,
    kAccept,
    kReject,
    kProposal,
    kTimeoutNow
  };

  Type type = Type::kAppend;
  // Votes: the last entry. kAppend: the entry before `entries`. kAccept: the last match. kReject: where to continue.
  std::size_t index = 0;
  std::uint64_t log_term = 0;
  RaftLog entries;
  std::size_t commit_index = 0;
  std::size_t match_index = 0;
  std::uint64_t term = 0;
  std::uint64_t cluster_id = 0;
  int sender = 0;
};

class RaftModel {
 public:
  struct Handlers {
    std::function<void(int receiver, const RaftMessage&)> send_message;
    std::function<void(std::size_t index)> on_commit;
    std::function<void()> on_election;
  };

  RaftModel(int index, int member_count, RaftStorage& storage, Random& random, Handlers handlers);

  // One heartbeat interval.
  void advance_tick();
  void handle_message(const RaftMessage& message);
  // Dropped if there is no leader.
  void propose_value(std::uint64_t value);
  void transfer_leadership(int successor);

  [[nodiscard]] bool has_leader() const { return leader_.has_value(); }
  [[nodiscard]] bool is_leader() const { return leader_ == index_; }
  [[nodiscard]] bool has_panicked() const { return has_panicked_; }

 private:
  struct Follower {
    std::size_t match_index = 0;
    std::size_t sent_index = 0;
    int silent_tick_count = 0;
  };

  void send_message(int receiver, RaftMessage message) const;
  void enter_term(std::uint64_t term);
  void reset_election_timeout();
  void start_campaign(RaftMessage::Type type);
  void handle_vote_request(const RaftMessage& message);
  void handle_grant(const RaftMessage& message);
  void handle_append(const RaftMessage& message);
  void handle_append_reply(const RaftMessage& message);
  void send_append(int receiver);
  void broadcast_append();
  void commit_entries(std::size_t commit_index);

  int index_;
  int member_count_;
  RaftStorage& storage_;
  Random& random_;
  Handlers handlers_;
  std::optional<int> leader_;
  std::optional<RaftMessage::Type> awaited_grant_;
  std::set<int> voters_;
  std::vector<Follower> followers_;  // Includes the leader itself.
  int election_tick_count_ = 0;      // Until the next campaign.
  bool has_panicked_ = false;
};

}  // namespace gridse::simulation
