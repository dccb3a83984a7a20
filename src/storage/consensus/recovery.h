#pragma once

// Decides which members start when etcd has no quorum, and what becomes of their logs. No I/O.
//
// Every acknowledged entry was fsynced by a quorum. If the participants of a recovery overlap every quorum in two
// members, and at most one disk is empty, corrupt or old, then one of them has all such entries, and by Raft's log
// comparison so does the newest log. That takes all of three members, or all but one of four or five.
//
// Exactly one quorum starts: the newest log, the second newest too if a member is absent, and any others. Even with the
// absent member's vote, no leader can then be elected without a log that has every acknowledged entry. The voters start
// in a new term, so an absent leader cannot commit on the strength of an acknowledgement that a disk has forgotten.
// See journal/fixed-membership.md.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "cluster/schema/consensus.pb.h"

namespace gridse::storage {

// By member name.
using MemberReports = std::map<std::string, protocol::ConsensusMessage>;

constexpr std::size_t compute_quorum_size(std::size_t member_count) { return (member_count / 2) + 1; }

// Whether the logs of `reports` provably hold every acknowledged entry.
bool can_recover_safely(const MemberReports& reports, std::size_t member_count);
// Whether `reports` are a quorum with a log to continue from.
bool can_force_recovery(const MemberReports& reports, std::size_t member_count);
bool is_log_lost(const protocol::LogSummary& log);
// Whether every plan of `reports` makes the member `name` a voter, on account of its log.
bool is_required_voter(const MemberReports& reports, std::size_t member_count, const std::string& name);

// `reports` are in phase WAITING, and satisfy one of the two conditions above. If the recovery is not safe, the plan
// forks the history. The first attempt starts the newest logs. A retry draws the voters that may be chosen freely,
// among those whose etcd has failed least often, because one of them may be unable to start.
protocol::RecoveryPlan plan_recovery(const MemberReports& reports, std::size_t member_count, bool is_retry,
                                     std::int64_t wall_time_ms,
                                     const std::function<std::uint64_t()>& generate_random_number);

// What an operator is told before a forced recovery.
struct ExclusionEffect {
  // A remaining log is empty or corrupt, or a store has seen a later position, so a loss is likely.
  bool has_lost_log = false;
  std::string description;

  bool operator==(const ExclusionEffect&) const = default;
};

// By the name of the store that has recorded it.
using AppliedPositions = std::map<std::string, protocol::AppliedPosition>;

// Returns a store that has seen a commit which all of `reports` lack.
std::optional<std::string> find_newer_store(const MemberReports& reports, const AppliedPositions& positions);

// `reports` satisfy can_force_recovery.
ExclusionEffect describe_exclusion_effect(const MemberReports& reports, const AppliedPositions& positions);

bool have_same_forks(const protocol::LogHistory& first, const protocol::LogHistory& second);

// Returns whether `positions` has changed. It keeps a bounded number: the newest, and of the others those that show
// the most to a member that has been absent since before them.
bool merge_resume_positions(protocol::ResumePositions& positions, const protocol::ResumePositions& added);
// Whether other members have resumed without an entry that `log` has committed, which takes an old copy among them.
bool has_dropped_commits(const protocol::LogSummary& log, const protocol::ResumePositions& positions);
// Whether a resume or a forced recovery that the leader's `announcement` lists has dropped `position` unasked.
bool is_position_dropped(const protocol::AppliedPosition& position, const protocol::AppliedPosition& announcement);

// What a member's log must have before its etcd starts.
struct LogTarget {
  protocol::LogHistory history;
  std::uint64_t member_id = 0;
  std::uint64_t minimum_term = 0;
  protocol::ResumePositions resume_positions;
};

// All but the first two replace the log with one that has no entries.
enum class LogAction : std::uint8_t {
  kKeep,
  kChangeHistory,  // The log ends before the two histories fork.
  kDelete,         // It is absent, or belongs to a removed member ID.
  kSaveAsCorrupt,
  kSaveAsSuperseded,  // A fork dropped some of its entries, none of which is known to be committed.
  kSaveAsLost,        // A fork or a resume dropped committed entries.
};

LogAction choose_log_action(const protocol::LogSummary& log, const LogTarget& target);

}  // namespace gridse::storage
