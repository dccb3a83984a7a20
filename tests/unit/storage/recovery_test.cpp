#include "storage/consensus/recovery.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "storage/consensus/member_view.h"

namespace gridse::storage {
namespace {

using protocol::ConsensusMessage;
using protocol::LogSummary;
using testing::ElementsAre;
using testing::IsEmpty;

LogSummary make_log(LogSummary::Condition condition, std::uint64_t last_term = 0, std::uint64_t last_index = 0) {
  LogSummary log;
  log.set_condition(condition);
  log.set_last_term(last_term);
  log.set_last_index(last_index);
  return log;
}

LogSummary make_readable_log(std::uint64_t last_term, std::uint64_t last_index) {
  return make_log(LogSummary::READABLE, last_term, last_index);
}

// Returns the voters of every safe plan for the members a, b and so on, such as "ab" or "new abc".
std::set<std::string> list_plans(const std::vector<LogSummary>& logs, std::size_t absent_count = 0) {
  MemberReports reports;
  for (std::size_t index = 0; index < logs.size(); ++index) {
    *reports[std::string(1, static_cast<char>('a' + index))].mutable_log() = logs[index];
  }
  const std::size_t member_count = logs.size() + absent_count;
  std::mt19937_64 random_generator;
  std::set<std::string> plans;
  for (int attempt = 0; attempt < 200 && can_recover_safely(reports, member_count); ++attempt) {
    const auto plan = plan_recovery(reports, member_count, attempt > 0, /*wall_time_ms=*/0, std::ref(random_generator));
    std::string names;
    for (const auto& participant : plan.participants()) {
      names += participant.is_voter() ? participant.name() : "";
    }
    std::ranges::sort(names);
    plans.insert((plan.is_bootstrap() ? "new " : "") + names);
  }
  return plans;
}

TEST(PlanRecoveryTest, EveryPlanIncludesTheLogWithTheHighestTermThenIndex) {
  EXPECT_THAT(list_plans({make_readable_log(2, 90), make_readable_log(3, 20), make_readable_log(3, 21)}),
              ElementsAre("ac", "bc"));
  EXPECT_THAT(list_plans({make_readable_log(2, 9), make_readable_log(3, 20), make_readable_log(3, 20)}),
              ElementsAre("ab", "ac", "bc"));
}

TEST(PlanRecoveryTest, NeedsAllOfThreeMembersAndAllButOneOfFourOrFive) {
  const auto make_logs = [](std::uint64_t count) {
    std::vector<LogSummary> logs;
    for (std::uint64_t index = count; index > 0; --index) {
      logs.push_back(make_readable_log(2, index));
    }
    return logs;
  };
  EXPECT_THAT(list_plans(make_logs(2), 1), IsEmpty());
  EXPECT_THAT(list_plans(make_logs(3), 1), ElementsAre("abc"));
  EXPECT_THAT(list_plans(make_logs(4), 1), ElementsAre("abc", "abd"));
  EXPECT_THAT(list_plans(make_logs(3), 2), IsEmpty());
}

TEST(PlanRecoveryTest, BootstrapsOnlyIfEveryDiskIsEmpty) {
  const LogSummary empty = make_log(LogSummary::EMPTY);
  EXPECT_THAT(list_plans({empty, empty, empty}), ElementsAre("new abc"));
  EXPECT_THAT(list_plans({empty, empty, empty}, 1), IsEmpty());
  EXPECT_THAT(list_plans({empty, empty, make_log(LogSummary::CORRUPT)}), IsEmpty());
  EXPECT_THAT(list_plans({empty, empty, make_log(LogSummary::REDUNDANT)}), IsEmpty());
}

TEST(PlanRecoveryTest, ToleratesOneLostLogButNotTwo) {
  const LogSummary empty = make_log(LogSummary::EMPTY);
  EXPECT_THAT(list_plans({empty, make_log(LogSummary::REDUNDANT), make_readable_log(2, 9)}), ElementsAre("ac", "bc"));
  EXPECT_THAT(list_plans({empty, make_log(LogSummary::CORRUPT), make_readable_log(2, 9)}), IsEmpty());
  EXPECT_THAT(list_plans({empty, empty, make_readable_log(2, 9)}), IsEmpty());
}

TEST(PlanRecoveryTest, ResumesAnInterruptedBootstrap) {
  const LogSummary unused = make_log(LogSummary::UNUSED);
  EXPECT_THAT(list_plans({unused, make_log(LogSummary::EMPTY), unused}), ElementsAre("new abc"));
  EXPECT_THAT(list_plans({unused, make_readable_log(1, 3), unused}), ElementsAre("ab", "bc"));
}

TEST(LogActionTest, LogOfAnAbandonedCreationIsNoLoss) {
  LogSummary log = make_readable_log(1, 3);
  log.set_committed_term(1);
  log.set_committed_index(3);
  log.mutable_history()->set_cluster_id(1);
  LogTarget target;
  target.history.set_cluster_id(2);
  EXPECT_EQ(choose_log_action(log, target), LogAction::kSaveAsSuperseded);

  log.set_last_term(2);
  log.set_last_index(4);
  log.set_committed_term(2);
  log.set_committed_index(4);
  EXPECT_EQ(choose_log_action(log, target), LogAction::kSaveAsLost);
}

TEST(PlannedRestartTest, WaitsForOtherVotersAndSmallerNames) {
  MemberView member("b", {"a", "b", "c"});
  const auto receive_state = [&member](const std::string& sender, ConsensusMessage::Phase phase, bool needs_restart) {
    ConsensusMessage message;
    message.set_phase(phase);
    message.set_has_leader(phase == ConsensusMessage::VOTING);
    message.set_needs_restart(needs_restart);
    member.receive_message(sender, message);
  };
  receive_state("c", ConsensusMessage::VOTING, true);
  EXPECT_FALSE(member.may_restart());
  receive_state("a", ConsensusMessage::VOTING, true);
  EXPECT_FALSE(member.may_restart());
  receive_state("a", ConsensusMessage::STARTING, false);
  EXPECT_FALSE(member.may_restart());
  receive_state("a", ConsensusMessage::VOTING, false);
  EXPECT_TRUE(member.may_restart());
}

}  // namespace
}  // namespace gridse::storage
