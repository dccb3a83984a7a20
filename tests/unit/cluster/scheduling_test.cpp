#include "cluster/scheduling.h"

#include <gtest/gtest.h>

#include "support/simulation.h"

namespace gridse::protocol {
namespace {

TEST(CancellationScopeTest, DestructionStopsARunningTaskAndDiscardsItsResult) {
  Simulation simulation;
  auto scope = std::make_unique<CancellationScope>(simulation.start_node("node"));
  std::vector<bool> stop_requests;
  scope->run_task(
      [&, stop_token = scope->get_stop_token()] {
        stop_requests.push_back(stop_token.stop_requested());
        scope.reset();
        stop_requests.push_back(stop_token.stop_requested());
        return 1;
      },
      [](int) { ADD_FAILURE() << "the completion of a cancelled task ran"; });
  simulation.run_for(Duration(10));
  EXPECT_EQ(stop_requests, (std::vector{false, true}));
}

}  // namespace
}  // namespace gridse::protocol
