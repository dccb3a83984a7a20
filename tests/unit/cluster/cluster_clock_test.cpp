#include "cluster/cluster_clock.h"

#include <gtest/gtest.h>

#include "support/simulation.h"

namespace gridse::protocol {
namespace {

constexpr std::int64_t kHourMs = 3'600'000;

struct ClusterClockTest : testing::Test {
  // One source answers per entry of `errors_ms`. Returns the error of the cluster time.
  std::int64_t run_probe(const std::vector<std::int64_t>& errors_ms, Duration reply_delay = Duration(0)) {
    const std::uint64_t probe_id = clock.start_probe();
    const std::int64_t time_ms = simulation.get_time_ms();
    simulation.run_for(reply_delay);
    for (std::size_t source = 0; source < errors_ms.size(); ++source) {
      clock.add_reply(probe_id, std::to_string(source), time_ms + errors_ms[source]);
    }
    return clock.get_time_ms().value_or(0) - simulation.get_time_ms();
  }

  Simulation simulation;
  ClusterClock clock{simulation.start_node("coordinator"), 2};
};

TEST_F(ClusterClockTest, IgnoresClocksThatAreWrongOneAfterAnother) {
  EXPECT_EQ(run_probe({0, 0, kHourMs}), 0);
  EXPECT_EQ(run_probe({kHourMs, 0}), 0);
  EXPECT_EQ(run_probe({-kHourMs, 0}), 0);
}

TEST_F(ClusterClockTest, IgnoresTheDelayOfReplies) {
  run_probe({0, 0, 0});
  EXPECT_EQ(run_probe({0, 0, 0}, Duration(3000)), 0);
}

TEST_F(ClusterClockTest, RoundTripIgnoresSlowReplies) {
  for (int index = 0; index < 100; ++index) {
    run_probe({0, 0}, Duration(index % 10 == 0 ? 40 : 300));
  }
  EXPECT_EQ(clock.get_round_trip(), Duration(40));
}

TEST_F(ClusterClockTest, FollowsAMajorityInBothDirections) {
  EXPECT_EQ(run_probe({0, kHourMs, kHourMs}), kHourMs);
  EXPECT_EQ(run_probe({0, 0, kHourMs}), 0);
}

TEST_F(ClusterClockTest, StepBackDoesNotEndOnOneFastClock) {
  EXPECT_EQ(run_probe({kHourMs, kHourMs, kHourMs}), kHourMs);
  EXPECT_EQ(run_probe({5000, 0}), 0);
}

TEST_F(ClusterClockTest, ProbeKeepsTheQuorumOfItsSources) {
  clock.set_quorum_size(3);
  const std::uint64_t probe_id = clock.start_probe();
  clock.set_quorum_size(2);
  for (const char* source : {"0", "1"}) clock.add_reply(probe_id, source, simulation.get_time_ms() + kHourMs);
  EXPECT_EQ(clock.get_time_ms(), std::nullopt);
  EXPECT_EQ(run_probe({0, 0}), 0);
}

TEST_F(ClusterClockTest, SmallCorrectionDoesNotEndOnOneSlowClock) {
  EXPECT_EQ(run_probe({30, 30, 0}), 30);
  EXPECT_EQ(run_probe({-kHourMs, 0}), 0);
}

}  // namespace
}  // namespace gridse::protocol
