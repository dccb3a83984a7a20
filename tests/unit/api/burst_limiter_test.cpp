#include "api/burst_limiter.h"

#include <gmock/gmock.h>

#include "support/simulation.h"

namespace gridse::api {
namespace {

TEST(BurstLimiterTest, OtherCallbacksRunBetweenTheJobsOfABurst) {
  protocol::Simulation simulation;
  protocol::SimulatedNode& node = simulation.start_node("gateway");
  BurstLimiter limiter(node, 2);
  std::string order;
  node.set_timer(protocol::Duration(0), [&] {
    order += '|';
    node.set_timer(protocol::Duration(0), [&] { order += '|'; });
  });
  for (const char job : std::string("abcde")) {
    limiter.wait_for_slot().on_ready([&order, job](const auto&) { order += job; });
  }
  simulation.run_for(protocol::Duration(1));
  EXPECT_EQ(order, "ab|cd|e");
  EXPECT_TRUE(limiter.wait_for_slot().is_ready());
}

}  // namespace
}  // namespace gridse::api
