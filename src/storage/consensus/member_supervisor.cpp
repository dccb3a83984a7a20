#include "storage/consensus/member_supervisor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace gridse::storage {
namespace {

using protocol::ConsensusMessage;
using protocol::LogSummary;
using protocol::RecoveryPlan;

// Until an etcd that does not serve is stopped. One that has received a snapshot may take 5 s to serve.
constexpr int kStallTimeoutTicks = 70;
// Each consecutive failed run, up to kMaxBackoffCount, adds these to the stall timeout and to the delay of a start.
constexpr int kStallBackoffTicks = 15;
constexpr int kStartBackoffTicks = 5;
constexpr int kMaxBackoffCount = 10;
// A run counts as failed unless the member has served for this long without interruption.
constexpr int kStableServingTicks = 30;
// Longer than a member's last message stays valid, so that two members do not restart on outdated knowledge.
constexpr int kRestartDelayTicks = 12;
// The number of consecutive exits with ExitCause::kData after which the disk counts as corrupt.
constexpr int kMaxDataFailures = 2;
// Until such a disk is tried again if no recovery succeeds without it. The failures may have had another cause.
constexpr int kCorruptRetryTicks = 100;
// Each further consecutive stall doubles the timeout, up to over an hour, so that even a starved etcd gets to start.
constexpr int kMaxStallDoublingCount = 9;
constexpr std::uint32_t kMaxPlanFailures = 3;
// Long enough for the others to recover, or for an operator to see the command that excludes this member.
constexpr int kWithdrawalTicks = 100;

}  // namespace

MemberSupervisor::MemberSupervisor(MemberHost& host, std::string name, std::vector<std::string> member_names)
    : host_(host), view_(std::move(name), std::move(member_names)), state_(view_.get_state()) {
  *state_.mutable_resume_positions() = host_.read_resume_positions();
  enter_waiting();
}

void MemberSupervisor::handle_tick(bool needs_restart) {
  view_.advance_tick();
  start_delay_tick_count_ = std::max(0, start_delay_tick_count_ - 1);
  stalled_tick_count_ = is_running() && !is_serving(state_) && can_rejoin_or_recover() ? stalled_tick_count_ + 1 : 0;
  serving_tick_count_ = is_serving(state_) ? serving_tick_count_ + 1 : 0;
  if (serving_tick_count_ == kStableServingTicks) {
    failed_run_count_ = 0;
    stall_count_ = 0;
  }
  withdrawal_tick_count_ = std::max(0, withdrawal_tick_count_ - 1);
  if (!is_running() && data_failure_count_ >= kMaxDataFailures && ++corrupt_tick_count_ > kCorruptRetryTicks) {
    data_failure_count_ = 0;
    enter_waiting();
  }
  state_.set_needs_restart(is_running() && needs_restart);
  restart_tick_count_ = state_.needs_restart() && view_.may_restart() ? restart_tick_count_ + 1 : 0;
  if (restart_tick_count_ > kRestartDelayTicks) {
    spdlog::info("restarting etcd, because the certificate authority changed");
    stop_etcd();
  }
  mark_checked_positions();
  sent_state_.clear();
  advance_state();
}

void MemberSupervisor::handle_message(const std::string& sender, const ConsensusMessage& message) {
  view_.receive_message(sender, message);
  add_resume_positions(message.resume_positions());
  advance_state();
}

void MemberSupervisor::add_resume_positions(const protocol::ResumePositions& positions) {
  if (merge_resume_positions(*state_.mutable_resume_positions(), positions)) {
    host_.write_resume_positions(state_.resume_positions());
  }
}

// A member stops serving as soon as it has a position that shows a loss, and before it passes that position on.
void MemberSupervisor::mark_checked_positions() {
  const auto get_newest_term = [](const ConsensusMessage& message) {
    const auto& positions = message.resume_positions().positions();
    return positions.empty() ? 0 : positions.rbegin()->term();
  };
  const std::uint64_t term = get_newest_term(state_);
  const auto has_checked = [&](const auto& report) {
    return is_serving(report.second) && get_newest_term(report.second) >= term;
  };
  if (std::cmp_equal(std::ranges::count_if(view_.get_reports(), has_checked), view_.get_member_count())) {
    protocol::ResumePositions checked;
    checked.set_checked_term(term);
    add_resume_positions(checked);
  }
}

void MemberSupervisor::handle_barrier(const std::optional<BarrierResult>& result) {
  if (result && result->cluster_id == barrier_->history.cluster_id()) {
    start_etcd({.kind = StartOrder::Kind::kRejoin, .target = {barrier_->history, result->member_id, result->term + 1}});
  } else {
    cancel_barrier();
    start_delay_tick_count_ = 1;
  }
  advance_state();
}

void MemberSupervisor::handle_status(const RunStatus& status) {
  if (status.is_verified && state_.phase() != ConsensusMessage::VOTING) {
    spdlog::info("etcd is voting");
    state_.set_phase(ConsensusMessage::VOTING);
    data_failure_count_ = 0;
  }
  if (status.has_leader) {
    state_.mutable_log()->mutable_history()->set_cluster_id(status.cluster_id);
    set_running_position({});
    state_.clear_resume_term();
    stalled_tick_count_ = 0;
  }
  if (status.has_leader && status.committed_index > committed_log_.committed_index()) {
    committed_log_.mutable_history()->set_cluster_id(status.cluster_id);
    committed_log_.set_committed_term(status.term);
    committed_log_.set_committed_index(status.committed_index);
  }
  state_.set_has_leader(status.has_leader);
  state_.set_is_leader(status.is_leader);
  advance_state();
}

void MemberSupervisor::set_running_position(const LogSummary& log) {
  LogSummary& reported = *state_.mutable_log();
  reported.set_term(log.term());
  reported.set_last_term(log.last_term());
  reported.set_last_index(log.last_index());
  reported.set_last_vote_time_ms(log.last_vote_time_ms());
}

void MemberSupervisor::handle_exit(ExitCause cause) {
  data_failure_count_ += cause == ExitCause::kData ? 1 : 0;
  // With any other cause, the log soon counts as corrupt or redundant.
  if (cause == ExitCause::kEnvironment && state_.has_plan()) {
    count_plan_failure();
  }
  stop_etcd();
  advance_state();
}

void MemberSupervisor::handle_scrub(bool is_conclusive) {
  if (is_conclusive) {
    state_.mutable_admitted_nonces()->Assign(scrubbed_nonces_.begin(), scrubbed_nonces_.end());
  }
  scrubbed_nonces_.clear();
  if (is_conclusive) {  // Otherwise the next event repeats the scrub.
    advance_state();
  }
}

void MemberSupervisor::handle_corrupt_values() {
  spdlog::error("etcd's database holds corrupt values; replacing it from the other members");
  data_failure_count_ = kMaxDataFailures;
  stop_etcd();
  advance_state();
}

bool MemberSupervisor::can_exclude_members(const std::vector<std::string>& names) const {
  const std::vector<std::string> blocking_names = view_.list_blocking_members();
  const auto is_covered = [&](const std::string& name) {
    return view_.get_reports().contains(name) || std::ranges::count(names, name) > 0;
  };
  const auto is_blocking = [&](const std::string& name) { return std::ranges::count(blocking_names, name) > 0; };
  return !names.empty() && std::ranges::all_of(names, is_blocking) && std::ranges::all_of(blocking_names, is_covered);
}

void MemberSupervisor::exclude_members(const std::vector<std::string>& names) {
  state_.mutable_excluded_members()->Assign(names.begin(), names.end());
  advance_state();
}

bool MemberSupervisor::can_rejoin_or_recover() const {
  return !view_.list_serving_members().empty() || view_.can_recover();
}

bool MemberSupervisor::is_stalled() const {
  return stalled_tick_count_ > std::max(kStallTimeoutTicks + (kStallBackoffTicks * failed_run_count_),
                                        kStallTimeoutTicks << std::clamp(stall_count_ - 1, 0, kMaxStallDoublingCount));
}

// Members that lack a commit can elect one of themselves only if they are a quorum, which takes an old copy among them.
bool MemberSupervisor::could_resume_lose_commits(const AppliedPositions& positions,
                                                 bool counts_unknown_positions) const {
  const auto could_vote_without_commit = [&](const MemberReports::value_type& report) {
    const bool is_peer_running = report.second.phase() != ConsensusMessage::WAITING;
    if (is_peer_running && report.second.log().last_index() == 0) {
      return counts_unknown_positions;
    }
    return (is_peer_running || report.second.log().is_current()) && find_newer_store({report}, positions).has_value();
  };
  return could_vote_without_commit({view_.get_name(), state_}) &&
         std::cmp_greater_equal(std::ranges::count_if(view_.get_reports(), could_vote_without_commit),
                                compute_quorum_size(view_.get_member_count()));
}

// An etcd that could not start again keeps running, because it can vote when an unreachable member returns.
bool MemberSupervisor::should_stop_etcd() const {
  if (has_dropped_log() || is_serving(state_)) {
    return has_dropped_log();
  }
  const bool needs_plan = view_.list_serving_members().empty() && !view_.has_active_quorum() && view_.can_recover();
  return needs_plan || view_.is_superseded() || is_stalled();
}

void MemberSupervisor::advance_state() {
  if (is_running() && should_stop_etcd()) {
    spdlog::warn("stopping etcd, which is not serving: {}", view_.describe_members());
    stall_count_ += is_stalled() ? 1 : 0;
    // Another voter's timeout may end the run before this member's own.
    if (is_required_voter_ && stalled_tick_count_ >= kStallTimeoutTicks) {
      count_plan_failure();
    }
    stop_etcd();
  }
  if (!view_.list_serving_members().empty()) {
    state_.clear_excluded_members();
    has_adopted_plan_ = false;
    is_required_voter_ = false;
    state_.set_plan_failure_count(0);
    withdrawal_tick_count_ = 0;
  }
  if (!is_running() && !is_withdrawn()) {
    advance_waiting();
  } else if (is_serving(state_)) {
    admit_waiting_peers();
  }
  if (const std::string state = state_.SerializeAsString();
      !is_withdrawn() && std::exchange(sent_state_, state) != state) {
    host_.broadcast_state(view_.make_message());
  }
}

void MemberSupervisor::advance_waiting() {
  if (state_.has_plan() && !view_.is_plan_viable(state_.plan())) {
    renew_nonce();
  }
  const std::vector<std::string> serving_names = view_.list_serving_members();
  // An old copy can pass for current after a rollback in place, or if disks_never_restored is untrue.
  const std::optional<AppliedPositions> positions =
      serving_names.empty() ? host_.get_store_positions() : AppliedPositions();
  const bool has_newer_store = positions && could_resume_lose_commits(*positions, /*counts_unknown_positions=*/false);
  // After a resume has failed, the other ways to start take precedence.
  state_.set_can_resume(state_.log().is_current() && !view_.is_superseded() && !has_dropped_log() &&
                        (failed_run_count_ <= 1 || !can_rejoin_or_recover()) && !has_newer_store);
  state_.clear_planner_nonce();
  if (state_.can_resume() && (view_.has_active_quorum() || !serving_names.empty())) {
    // An unknown position only delays the start, because its member reports it while this one waits.
    if (positions && !could_resume_lose_commits(*positions, /*counts_unknown_positions=*/true) &&
        start_delay_tick_count_ == 0 && view_.is_admitted()) {
      start_etcd({.kind = StartOrder::Kind::kResume, .target = {.minimum_term = view_.choose_resume_term()}});
    }
    return;
  }
  advance_barrier(serving_names);
  if (serving_names.empty() && !state_.has_plan() && start_delay_tick_count_ == 0) {
    advance_plan();
  }
  if (is_planned_voter(state_.plan(), state_) && view_.is_plan_confirmed(state_.plan())) {
    start_planned_voter();
  }
}

void MemberSupervisor::advance_barrier(const std::vector<std::string>& serving_names) {
  if (barrier_ && std::ranges::count(serving_names, barrier_->leader_name) == 0) {
    cancel_barrier();
  }
  const bool knows_leader_and_successor =
      serving_names.size() > 1 && view_.get_reports().at(serving_names.front()).is_leader();
  if (!barrier_ && knows_leader_and_successor && start_delay_tick_count_ == 0 && view_.is_admitted()) {
    barrier_ = {serving_names.front(), view_.get_reports().at(serving_names.front()).log().history()};
    // The successor has the smallest name, because witnesses have the largest.
    host_.start_barrier(serving_names.front(), serving_names[1]);
  }
}

void MemberSupervisor::advance_plan() {
  for (const auto& [name, message] : view_.get_reports()) {
    const auto& participants = message.plan().participants();
    if (std::ranges::count(participants, state_.nonce(), &RecoveryPlan::Participant::nonce) > 0 &&
        view_.is_plan_viable(message.plan())) {
      adopt_plan(message.plan());
      return;
    }
  }
  state_.set_planner_nonce(view_.select_waiting_members().begin()->second.nonce());
  const MemberReports participants = view_.select_waiting_members();
  // Waiting for this echo keeps the planner from proposing faster than the others can answer.
  if (std::ranges::all_of(participants,
                          [this](const auto& entry) { return entry.second.planner_nonce() == state_.nonce(); })) {
    propose_plan(participants);
  }
}

void MemberSupervisor::propose_plan(const MemberReports& participants) {
  const std::size_t member_count = view_.get_member_count();
  // An exclusion has no effect while the excluded member's return allows a safe recovery.
  const bool is_forced = can_force_recovery(participants, member_count) && view_.are_others_excluded(participants) &&
                         !can_recover_safely(view_.get_reports(), member_count);
  if (is_forced || can_recover_safely(participants, member_count)) {
    RecoveryPlan plan = plan_recovery(participants, member_count, has_adopted_plan_, host_.get_wall_time_ms(),
                                      [this] { return host_.generate_random_number(); });
    plan.set_id(state_.nonce());
    if (!can_recover_safely(participants, member_count)) {
      protocol::LogHistory::Fork& fork = *plan.mutable_history()->mutable_forks()->rbegin();
      for (const auto& [name, position] : host_.get_store_positions().value_or(AppliedPositions())) {
        fork.set_accepted_index(std::max(fork.accepted_index(), position.index()));
      }
    }
    adopt_plan(plan);
  }
}

void MemberSupervisor::adopt_plan(const RecoveryPlan& plan) {
  if (host_.record_plan(plan.is_bootstrap())) {
    *state_.mutable_plan() = plan;
    state_.set_can_resume(false);
    state_.mutable_log()->set_is_current(false);
    if (plan.is_bootstrap()) {
      state_.mutable_log()->set_condition(LogSummary::UNUSED);
    }
    has_adopted_plan_ = true;
    is_required_voter_ = is_required_voter(view_.select_waiting_members(), view_.get_member_count(), view_.get_name());
  } else {
    withdraw_member();
  }
}

void MemberSupervisor::start_planned_voter() {
  const RecoveryPlan& plan = state_.plan();
  if (plan.is_bootstrap()) {
    const auto self = std::ranges::find(plan.participants(), view_.get_name(), &RecoveryPlan::Participant::name);
    start_etcd({.kind = StartOrder::Kind::kBootstrap,
                .contact_name = self == plan.participants().begin() ? "" : std::prev(self)->name(),
                .bootstrap_id = plan.id()});
  } else {
    start_etcd({.kind = StartOrder::Kind::kRecover,
                .target = {plan.history(), state_.log().member_id(), plan.term()},
                .contact_name = plan.participants(0).name()});
  }
}

void MemberSupervisor::start_etcd(StartOrder order) {
  cancel_barrier();  // Its result is valid only if etcd has been stopped since it began.
  order.log = std::exchange(*state_.mutable_log(), {});
  order.target.resume_positions = state_.resume_positions();
  state_.mutable_log()->set_condition(LogSummary::READABLE);
  *state_.mutable_log()->mutable_history() =
      order.kind == StartOrder::Kind::kResume ? order.log.history() : order.target.history;
  if (order.kind == StartOrder::Kind::kResume) {
    set_running_position(order.log);
  } else if (choose_log_action(order.log, order.target) != LogAction::kKeep) {
    committed_log_.Clear();
  }
  state_.set_phase(ConsensusMessage::STARTING);
  state_.set_can_resume(false);
  stalled_tick_count_ = 0;
  host_.start_etcd(order);
}

void MemberSupervisor::stop_etcd() {
  host_.stop_etcd();
  scrubbed_nonces_.clear();
  start_delay_tick_count_ = kStartBackoffTicks * failed_run_count_;
  is_required_voter_ = false;
  failed_run_count_ = std::min(failed_run_count_ + 1, kMaxBackoffCount);
  enter_waiting();
}

void MemberSupervisor::count_plan_failure() {
  state_.set_plan_failure_count(state_.plan_failure_count() + 1);
  if (is_required_voter_ && state_.plan_failure_count() >= kMaxPlanFailures) {
    withdraw_member();
  }
}

void MemberSupervisor::withdraw_member() {
  spdlog::warn("withdrawing from the recovery, which this member keeps from succeeding");
  withdrawal_tick_count_ = kWithdrawalTicks;
  renew_nonce();
}

void MemberSupervisor::enter_waiting() {
  LogSummary& log = *state_.mutable_log() = committed_log_ = host_.read_log();
  if (log.condition() == LogSummary::READABLE && data_failure_count_ >= kMaxDataFailures && !has_dropped_log()) {
    log.Clear();
    log.set_condition(LogSummary::CORRUPT);
  }
  spdlog::info("etcd is stopped; its log is {} at term {}, index {}, and is {}known to be current",
               LogSummary::Condition_Name(log.condition()), log.last_term(), log.last_index(),
               log.is_current() ? "" : "not ");
  corrupt_tick_count_ = 0;
  state_.set_phase(ConsensusMessage::WAITING);
  state_.set_resume_term(std::max<std::int64_t>(0, host_.get_wall_time_ms()));
  state_.set_has_leader(false);
  state_.set_is_leader(false);
  state_.clear_admitted_nonces();
  renew_nonce();
}

void MemberSupervisor::renew_nonce() {
  state_.set_nonce(host_.generate_random_number());
  state_.clear_plan();
}

void MemberSupervisor::cancel_barrier() {
  barrier_.reset();
  host_.cancel_barrier();
}

// A starting member may receive a copy of the leader's database, so the serving members check theirs first.
void MemberSupervisor::admit_waiting_peers() {
  std::vector<std::uint64_t> nonces;
  for (const auto& [name, message] : view_.select_waiting_members()) {
    nonces.push_back(message.nonce());
  }
  const auto is_admitted = [this](std::uint64_t nonce) {
    return std::ranges::count(state_.admitted_nonces(), nonce) > 0;
  };
  if (scrubbed_nonces_.empty() && !std::ranges::all_of(nonces, is_admitted) && host_.start_scrub()) {
    scrubbed_nonces_ = std::move(nonces);
  }
}

}  // namespace gridse::storage
