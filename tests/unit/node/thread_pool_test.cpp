#include "node/thread_pool.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>

#include "node/cpu_affinity.h"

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
void run_blocking_rounds(std::size_t core_count, std::vector<int> cpu_ids) {
  constexpr int kThreadCount = 8;
  constexpr int kRoundCount = 100;
  std::atomic<int> task_count = 0;
  std::deque<std::latch> rounds;
  ThreadPool pool(kThreadCount, core_count, std::move(cpu_ids));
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

TEST(ThreadPoolTest, BlockedTasksDelayNoOtherTask) {
  run_blocking_rounds(1, {});
  run_blocking_rounds(3, read_thread_affinity());
}

}  // namespace
}  // namespace gridse::node
