#include "storage/consensus/member_view.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <utility>

namespace gridse::storage {
namespace {

using protocol::ConsensusMessage;
using protocol::LogSummary;
using protocol::RecoveryPlan;

constexpr int kMaxSilentTicks = 10;
// After this, relayed messages replace a peer's own, and its own are no longer relayed.
constexpr int kMaxUnlinkedTicks = 3;

bool is_waiting(const ConsensusMessage& message) { return message.phase() == ConsensusMessage::WAITING; }

}  // namespace

bool is_serving(const ConsensusMessage& message) {
  return message.phase() == ConsensusMessage::VOTING && message.has_leader();
}

bool is_planned_voter(const RecoveryPlan& plan, const ConsensusMessage& message) {
  return std::ranges::any_of(plan.participants(), [&](const RecoveryPlan::Participant& participant) {
    return participant.is_voter() && participant.nonce() == message.nonce();
  });
}

MemberView::MemberView(std::string name, std::vector<std::string> member_names)
    : name_(std::move(name)), member_names_(std::move(member_names)), reports_{{name_, {}}} {}

void MemberView::receive_message(const std::string& sender, const ConsensusMessage& message) {
  if (!is_peer(sender)) {
    return;
  }
  (reports_[sender] = message).clear_relayed_messages();
  silent_tick_counts_[sender] = 0;
  unlinked_tick_counts_[sender] = 0;
  for (const auto& [name, relayed_message] : message.relayed_messages()) {
    if (is_peer(name) && !is_linked(name, kMaxUnlinkedTicks)) {
      reports_[name] = relayed_message;
      silent_tick_counts_[name] = kMaxUnlinkedTicks;  // It may be that old.
    }
  }
  update_linked_members();
}

void MemberView::advance_tick() {
  for (auto& [name, tick_count] : silent_tick_counts_) {
    if (reports_.contains(name) && ++tick_count > kMaxSilentTicks) {
      reports_.erase(name);
    }
  }
  for (auto& [name, tick_count] : unlinked_tick_counts_) {
    tick_count = std::min(tick_count, kMaxSilentTicks) + 1;
  }
  update_linked_members();
}

ConsensusMessage MemberView::make_message() const {
  ConsensusMessage message = get_state();
  for (const std::string& name : get_state().linked_members()) {
    ((*message.mutable_relayed_messages())[name] = reports_.at(name)).clear_resume_positions();
  }
  return message;
}

bool MemberView::is_linked(const std::string& name, int max_tick_count) const {
  return unlinked_tick_counts_.contains(name) && unlinked_tick_counts_.at(name) <= max_tick_count;
}

void MemberView::update_linked_members() {
  get_state().clear_linked_members();
  for (const std::string& name : member_names_) {
    if (is_linked(name, kMaxUnlinkedTicks)) {
      get_state().add_linked_members(name);
    }
  }
}

bool MemberView::is_peer(const std::string& name) const {
  return name != name_ && std::ranges::count(member_names_, name) > 0;
}

MemberReports MemberView::select_waiting_members() const {
  MemberReports reports;
  std::ranges::copy_if(reports_, std::inserter(reports, reports.end()),
                       [](const auto& report) { return is_waiting(report.second); });
  return reports;
}

std::vector<std::string> MemberView::list_serving_members() const {
  std::vector<std::string> names;
  for (const auto& [name, message] : reports_) {
    if (is_serving(message)) {
      names.insert(message.is_leader() ? names.begin() : names.end(), name);
    }
  }
  return names;
}

bool MemberView::is_admitted() const {
  return std::ranges::all_of(reports_, [this](const auto& report) {
    return !is_serving(report.second) || std::ranges::count(report.second.admitted_nonces(), get_state().nonce()) > 0;
  });
}

bool MemberView::is_superseded() const {
  return std::ranges::any_of(reports_, [this](const auto& report) {
    return is_serving(report.second) && !have_same_forks(report.second.log().history(), get_state().log().history());
  });
}

bool MemberView::has_active_quorum() const {
  const auto is_active = [this](const auto& report) {
    const auto& [name, message] = report;
    return is_planned_voter(get_state().plan(), message) ||
           ((name == name_ || is_linked(name, kMaxSilentTicks)) && (!is_waiting(message) || message.can_resume()) &&
            have_same_forks(message.log().history(), get_state().log().history()));
  };
  return std::cmp_greater_equal(std::ranges::count_if(reports_, is_active), compute_quorum_size(get_member_count()));
}

std::uint64_t MemberView::choose_resume_term() const {
  if (!list_serving_members().empty() ||
      reports_.size() - select_waiting_members().size() >= compute_quorum_size(get_member_count())) {
    return 0;
  }
  return std::ranges::max(reports_ | std::views::values | std::views::transform(&ConsensusMessage::resume_term));
}

bool MemberView::can_recover() const {
  return can_recover_safely(reports_, get_member_count()) ||
         (can_force_recovery(reports_, get_member_count()) && are_others_excluded(reports_));
}

bool MemberView::are_others_excluded(const MemberReports& reports) const {
  return std::ranges::any_of(reports_, [&](const auto& report) {
    const auto& excluded_names = report.second.excluded_members();
    return !excluded_names.empty() && std::ranges::all_of(member_names_, [&](const std::string& name) {
      return reports.contains(name) || std::ranges::count(excluded_names, name) > 0;
    });
  });
}

std::vector<std::string> MemberView::list_blocking_members() const {
  if (!list_serving_members().empty() || has_active_quorum() || can_recover_safely(reports_, get_member_count()) ||
      !can_force_recovery(reports_, get_member_count())) {
    return {};
  }
  std::vector<std::string> names = member_names_;
  std::erase_if(names, [this](const std::string& name) {
    return name == name_ ||
           (reports_.contains(name) && (reports_.size() < get_member_count() || !is_log_lost(reports_.at(name).log())));
  });
  return names;
}

bool MemberView::is_plan_viable(const RecoveryPlan& plan) const {
  return std::ranges::all_of(plan.participants(), [&](const RecoveryPlan::Participant& participant) {
    const auto report = reports_.find(participant.name());
    return report != reports_.end() && report->second.nonce() == participant.nonce() &&
           (report->second.has_plan() ? report->second.plan().id() == plan.id() : is_waiting(report->second));
  });
}

bool MemberView::is_plan_confirmed(const RecoveryPlan& plan) const {
  return is_plan_viable(plan) && std::ranges::all_of(plan.participants(), [this](const auto& participant) {
           return reports_.at(participant.name()).has_plan();
         });
}

bool MemberView::may_restart() const {
  return reports_.size() == get_member_count() && std::ranges::all_of(reports_, [this](const auto& report) {
           const auto& [name, message] = report;
           return name == name_ || (is_serving(message) && !(name < name_ && message.needs_restart()));
         });
}

std::string MemberView::describe_members() const {
  std::vector<std::string> descriptions;
  for (const std::string& name : member_names_) {
    const auto report = reports_.find(name);
    if (report == reports_.end()) {
      descriptions.push_back(name + " is unreachable");
    } else if (!is_waiting(report->second)) {
      descriptions.push_back(name + " runs");
    } else if (const LogSummary& log = report->second.log(); log.condition() == LogSummary::READABLE) {
      descriptions.push_back(fmt::format("{} has {} log up to term {}, index {}", name,
                                         log.is_current() ? "a current" : "an unverified", log.last_term(),
                                         log.last_index()));
    } else {
      descriptions.push_back(fmt::format("the log of {} is {}", name, LogSummary::Condition_Name(log.condition())));
    }
  }
  return fmt::to_string(fmt::join(descriptions, "; "));
}

}  // namespace gridse::storage
