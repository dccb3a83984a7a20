#include "simulation/consensus/raft_model.h"

#include <algorithm>
#include <utility>

namespace gridse::simulation {
namespace {

using Type = RaftMessage::Type;

constexpr int kElectionTimeoutTicks = 4;

}  // namespace

RaftModel::RaftModel(int index, int member_count, RaftStorage& storage, Random& random, Handlers handlers)
    : index_(index), member_count_(member_count), storage_(storage), random_(random), handlers_(std::move(handlers)) {
  reset_election_timeout();
}

void RaftModel::advance_tick() {
  if (!is_leader()) {
    // A member with an empty log does not know the membership.
    if (--election_tick_count_ <= 0 && !storage_.log.empty()) {
      start_campaign(Type::kPreVote);
    }
    return;
  }
  followers_[index_].silent_tick_count = 0;
  int active_count = 0;
  for (Follower& follower : followers_) {
    active_count += ++follower.silent_tick_count <= 2 * kElectionTimeoutTicks ? 1 : 0;
  }
  if (active_count > member_count_ / 2) {
    broadcast_append();
  } else {
    enter_term(storage_.term);
  }
}

void RaftModel::handle_message(const RaftMessage& message) {
  if (message.cluster_id != storage_.cluster_id || has_panicked_) {
    return;
  }
  if (message.type == Type::kProposal) {
    if (is_leader()) {
      propose_value(message.entries.front().value);
    }
    return;
  }
  if (message.term < storage_.term) {
    if (message.type == Type::kAppend || message.type == Type::kPreVote) {
      send_message(message.sender, {.type = Type::kReject});
    }
    return;
  }
  if (message.term > storage_.term && message.type != Type::kPreVote && message.type != Type::kPreVoteGrant) {
    enter_term(message.term);
  }
  switch (message.type) {
    case Type::kPreVote:
    case Type::kVote:
      handle_vote_request(message);
      break;
    case Type::kPreVoteGrant:
    case Type::kVoteGrant:
      handle_grant(message);
      break;
    case Type::kAppend:
      handle_append(message);
      break;
    case Type::kTimeoutNow:
      start_campaign(Type::kVote);
      break;
    default:
      handle_append_reply(message);
  }
}

void RaftModel::propose_value(std::uint64_t value) {
  if (is_leader()) {
    storage_.log.push_back({storage_.term, value});
    followers_[index_].match_index = storage_.log.size();
    broadcast_append();
  } else if (leader_) {
    send_message(*leader_, {.type = Type::kProposal, .entries = {{0, value}}});
  }
}

void RaftModel::transfer_leadership(int successor) {
  if (is_leader() && successor != index_ && followers_[successor].match_index == storage_.log.size()) {
    send_message(successor, {.type = Type::kTimeoutNow});
  }
}

void RaftModel::send_message(int receiver, RaftMessage message) const {
  message.term = std::max(message.term, storage_.term);
  message.cluster_id = storage_.cluster_id;
  message.sender = index_;
  if (receiver != index_) {
    handlers_.send_message(receiver, message);
  }
}

void RaftModel::enter_term(std::uint64_t term) {
  if (std::exchange(storage_.term, term) != term) {
    storage_.vote.reset();
  }
  leader_.reset();
  awaited_grant_.reset();
  reset_election_timeout();
}

void RaftModel::reset_election_timeout() {
  election_tick_count_ = random_.draw_integer(kElectionTimeoutTicks, (2 * kElectionTimeoutTicks) - 1);
}

void RaftModel::start_campaign(Type type) {
  const std::uint64_t term = storage_.term + 1;
  enter_term(type == Type::kVote ? term : storage_.term);
  if (type == Type::kVote) {
    storage_.vote = index_;
  }
  awaited_grant_ = type == Type::kVote ? Type::kVoteGrant : Type::kPreVoteGrant;
  voters_ = {index_};
  for (int receiver = 0; receiver < member_count_; ++receiver) {
    send_message(receiver, {.type = type,
                            .index = storage_.log.size(),
                            .log_term = storage_.get_term_at(storage_.log.size()),
                            .term = term});
  }
}

void RaftModel::handle_vote_request(const RaftMessage& message) {
  const std::size_t last_index = storage_.log.size();
  if (std::pair(message.log_term, message.index) < std::pair(storage_.get_term_at(last_index), last_index)) {
    return;
  }
  if (message.type == Type::kPreVote && !leader_) {
    send_message(message.sender, {.type = Type::kPreVoteGrant, .term = message.term});
  } else if (message.type == Type::kVote && !leader_ && storage_.vote.value_or(message.sender) == message.sender) {
    storage_.vote = message.sender;
    reset_election_timeout();
    send_message(message.sender, {.type = Type::kVoteGrant});
  }
}

void RaftModel::handle_grant(const RaftMessage& message) {
  if (awaited_grant_ != message.type || !voters_.insert(message.sender).second ||
      std::ssize(voters_) <= member_count_ / 2) {
    return;
  }
  if (message.type == Type::kPreVoteGrant) {
    start_campaign(Type::kVote);
    return;
  }
  awaited_grant_.reset();
  leader_ = index_;
  followers_.assign(member_count_, {.sent_index = storage_.log.size()});
  handlers_.on_election();
  propose_value(0);
}

void RaftModel::handle_append(const RaftMessage& message) {
  enter_term(message.term);
  leader_ = message.sender;
  const std::size_t heartbeat_commit_index = std::min(message.commit_index, message.match_index);
  if (heartbeat_commit_index > storage_.log.size()) {
    has_panicked_ = true;
    return;
  }
  commit_entries(heartbeat_commit_index);
  if (message.index < storage_.commit_index) {
    send_message(message.sender, {.type = Type::kAccept, .index = storage_.commit_index});
    return;
  }
  if (message.index > storage_.log.size() || storage_.get_term_at(message.index) != message.log_term) {
    send_message(message.sender, {.type = Type::kReject, .index = storage_.commit_index});
    return;
  }
  std::size_t index = message.index;
  for (const RaftEntry& entry : message.entries) {
    ++index;
    if (index > storage_.log.size() || storage_.get_term_at(index) != entry.term) {
      storage_.log.resize(index - 1);
      storage_.log.push_back(entry);
    }
  }
  send_message(message.sender, {.type = Type::kAccept, .index = index});
  commit_entries(std::min(message.commit_index, index));
}

void RaftModel::handle_append_reply(const RaftMessage& message) {
  if (!is_leader()) {
    return;
  }
  if (message.index > storage_.log.size()) {
    has_panicked_ = true;
    return;
  }
  Follower& follower = followers_[message.sender];
  follower.silent_tick_count = 0;
  if (message.type == Type::kReject) {
    follower.sent_index = std::max(follower.match_index, message.index);
    return;
  }
  follower.match_index = std::max(follower.match_index, message.index);
  follower.sent_index = follower.match_index;
  std::vector<Follower> followers = followers_;
  std::ranges::sort(followers, std::greater(), &Follower::match_index);
  const std::size_t quorum_index = followers[member_count_ / 2].match_index;
  if (storage_.get_term_at(quorum_index) == storage_.term) {
    commit_entries(quorum_index);
  }
}

void RaftModel::send_append(int receiver) {
  Follower& follower = followers_[receiver];
  const std::size_t index = std::exchange(follower.sent_index, storage_.log.size());
  send_message(receiver, {.type = Type::kAppend,
                          .index = index,
                          .log_term = storage_.get_term_at(index),
                          .entries = {storage_.log.begin() + static_cast<std::ptrdiff_t>(index), storage_.log.end()},
                          .commit_index = storage_.commit_index,
                          .match_index = follower.match_index});
}

void RaftModel::broadcast_append() {
  for (int receiver = 0; receiver < member_count_; ++receiver) {
    send_append(receiver);
  }
}

void RaftModel::commit_entries(std::size_t commit_index) {
  while (storage_.commit_index < commit_index) {
    handlers_.on_commit(++storage_.commit_index);
  }
}

}  // namespace gridse::simulation
