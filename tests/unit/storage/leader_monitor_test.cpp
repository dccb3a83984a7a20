#include "storage/consensus/leader_monitor.h"

#include <gtest/gtest.h>

namespace gridse::storage {
namespace {

using namespace std::chrono_literals;

class HandoverPolicyTest : public testing::Test {
 public:
  std::optional<std::string> run_commits(const std::vector<protocol::Duration>& durations,
                                         protocol::Duration time = 0ms) {
    std::ranges::for_each(durations, std::bind_front(&HandoverPolicy::record_commit, &policy));
    return policy.take_successor(serving_members, time);
  }

  ConsensusOptions options{.name = "b",
                           .members = {{.name = "a"}, {.name = "b"}, {.name = "c"}, {.name = "w", .is_distant = true}}};
  std::vector<std::string> serving_members = {"a", "b", "c", "w"};
  HandoverPolicy policy{options};
  const std::vector<protocol::Duration> slow_commits = std::vector(5, 130ms);
};

TEST_F(HandoverPolicyTest, SlowLeaderHandsOverOnceInTenMinutes) {
  EXPECT_EQ(run_commits({900ms, 900ms, 5ms, 900ms, 900ms}), std::nullopt);
  EXPECT_EQ(run_commits(slow_commits), "c");
  EXPECT_EQ(run_commits(slow_commits, 9min), std::nullopt);
  EXPECT_EQ(run_commits(slow_commits, 10min), "a");
}

TEST_F(HandoverPolicyTest, RoundTripIsNoSlowness) {
  options.round_trip = 40ms;
  EXPECT_EQ(run_commits(slow_commits), std::nullopt);
}

TEST_F(HandoverPolicyTest, DistantLeaderHandsOverToAServingMember) {
  options.name = "w";
  serving_members = {"w"};
  EXPECT_EQ(run_commits({5ms}), std::nullopt);
  serving_members = {"b", "w"};
  EXPECT_EQ(run_commits({5ms}), "b");
}

}  // namespace
}  // namespace gridse::storage
