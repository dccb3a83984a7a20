#include "node/thread_pool.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>

namespace gridse::node {
namespace {

TEST(ThreadPoolTest, StartsTasksInSubmissionOrder) {
  std::vector<int> order;
  std::latch completion(4);
  ThreadPool pool(1);
  for (int index = 0; index < 4; ++index) {
    pool.submit_task([&, index] {
      order.push_back(index);
      completion.count_down();
    });
  }
  completion.wait();
  EXPECT_EQ(order, (std::vector{0, 1, 2, 3}));
}

// Each task blocks until all tasks of its round run, so a lost wakeup is a deadlock.
TEST(ThreadPoolTest, BlockedTasksDelayNoOtherTask) {
  constexpr int kThreadCount = 8;
  constexpr int kRoundCount = 100;
  std::atomic<int> task_count = 0;
  std::deque<std::latch> rounds;
  ThreadPool pool(kThreadCount);
  for (int round = 0; round < kRoundCount; ++round) {
    std::latch& latch = rounds.emplace_back(kThreadCount);
    for (int index = 0; index < kThreadCount; ++index) {
      pool.submit_task([&] {
        latch.arrive_and_wait();
        ++task_count;
      });
    }
    latch.wait();
  }
  pool.stop_threads();
  EXPECT_EQ(task_count, kThreadCount * kRoundCount);
}

}  // namespace
}  // namespace gridse::node
