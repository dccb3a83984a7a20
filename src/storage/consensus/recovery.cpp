#include "storage/consensus/recovery.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <ranges>
#include <span>
#include <utility>
#include <vector>

namespace gridse::storage {
namespace {

using protocol::ConsensusMessage;
using protocol::LogHistory;
using protocol::LogSummary;
using protocol::RecoveryPlan;
// A term and an index.
using LogPosition = std::pair<std::uint64_t, std::uint64_t>;

// etcd creates a log with entries of this term, which only list the members. The first leader has a later term.
constexpr std::uint64_t kCreationTerm = 1;
constexpr std::size_t kNewestPositionCount = 8;
constexpr std::size_t kMaxResumePositionCount = 16;

LogPosition get_last_position(const auto& log) { return {log.last_term(), log.last_index()}; }

struct Candidate {
  std::string name;
  const ConsensusMessage* message = nullptr;
  std::uint64_t rank = 0;  // Orders the candidates that may be chosen freely.

  [[nodiscard]] auto get_log_order() const {
    return std::tuple(get_last_position(message->log()), message->log().condition() == LogSummary::READABLE,
                      -std::int64_t{message->plan_failure_count()}, rank);
  }
};

std::size_t count_logs(const MemberReports& reports, const std::function<bool(const LogSummary&)>& predicate) {
  return std::ranges::count_if(reports, [&](const auto& report) { return predicate(report.second.log()); });
}

std::size_t count_required_voters(const MemberReports& reports, std::size_t member_count) {
  return 1 + member_count - reports.size();
}

// A corrupt log is no obstacle if all others are UNUSED: without a second member, it cannot have had a committed entry.
bool is_new_cluster(const MemberReports& reports, std::size_t member_count) {
  if (count_logs(reports, &LogSummary::has_voted) > 0) {
    return false;
  }
  const auto count_conditions = [&reports](LogSummary::Condition condition) {
    return count_logs(reports, [condition](const LogSummary& log) { return log.condition() == condition; });
  };
  const std::size_t unused_count = count_conditions(LogSummary::UNUSED);
  return unused_count + count_conditions(LogSummary::EMPTY) == member_count ||
         (unused_count > 0 && unused_count + 1 == member_count && count_conditions(LogSummary::CORRUPT) == 1);
}

// Returns the position up to which the two histories agree.
LogPosition find_fork_position(const LogHistory& first, const LogHistory& second) {
  const auto get_id = [](const LogHistory::Fork& fork) { return fork.cluster_id(); };
  const auto [first_fork, second_fork] = std::ranges::mismatch(first.forks(), second.forks(), {}, get_id, get_id);
  std::vector<LogPosition> positions;
  if (first_fork != first.forks().end()) {
    positions.push_back(get_last_position(*first_fork));
  }
  if (second_fork != second.forks().end()) {
    positions.push_back(get_last_position(*second_fork));
  }
  return positions.empty() ? LogPosition() : std::ranges::min(positions);  // Without a fork, they are unrelated.
}

// A quorum has stored the leader's term and the applied entry, and `reports` are a quorum too. Indexes are comparable
// only within one history, but a fork's term exceeds all earlier ones.
bool is_position_lost(const protocol::AppliedPosition& position, const LogSummary& newest_log,
                      const MemberReports& reports) {
  const auto has_position = [](const auto& report) {
    return report.second.phase() == ConsensusMessage::WAITING || report.second.log().last_index() > 0;
  };
  if (!std::ranges::all_of(reports, has_position)) {
    return false;  // A running member reports its position only while it lacks a leader.
  }
  return count_logs(reports, [&](const LogSummary& log) { return log.term() >= position.term(); }) == 0 ||
         (position.cluster_id() == newest_log.history().cluster_id() && position.index() > newest_log.last_index());
}

const MemberReports::value_type& get_newest_report(const MemberReports& reports) {
  return *std::ranges::max_element(reports, {},
                                   [](const auto& report) { return get_last_position(report.second.log()); });
}

}  // namespace

std::optional<std::string> find_newer_store(const MemberReports& reports, const AppliedPositions& positions) {
  for (const auto& [name, position] : positions) {
    if (is_position_lost(position, get_newest_report(reports).second.log(), reports)) {
      return name;
    }
  }
  return std::nullopt;
}

bool is_log_lost(const LogSummary& log) {
  return log.condition() == LogSummary::EMPTY || log.condition() == LogSummary::CORRUPT;
}

bool is_required_voter(const MemberReports& reports, std::size_t member_count, const std::string& name) {
  const LogPosition position = get_last_position(reports.at(name).log());
  return count_logs(reports, [&](const LogSummary& log) { return get_last_position(log) >= position; }) <=
         count_required_voters(reports, member_count);
}

bool can_force_recovery(const MemberReports& reports, std::size_t member_count) {
  return reports.size() >= compute_quorum_size(member_count) && std::ranges::any_of(reports, [](const auto& report) {
           return report.second.phase() != ConsensusMessage::WAITING || report.second.log().last_index() > 0;
         });
}

bool can_recover_safely(const MemberReports& reports, std::size_t member_count) {
  const std::size_t absent_count = member_count - reports.size();
  const bool has_enough_members = absent_count == 0 || absent_count + 2 <= compute_quorum_size(member_count);
  return is_new_cluster(reports, member_count) ||
         (has_enough_members && count_logs(reports, is_log_lost) <= 1 && can_force_recovery(reports, member_count));
}

RecoveryPlan plan_recovery(const MemberReports& reports, std::size_t member_count, bool is_retry,
                           std::int64_t wall_time_ms, const std::function<std::uint64_t()>& generate_random_number) {
  RecoveryPlan plan;
  plan.set_is_bootstrap(is_new_cluster(reports, member_count));
  std::vector<Candidate> candidates;
  for (const auto& [name, message] : reports) {
    candidates.push_back({name, &message, is_retry ? generate_random_number() : reports.size() - candidates.size()});
    plan.set_term(std::max(plan.term(), message.log().term() + 1));
  }
  std::ranges::sort(candidates, std::greater(), &Candidate::get_log_order);
  const std::size_t required_count = count_required_voters(reports, member_count);
  // The newest log may be the only one that can lead, so the others need a link to it.
  const auto& linked_names = candidates.front().message->linked_members();
  std::ranges::sort(candidates | std::views::drop(required_count), std::greater(), [&](const Candidate& candidate) {
    return std::tuple(-std::int64_t{candidate.message->plan_failure_count()}, is_retry ? candidate.rank : 0,
                      std::ranges::count(linked_names, candidate.name), candidate.get_log_order());
  });
  const std::size_t voter_count = plan.is_bootstrap() ? member_count : compute_quorum_size(member_count);
  for (const Candidate& candidate : candidates) {
    RecoveryPlan::Participant& participant = *plan.add_participants();
    participant.set_name(candidate.name);
    participant.set_nonce(candidate.message->nonce());
    participant.set_is_voter(std::cmp_less_equal(plan.participants_size(), voter_count));
  }

  const LogSummary& newest_log = candidates.front().message->log();
  *plan.mutable_history() = newest_log.history();
  if (!can_recover_safely(reports, member_count)) {
    auto& forks = *plan.mutable_history()->mutable_forks();
    // A fork that this log has no entry of is replaced. Its position may lie beyond the log's end.
    while (!forks.empty() && get_last_position(*forks.rbegin()) >= get_last_position(newest_log)) {
      forks.RemoveLast();
    }
    LogHistory::Fork& fork = *forks.Add();
    fork.set_cluster_id(generate_random_number());
    fork.set_last_term(newest_log.last_term());
    fork.set_last_index(newest_log.last_index());
    plan.mutable_history()->set_cluster_id(fork.cluster_id());
    // Old disks may lack many terms. Terms grow more slowly than the time in milliseconds, so a later recovery prefers
    // this history to those that it drops.
    plan.set_term(std::max<std::uint64_t>(plan.term(), wall_time_ms));
  }
  return plan;
}

ExclusionEffect describe_exclusion_effect(const MemberReports& reports, const AppliedPositions& positions) {
  const auto format_time = [](std::int64_t time_ms) {
    return time_ms == 0 ? "an unknown time" : fmt::format("{:%F %T} UTC", fmt::gmtime(std::time_t{time_ms / 1000}));
  };
  const auto& [newest_name, newest_message] = get_newest_report(reports);
  ExclusionEffect effect{
      .description =
          fmt::format("Continuing drops every estimate and topology change that the log of {} lacks. That member "
                      "is known to have voted until {}",
                      newest_name, format_time(newest_message.log().last_vote_time_ms()))};
  for (const auto& [name, message] : reports) {
    if (is_log_lost(message.log())) {
      effect.has_lost_log = true;
      effect.description += fmt::format(". The log of {} is {}, and may have had later ones, until {}", name,
                                        LogSummary::Condition_Name(message.log().condition()),
                                        format_time(message.log().last_vote_time_ms()));
    }
  }
  if (const std::optional<std::string> store = find_newer_store(reports, positions)) {
    effect.has_lost_log = true;
    effect.description +=
        fmt::format(". That log lacks committed records, as an old copy does: {} has seen the cluster commit until {}",
                    *store, format_time(positions.at(*store).wall_time_ms()));
  }
  if (!effect.has_lost_log) {
    effect.description +=
        ". It lacks acknowledged ones only if a remaining member's disk was restored from a copy, which the reachable "
        "nodes cannot rule out";
  }
  return effect;
}

bool have_same_forks(const LogHistory& first, const LogHistory& second) {
  return (first.forks().empty() && second.forks().empty()) || first.cluster_id() == second.cluster_id();
}

bool merge_resume_positions(protocol::ResumePositions& positions, const protocol::ResumePositions& added) {
  const auto get_key = [](const auto& entry) { return std::tuple(entry.term(), entry.index(), entry.cluster_id()); };
  const std::uint64_t checked_term = std::max(positions.checked_term(), added.checked_term());
  std::vector<protocol::ResumePositions::Position> entries(positions.positions().begin(), positions.positions().end());
  std::ranges::copy_if(added.positions(), std::back_inserter(entries), [&](const auto& entry) {
    return std::ranges::count(positions.positions(), get_key(entry), get_key) == 0;
  });
  if (entries.size() > kMaxResumePositionCount) {
    std::ranges::sort(entries, std::greater(), get_key);
    std::ranges::stable_sort(std::span(entries).subspan(kNewestPositionCount), {}, [=](const auto& entry) {
      return entry.term() > checked_term ? entry.index() : std::numeric_limits<std::uint64_t>::max();
    });
    entries.resize(kMaxResumePositionCount);
  }
  std::ranges::sort(entries, {}, get_key);
  const bool has_changed = checked_term != positions.checked_term() ||
                           !std::ranges::equal(entries, positions.positions(), {}, get_key, get_key);
  positions.set_checked_term(checked_term);
  positions.mutable_positions()->Assign(entries.begin(), entries.end());
  return has_changed;
}

// Within one history, the terms of committed entries never decrease with their index.
bool has_dropped_commits(const LogSummary& log, const protocol::ResumePositions& positions) {
  return std::ranges::any_of(positions.positions(), [&log](const auto& position) {
    return position.cluster_id() == log.history().cluster_id() && position.term() > log.committed_term() &&
           position.index() <= log.committed_index();
  });
}

bool is_position_dropped(const protocol::AppliedPosition& position, const protocol::AppliedPosition& announcement) {
  // A leader that was paused or cut off knows nothing of later recoveries.
  if (position.index() == 0 || announcement.term() <= position.term()) {
    return false;
  }
  LogSummary log;
  log.mutable_history()->set_cluster_id(position.cluster_id());
  log.set_committed_term(position.term());
  log.set_committed_index(position.index());
  if (has_dropped_commits(log, announcement.resume_positions())) {
    return true;
  }
  const auto& forks = announcement.history().forks();
  const auto own_fork = std::ranges::find(forks, position.cluster_id(), &LogHistory::Fork::cluster_id);
  const auto next_fork = own_fork == forks.end() ? forks.begin() : std::next(own_fork);
  return position.cluster_id() != announcement.cluster_id() && next_fork != forks.end() &&
         position.index() > std::max(next_fork->last_index(), next_fork->accepted_index());
}

LogAction choose_log_action(const LogSummary& log, const LogTarget& target) {
  if (log.condition() != LogSummary::READABLE) {
    return log.condition() == LogSummary::CORRUPT ? LogAction::kSaveAsCorrupt : LogAction::kDelete;
  }
  if (has_dropped_commits(log, target.resume_positions)) {
    return LogAction::kSaveAsLost;
  }
  const bool is_same_history = log.history().cluster_id() == target.history.cluster_id();
  const LogPosition fork_position = find_fork_position(log.history(), target.history);
  if (!is_same_history && get_last_position(log) > fork_position) {
    const bool is_lost = log.committed_term() > kCreationTerm &&
                         LogPosition(log.committed_term(), log.committed_index()) > fork_position;
    return is_lost ? LogAction::kSaveAsLost : LogAction::kSaveAsSuperseded;
  }
  if (log.member_id() != target.member_id) {
    return LogAction::kDelete;
  }
  return is_same_history ? LogAction::kKeep : LogAction::kChangeHistory;
}

}  // namespace gridse::storage
