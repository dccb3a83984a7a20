#include "storage/consensus/recovery.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace gridse::storage {
namespace {

using protocol::ConsensusMessage;
using protocol::LogSummary;
using protocol::RecoveryPlan;

constexpr int kMaxSilentTicks = 10;
// The term of the entries that etcd writes when it is created, before any election.
constexpr std::uint64_t kBootstrapTerm = 1;

auto get_log_position(const MemberReport& report) {
  return std::pair(report.message.log().last_term(), report.message.log().last_index());
}

std::size_t count_logs(const std::vector<MemberReport>& reports, LogSummary::Condition condition) {
  return std::ranges::count(reports, condition, [](const auto& report) { return report.message.log().condition(); });
}

RecoveryPlan make_plan(const std::vector<MemberReport>& voters, bool is_bootstrap) {
  RecoveryPlan plan;
  plan.set_is_bootstrap(is_bootstrap);
  for (const MemberReport& report : voters) {
    RecoveryPlan::Voter& voter = *plan.add_voters();
    voter.set_name(report.name);
    voter.set_nonce(report.message.nonce());
  }
  return plan;
}

bool is_voter(const RecoveryPlan& plan, const ConsensusMessage& message) {
  return std::ranges::find(plan.voters(), message.nonce(), &RecoveryPlan::Voter::nonce) != plan.voters().end();
}

bool is_awaiting_plan(const ConsensusMessage& message, const RecoveryPlan& current_plan) {
  return message.phase() == ConsensusMessage::WAITING && !is_voter(current_plan, message);
}

}  // namespace

std::optional<RecoveryPlan> plan_recovery(std::vector<MemberReport> reports, std::size_t attempt_index) {
  const std::size_t empty_count = count_logs(reports, LogSummary::EMPTY);
  if (empty_count == reports.size()) {
    return make_plan(reports, /*is_bootstrap=*/true);
  }
  std::ranges::sort(reports, std::greater(), get_log_position);
  const bool had_leader = reports.front().message.log().last_term() > kBootstrapTerm;
  const std::size_t lost_count = count_logs(reports, LogSummary::CORRUPT) + (had_leader ? empty_count : 0);
  if (lost_count > 1 || count_logs(reports, LogSummary::READABLE) == 0) {
    return std::nullopt;
  }
  if (reports.size() == 3) {
    // The best member may be left out only if the second has an equal log.
    const std::size_t plan_count = get_log_position(reports[0]) == get_log_position(reports[1]) ? 3 : 2;
    reports.erase(reports.end() - 1 - static_cast<std::ptrdiff_t>(attempt_index % plan_count));
  }
  return make_plan(reports, /*is_bootstrap=*/false);
}

RecoveryProtocol::RecoveryProtocol(std::string name, std::vector<std::string> member_names,
                                   std::function<std::uint64_t()> generate_random_number)
    : name_(std::move(name)),
      member_names_(std::move(member_names)),
      generate_random_number_(std::move(generate_random_number)) {}

void RecoveryProtocol::enter_waiting(const LogSummary& log) {
  set_phase(ConsensusMessage::WAITING, /*has_leader=*/false);
  *message_.mutable_log() = log;
  enter_round(generate_random_number_());
}

void RecoveryProtocol::set_phase(Phase phase, bool has_leader) {
  message_.set_phase(phase);
  message_.set_has_leader(has_leader);
  if (has_leader) {
    message_.clear_excluded_member();
    attempt_index_ = 0;
  }
}

void RecoveryProtocol::receive_message(const std::string& sender, const ConsensusMessage& message) {
  if (sender != name_ && std::ranges::find(member_names_, sender) != member_names_.end()) {
    peers_[sender] = {.message = message};
  }
}

void RecoveryProtocol::advance_tick() {
  for (auto& [name, peer] : peers_) {
    ++peer.silent_tick_count;
  }
  std::erase_if(peers_, [](const auto& entry) { return entry.second.silent_tick_count > kMaxSilentTicks; });
}

std::optional<RecoveryPlan> RecoveryProtocol::advance_recovery() {
  if (message_.phase() != ConsensusMessage::WAITING) {
    return std::nullopt;
  }
  const std::string planner_name = get_participants().front();
  if (planner_name == name_) {
    run_planner();
  } else if (peers_.contains(planner_name)) {
    const ConsensusMessage& planner_message = peers_.at(planner_name).message;
    if (planner_message.round() != message_.round()) {
      enter_round(planner_message.round());
    }
    *message_.mutable_plan() = planner_message.plan();
  }
  return is_voter(message_.plan(), message_) ? std::optional(message_.plan()) : std::nullopt;
}

bool RecoveryProtocol::do_others_have_quorum() const {
  const auto is_voting = [](const auto& entry) {
    return entry.second.message.phase() == ConsensusMessage::VOTING && entry.second.message.has_leader();
  };
  return std::ranges::count_if(peers_, is_voting) > std::ssize(member_names_) / 2;
}

std::optional<std::uint64_t> RecoveryProtocol::find_waiting_peer_nonce() const {
  for (const auto& [name, peer] : peers_) {
    if (peer.message.phase() == ConsensusMessage::WAITING) {
      return peer.message.nonce();
    }
  }
  return std::nullopt;
}

bool RecoveryProtocol::is_admitted() const {
  return do_others_have_quorum() && std::ranges::all_of(peers_, [this](const auto& entry) {
           return entry.second.message.admitted_nonce() == message_.nonce();
         });
}

bool RecoveryProtocol::may_restart() const {
  const auto goes_first = [this](const auto& entry) {
    return entry.first < name_ && entry.second.message.needs_restart();
  };
  return (member_names_.size() == 1 || do_others_have_quorum()) && std::ranges::none_of(peers_, goes_first);
}

std::size_t RecoveryProtocol::count_peers_awaiting_plan() const {
  const auto reports = get_reports().value_or(std::vector<MemberReport>());
  return std::ranges::count_if(reports, [this](const MemberReport& report) {
    return report.name != name_ && is_awaiting_plan(report.message, message_.plan());
  });
}

std::string RecoveryProtocol::describe_wait() const {
  std::vector<std::string> descriptions;
  for (const std::string& name : get_participants()) {
    const ConsensusMessage* message = find_message(name);
    if (message == nullptr) {
      descriptions.push_back(name + " is unreachable");
    } else if (message->phase() == ConsensusMessage::WAITING) {
      descriptions.push_back(name + " waits with log " + LogSummary::Condition_Name(message->log().condition()));
    } else {
      descriptions.push_back(name + " is " + ConsensusMessage::Phase_Name(message->phase()));
    }
  }
  return fmt::to_string(fmt::join(descriptions, ", "));
}

const ConsensusMessage* RecoveryProtocol::find_message(const std::string& name) const {
  if (name == name_) {
    return &message_;
  }
  return peers_.contains(name) ? &peers_.at(name).message : nullptr;
}

std::vector<std::string> RecoveryProtocol::get_participants() const {
  std::vector<std::string> participants = member_names_;
  for (const std::string& name : member_names_) {
    const ConsensusMessage* message = find_message(name);
    if (message != nullptr && message->excluded_member() != name &&
        std::erase(participants, message->excluded_member()) > 0) {
      break;
    }
  }
  return participants;
}

std::optional<std::vector<MemberReport>> RecoveryProtocol::get_reports() const {
  std::vector<MemberReport> reports;
  for (const std::string& name : get_participants()) {
    const ConsensusMessage* message = find_message(name);
    if (message == nullptr) {
      return std::nullopt;
    }
    reports.push_back({name, *message});
  }
  return reports;
}

void RecoveryProtocol::enter_round(std::uint64_t round) {
  message_.set_round(round);
  message_.set_nonce(generate_random_number_());
  message_.clear_plan();
}

void RecoveryProtocol::run_planner() {
  const auto reports = get_reports();
  if (!reports || !std::ranges::all_of(*reports, [this](const MemberReport& report) {
        return is_awaiting_plan(report.message, message_.plan());
      })) {
    return;
  }
  if (!message_.plan().voters().empty()) {
    enter_round(generate_random_number_());  // The voters of this round's plan have stopped.
    return;
  }
  const auto is_in_round = [this](const MemberReport& report) { return report.message.round() == message_.round(); };
  if (!std::ranges::all_of(*reports, is_in_round)) {
    return;
  }
  if (auto plan = plan_recovery(*reports, attempt_index_)) {
    *message_.mutable_plan() = std::move(*plan);
    ++attempt_index_;
  }
}

}  // namespace gridse::storage
