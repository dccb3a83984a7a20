// Supervisors on a scripted etcd, which serves as soon as a quorum of linked members has been running for long enough.

#include "storage/consensus/member_supervisor.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <random>
#include <set>

namespace gridse::storage {
namespace {

using protocol::ConsensusMessage;
using protocol::LogSummary;

struct ScriptedMember final : MemberHost {
  ScriptedMember() {
    log.set_condition(LogSummary::READABLE);
    log.set_last_term(2);
    log.set_last_index(100);
    log.set_member_id(1);
  }

  std::uint64_t generate_random_number() override { return engine(); }
  [[nodiscard]] std::int64_t get_wall_time_ms() const override { return 0; }
  void broadcast_state(const ConsensusMessage& message) override { outbox.push_back(message); }
  LogSummary read_log() override { return log; }
  bool record_plan(bool /*is_bootstrap*/) override { return !is_read_only; }
  void start_etcd(const StartOrder& /*order*/) override {
    run_tick_count = 0;
    ++start_count;
  }
  void stop_etcd() override { run_tick_count.reset(); }
  void start_barrier(const std::string& /*leader_name*/, const std::string& /*successor_name*/) override {}
  void cancel_barrier() override {}
  bool start_scrub() override { return false; }

  LogSummary log;
  bool is_read_only = false;
  bool exits_at_start = false;
  int startup_tick_count = 1;
  int start_count = 0;
  std::mt19937_64 engine;
  std::vector<ConsensusMessage> outbox;
  std::optional<int> run_tick_count;
  std::optional<MemberSupervisor> supervisor;
};

class MemberSupervisorTest : public testing::Test {
 protected:
  // Returns whether `condition` held within `timeout_s`.
  bool run_until(int timeout_s, const std::function<bool()>& condition) {
    std::vector<std::string> names(members_.size());
    std::ranges::generate(names, [index = 0]() mutable { return std::to_string(index++); });
    for (std::size_t index = 0; index < members_.size(); ++index) {
      members_[index].engine.seed(index);
      members_[index].supervisor.emplace(members_[index], names[index], names);
    }
    for (int tick = 0; tick < timeout_s * 1000 / MemberSupervisor::kTickIntervalMs; ++tick) {
      for (std::size_t index = 0; index < members_.size(); ++index) {
        advance_member(index);
      }
      if (condition()) {
        return true;
      }
    }
    return false;
  }

  bool recovers_within(int timeout_s) {
    return run_until(timeout_s, [this] {
      return std::ranges::any_of(
          members_, [&, index = std::size_t{0}](const auto&) mutable { return has_linked_quorum(index++); });
    });
  }

  std::deque<ScriptedMember> members_{3};
  // Each with the smaller index first.
  std::set<std::pair<std::size_t, std::size_t>> cut_links_;

 private:
  [[nodiscard]] bool is_linked(std::size_t first, std::size_t second) const {
    return !cut_links_.contains(std::minmax(first, second));
  }

  [[nodiscard]] bool has_linked_quorum(std::size_t leader) const {
    const auto has_started = [this](std::size_t index) {
      return members_[index].run_tick_count > members_[index].startup_tick_count;
    };
    std::size_t voter_count = 0;
    for (std::size_t index = 0; index < members_.size(); ++index) {
      const bool grants_vote = members_[index].log.last_index() <= members_[leader].log.last_index();
      voter_count += has_started(index) && is_linked(leader, index) && grants_vote ? 1 : 0;
    }
    return has_started(leader) && voter_count >= compute_quorum_size(members_.size());
  }

  void advance_member(std::size_t index) {
    ScriptedMember& member = members_[index];
    if (member.run_tick_count && member.exits_at_start) {
      member.supervisor.value().handle_exit(ExitCause::kEnvironment);
    } else if (member.run_tick_count) {
      ++*member.run_tick_count;
    }
    member.supervisor.value().handle_tick(/*needs_restart=*/false);
    for (const ConsensusMessage& message : std::exchange(member.outbox, {})) {
      for (std::size_t receiver = 0; receiver < members_.size(); ++receiver) {
        if (is_linked(index, receiver)) {
          members_[receiver].supervisor.value().handle_message(std::to_string(index), message);
        }
      }
    }
  }
};

TEST_F(MemberSupervisorTest, RecoversWithAnyOneLinkCut) {
  for (std::size_t member_count = 3; member_count <= 5; ++member_count) {
    for (std::size_t second = 1; second < member_count; ++second) {
      for (std::size_t first = 0; first < second; ++first) {
        members_ = std::deque<ScriptedMember>(member_count);
        members_[second].log.set_last_index(101);
        cut_links_ = {{first, second}};
        EXPECT_TRUE(recovers_within(60)) << member_count << " members, without " << first << "-" << second;
      }
    }
  }
}

TEST_F(MemberSupervisorTest, RecoversWithoutAMemberWhoseDiskIsReadOnly) {
  for (std::size_t index = 0; index < 4; ++index) {
    members_ = std::deque<ScriptedMember>(4);
    members_[index].is_read_only = true;
    EXPECT_TRUE(recovers_within(5)) << index;
  }
}

TEST_F(MemberSupervisorTest, RecoversWithoutTheNewestLogIfItsEtcdExits) {
  members_.emplace_front().log.set_last_index(101);
  members_.front().exits_at_start = true;
  EXPECT_TRUE(recovers_within(15));
}

// The first retry may be planned before all voters have stopped, and then has no choice.
TEST_F(MemberSupervisorTest, AvoidsAVoterWhoseEtcdHasExited) {
  for (std::size_t index = 0; index < 4; ++index) {
    members_ = std::deque<ScriptedMember>(4);
    members_[index].exits_at_start = true;
    EXPECT_TRUE(recovers_within(60)) << index;
    EXPECT_LE(members_[index].start_count, 2) << index;
  }
}

// Like a learner of release 0.1.0. With three members, the others cannot prove that they have every entry.
TEST_F(MemberSupervisorTest, OffersToContinueWithoutTheNewestLogIfItsEtcdNeverServes) {
  members_[2].log.set_last_index(101);
  members_[2].startup_tick_count = std::numeric_limits<int>::max();
  EXPECT_TRUE(run_until(60, [this] { return members_[0].supervisor.value().can_exclude_members({"2"}); }));
}

TEST_F(MemberSupervisorTest, StarvedEtcdEventuallyGetsEnoughTime) {
  for (ScriptedMember& member : members_) {
    member.startup_tick_count = 600;
  }
  EXPECT_TRUE(recovers_within(600));
}

TEST_F(MemberSupervisorTest, CreatesTheClusterAgainIfItsOnlyLogIsCorrupt) {
  for (ScriptedMember& member : members_) {
    member.log.Clear();
    member.log.set_condition(&member == &members_.front() ? LogSummary::CORRUPT : LogSummary::UNUSED);
  }
  EXPECT_TRUE(recovers_within(5));
  members_ = std::deque<ScriptedMember>(3);
  for (std::size_t index = 0; const auto condition : {LogSummary::CORRUPT, LogSummary::EMPTY, LogSummary::UNUSED}) {
    members_[index].log.Clear();
    members_[index++].log.set_condition(condition);
  }
  EXPECT_FALSE(recovers_within(60));
}

}  // namespace
}  // namespace gridse::storage
