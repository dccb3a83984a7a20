#include "storage/consensus/recovery.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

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

// Returns the distinct plans for members a, b and c in the order of their attempts, such as "ba" or "new abc".
std::vector<std::string> list_plans(const std::vector<LogSummary>& logs) {
  std::vector<MemberReport> reports(logs.size());
  for (std::size_t index = 0; index < logs.size(); ++index) {
    reports[index].name = static_cast<char>('a' + index);
    *reports[index].message.mutable_log() = logs[index];
  }
  std::vector<std::string> plans;
  while (const auto plan = plan_recovery(reports, plans.size())) {
    std::string description = plan->is_bootstrap() ? "new " : "";
    for (const auto& voter : plan->voters()) {
      description += voter.name();
    }
    if (!plans.empty() && description == plans.front()) {
      break;
    }
    plans.push_back(description);
  }
  return plans;
}

TEST(PlanRecoveryTest, EveryPlanIncludesTheLogWithTheHighestTermThenIndex) {
  EXPECT_THAT(list_plans({make_readable_log(2, 90), make_readable_log(3, 20), make_readable_log(3, 21)}),
              ElementsAre("cb", "ca"));
  EXPECT_THAT(list_plans({make_readable_log(2, 9), make_readable_log(3, 20), make_readable_log(3, 20)}),
              ElementsAre("bc", "ba", "ca"));
}

TEST(PlanRecoveryTest, BootstrapsOnlyIfEveryDiskIsEmpty) {
  const LogSummary empty = make_log(LogSummary::EMPTY);
  EXPECT_THAT(list_plans({empty, empty, empty}), ElementsAre("new abc"));
  EXPECT_THAT(list_plans({empty, empty, make_log(LogSummary::CORRUPT)}), IsEmpty());
  EXPECT_THAT(list_plans({empty, empty, make_log(LogSummary::REDUNDANT)}), IsEmpty());
}

TEST(PlanRecoveryTest, ToleratesOneLostLogButNotTwo) {
  const LogSummary empty = make_log(LogSummary::EMPTY);
  EXPECT_THAT(list_plans({empty, make_log(LogSummary::REDUNDANT), make_readable_log(2, 9)}), ElementsAre("ca", "cb"));
  EXPECT_THAT(list_plans({empty, make_log(LogSummary::CORRUPT), make_readable_log(2, 9)}), IsEmpty());
  EXPECT_THAT(list_plans({empty, empty, make_readable_log(2, 9)}), IsEmpty());
}

TEST(PlanRecoveryTest, ResumesAnInterruptedBootstrap) {
  const LogSummary empty = make_log(LogSummary::EMPTY);
  EXPECT_THAT(list_plans({empty, make_readable_log(1, 3), empty}), ElementsAre("ba", "bc"));
}

// Three members that crash at random, on a network that delivers any earlier message at any time.
class RandomizedRecovery {
 public:
  explicit RandomizedRecovery(unsigned seed) : random_generator_(seed) {
    std::ranges::for_each(names_, [this](const std::string& name) { restart_member(name); });
  }

  // Returns the members that run as voters afterwards.
  const std::set<std::string>& run_step() {
    const std::string& name = names_[random_generator_() % names_.size()];
    if (random_generator_() % 25 == 0) {
      restart_member(name);
    } else if (!messages_.empty()) {
      const std::size_t max_age = random_generator_() % 5 == 0 ? 100 : 3;
      const MemberReport& report = messages_.rbegin()[random_generator_() % std::min(max_age, messages_.size())];
      members_.at(name).receive_message(report.name, report.message);
    }
    if (members_.at(name).advance_recovery()) {
      members_.at(name).set_phase(ConsensusMessage::RECOVERING, /*has_leader=*/false);
      voters_.insert(name);
    }
    messages_.push_back({name, members_.at(name).get_message()});
    return voters_;
  }

 private:
  // The log changes with each restart, so that successive plans differ.
  void restart_member(const std::string& name) {
    members_.insert_or_assign(name, RecoveryProtocol(name, names_, [this] { return random_generator_(); }));
    members_.at(name).enter_waiting(make_readable_log(2, 1 + random_generator_() % 100));
    voters_.erase(name);
  }

  std::vector<std::string> names_{"a", "b", "c"};
  std::mt19937_64 random_generator_;
  std::map<std::string, RecoveryProtocol> members_;
  std::vector<MemberReport> messages_;
  std::set<std::string> voters_;
};

TEST(RecoveryProtocolTest, DelayedMessagesAndRestartsNeverStartAThirdVoter) {
  int quorum_step_count = 0;
  for (unsigned seed = 0; seed < 200; ++seed) {
    RandomizedRecovery recovery(seed);
    for (int step = 0; step < 2000; ++step) {
      const std::size_t voter_count = recovery.run_step().size();
      ASSERT_LE(voter_count, 2) << "seed " << seed << ", step " << step;
      quorum_step_count += voter_count == 2 ? 1 : 0;
    }
  }
  EXPECT_GT(quorum_step_count, 1000);
}

TEST(PlannedRestartTest, WaitsForOtherVotersAndSmallerNames) {
  RecoveryProtocol member("b", {"a", "b", "c"}, [] { return 1; });
  const auto receive_state = [&member](const std::string& sender, protocol::ConsensusMessage::Phase phase,
                                       bool needs_restart) {
    protocol::ConsensusMessage message;
    message.set_phase(phase);
    message.set_has_leader(phase == protocol::ConsensusMessage::VOTING);
    message.set_needs_restart(needs_restart);
    member.receive_message(sender, message);
  };
  receive_state("c", protocol::ConsensusMessage::VOTING, true);
  EXPECT_FALSE(member.may_restart());
  receive_state("a", protocol::ConsensusMessage::VOTING, true);
  EXPECT_FALSE(member.may_restart());
  receive_state("a", protocol::ConsensusMessage::JOINING, false);
  EXPECT_FALSE(member.may_restart());
  receive_state("a", protocol::ConsensusMessage::VOTING, false);
  EXPECT_TRUE(member.may_restart());
}

}  // namespace
}  // namespace gridse::storage
