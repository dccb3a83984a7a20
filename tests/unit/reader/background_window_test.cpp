#include <gtest/gtest.h>

#include "reader/task_queue.h"
#include "support/simulation.h"

namespace gridse::protocol {
namespace {

constexpr Duration kPeriod{2000};

class BackgroundWindowTest : public testing::Test {
 public:
  // Returns the time within its period at which a task that is submitted at the start of a period runs.
  Duration run_task_at_snapshot(ReadTaskPriority priority) {
    simulation.run_for(kPeriod - get_phase());
    const Future<bool> result = tasks.run_task([] { return true; }, priority);
    EXPECT_TRUE(simulation.run_until([&] { return result.is_ready(); }, kPeriod));
    return get_phase();
  }

  [[nodiscard]] Duration get_phase() const { return Duration(node.get_wall_time_ms()) % kPeriod; }

  Simulation simulation;
  SimulatedNode& node = simulation.start_node("gateway");
  BackgroundWindow window{node, kPeriod};
  TaskQueue tasks{node, 2, 1, TaskThreads::kByPriority, &window};
};

TEST_F(BackgroundWindowTest, CustomResponsesFollowTheDeliveryOnlyWhileTheyDelayTheMainThread) {
  EXPECT_LT(run_task_at_snapshot(ReadTaskPriority::kCustomResponse), kPeriod / 10);

  node.pause();
  simulation.run_for(kPeriod / 10);
  node.resume();

  EXPECT_GE(run_task_at_snapshot(ReadTaskPriority::kCustomResponse), kPeriod / 2);
  EXPECT_LT(run_task_at_snapshot(ReadTaskPriority::kSmallResponse), kPeriod / 10);
  simulation.run_for(5 * kPeriod);
  EXPECT_LT(run_task_at_snapshot(ReadTaskPriority::kCustomResponse), kPeriod / 10);
  node.kill();
}

TEST_F(BackgroundWindowTest, DeferredResponseStartsWhenTheEstimateIsDelivered) {
  run_task_at_snapshot(ReadTaskPriority::kCustomResponse);
  node.pause();
  simulation.run_for(kPeriod / 10);
  node.resume();

  simulation.run_for(kPeriod - get_phase());
  const SnapshotId snapshot_id = node.get_wall_time_ms();
  const Future<bool> result = tasks.run_task([] { return true; }, ReadTaskPriority::kCustomResponse);
  window.record_delivery(snapshot_id - kPeriod.count());
  simulation.run_for(kPeriod / 5);
  EXPECT_FALSE(result.is_ready());
  window.record_delivery(snapshot_id);
  EXPECT_TRUE(simulation.run_until([&] { return result.is_ready(); }, kPeriod / 10));
  EXPECT_GE(run_task_at_snapshot(ReadTaskPriority::kCustomResponse), kPeriod / 2);
  node.kill();
}

}  // namespace
}  // namespace gridse::protocol
