#include <gtest/gtest.h>

#include "storage/consensus/member_supervisor.h"

namespace gridse::storage {
namespace {

using protocol::ConsensusMessage;
using protocol::LogSummary;

constexpr std::uint64_t kStoreIndex = 20;

LogSummary make_current_log(std::uint64_t last_index) {
  LogSummary log;
  log.set_condition(LogSummary::READABLE);
  log.set_is_current(true);
  log.set_last_index(last_index);
  return log;
}

class LaggingHost final : public MemberHost {
 public:
  std::uint64_t generate_random_number() override { return 1; }
  [[nodiscard]] std::int64_t get_wall_time_ms() const override { return 0; }
  void broadcast_state(const ConsensusMessage& /*message*/) override {}
  LogSummary read_log() override { return make_current_log(kStoreIndex - 1); }
  [[nodiscard]] std::optional<AppliedPositions> get_store_positions() const override {
    AppliedPositions positions;
    positions["store-0"].set_index(kStoreIndex);
    return positions;
  }
  bool record_plan(bool /*is_bootstrap*/) override { return true; }
  void start_etcd(const StartOrder& /*order*/) override { has_started_etcd = true; }
  void stop_etcd() override {}
  void start_barrier(const std::string& /*leader_name*/, const std::string& /*successor_name*/) override {}
  void cancel_barrier() override {}
  bool start_scrub() override { return true; }

  bool has_started_etcd = false;
};

TEST(ResumeDecisionTest, LaggingMemberResumesUnlessAQuorumLacksTheCommit) {
  for (const std::uint64_t peer_index : {kStoreIndex, kStoreIndex - 1}) {
    LaggingHost host;
    MemberSupervisor supervisor(host, "a", {"a", "b", "c"});
    for (const auto& [name, last_index] : {std::pair{"b", peer_index}, {"c", kStoreIndex}}) {
      ConsensusMessage message;
      message.set_phase(ConsensusMessage::WAITING);
      *message.mutable_log() = make_current_log(last_index);
      supervisor.handle_message(name, message);
    }
    EXPECT_EQ(supervisor.get_view().get_state().can_resume(), peer_index == kStoreIndex);
  }
}

// An index of 0 is that of a running member that has not reported its position.
TEST(ResumeDecisionTest, LaggingMemberWaitsForThePositionOfARunningMemberWithoutALeader) {
  for (const std::uint64_t peer_index : {std::uint64_t{0}, kStoreIndex - 1, kStoreIndex}) {
    LaggingHost host;
    MemberSupervisor supervisor(host, "a", {"a", "b", "c"});
    ConsensusMessage message;
    message.set_phase(ConsensusMessage::STARTING);
    *message.mutable_log() = make_current_log(peer_index);
    supervisor.handle_message("b", message);
    EXPECT_EQ(host.has_started_etcd, peer_index == kStoreIndex) << peer_index;
    EXPECT_EQ(supervisor.get_view().get_state().log().last_index(), kStoreIndex - 1) << peer_index;
  }
}

protocol::ResumePositions make_resume_position(std::uint64_t term, std::uint64_t index) {
  protocol::ResumePositions positions;
  positions.add_positions()->set_term(term);
  positions.mutable_positions(0)->set_index(index);
  return positions;
}

TEST(ResumeDecisionTest, OnlyACommitOfTheSameIndexInAnEarlierTermIsDropped) {
  LogSummary log = make_current_log(kStoreIndex + 1);
  log.set_committed_term(5);
  log.set_committed_index(kStoreIndex);
  EXPECT_EQ(choose_log_action(log, {.resume_positions = make_resume_position(6, kStoreIndex)}), LogAction::kSaveAsLost);
  EXPECT_FALSE(has_dropped_commits(log, make_resume_position(6, kStoreIndex + 1)));
  EXPECT_FALSE(has_dropped_commits(log, make_resume_position(5, kStoreIndex)));
  log.mutable_history()->set_cluster_id(1);
  EXPECT_FALSE(has_dropped_commits(log, make_resume_position(6, kStoreIndex)));
}

TEST(ResumeDecisionTest, MergeKeepsTheNewestPositionsAndSettles) {
  protocol::ResumePositions positions;
  for (std::uint64_t term = 1; term <= 100; ++term) {
    protocol::ResumePositions added = make_resume_position(term, term);
    added.set_checked_term(term - 1);
    EXPECT_TRUE(merge_resume_positions(positions, added));
  }
  EXPECT_EQ(positions.positions(0).term(), 85);
  EXPECT_FALSE(merge_resume_positions(positions, make_resume_position(84, 84)));
  EXPECT_FALSE(merge_resume_positions(positions, make_resume_position(100, 100)));
}

TEST(ResumeDecisionTest, AnyNumberOfResumesKeepsTheEvidenceForAnAbsentMember) {
  constexpr std::uint64_t kAbsenceTerm = 40;
  LogSummary log = make_current_log(10 * kAbsenceTerm);
  log.set_committed_term(kAbsenceTerm);
  log.set_committed_index((10 * kAbsenceTerm) + 5);
  for (const std::uint64_t loss_term : {41, 70}) {
    protocol::ResumePositions positions;
    for (std::uint64_t term = 1; term <= 200; ++term) {
      protocol::ResumePositions added = make_resume_position(term, term == loss_term ? 10 * kAbsenceTerm : 10 * term);
      added.set_checked_term(std::min(term, kAbsenceTerm));
      merge_resume_positions(positions, added);
      ASSERT_EQ(has_dropped_commits(log, positions), term >= loss_term) << term;
    }
    EXPECT_EQ(positions.positions_size(), 16);
  }
}

TEST(ResumeDecisionTest, StorePositionIsDroppedOnlyBeyondAResumeOrAnUnacceptedFork) {
  protocol::AppliedPosition position;
  position.set_term(5);
  position.set_index(100);
  protocol::AppliedPosition announcement;
  announcement.set_term(9);
  *announcement.mutable_resume_positions() = make_resume_position(6, 100);
  EXPECT_TRUE(is_position_dropped(position, announcement));
  *announcement.mutable_resume_positions() = make_resume_position(6, 101);
  EXPECT_FALSE(is_position_dropped(position, announcement));

  protocol::LogHistory::Fork& fork = *announcement.mutable_history()->add_forks();
  fork.set_cluster_id(7);
  announcement.set_cluster_id(7);
  fork.set_last_index(100);
  EXPECT_FALSE(is_position_dropped(position, announcement));
  fork.set_last_index(99);
  EXPECT_TRUE(is_position_dropped(position, announcement));
  fork.set_accepted_index(100);
  EXPECT_FALSE(is_position_dropped(position, announcement));

  // The position is of a later fork than the leader knows.
  position.set_cluster_id(8);
  position.set_term(10);
  position.set_index(200);
  EXPECT_FALSE(is_position_dropped(position, announcement));
}

}  // namespace
}  // namespace gridse::storage
